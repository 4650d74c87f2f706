/** Byte strings, hashes, compression, and bounded binary and JSON codecs. */
package com.finchpost.protocol.codec;
