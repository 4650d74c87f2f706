/**
 * Byte strings, hashes, compression, and the binary and JSON codecs on which the formats are built.
 *
 * <p>{@code ByteReader} checks every bound, because its input is untrusted. {@code Json} is the one mapping between
 * records and JSON; a record's declared nullness decides which members are required. {@code CompressedBlock} frames a
 * section. {@code BlockFragment} lets a node compress content once and embed it in many frames.
 */
package com.finchpost.protocol.codec;
