/**
 * Batches clients' nonces into time proofs, on both node types. See docs/design/time.md.
 *
 * <p>{@code NonceBatcher} bounds the rate of calls to a {@code TimeSource}, whatever the number of clients, and adds no
 * delay below that rate. On an origin node the source signs the batch's root. On a mirror it sends that root on, as a
 * nonce.
 */
package com.finchpost.replica.time;
