/**
 * Digests of outcomes and removals in reserved partitions of the signed data. Mirrors hold them, so a restore from
 * mirrors recovers what the unsigned tables said.
 */
package com.finchpost.origin.journal;
