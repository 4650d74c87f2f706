/**
 * An upper bound on the present that mirrors cannot lower (docs/design/time.md).
 *
 * <p>A time proof is the origin's signature over the client's nonce. While the monotonic clock has covered all time
 * since one, it bounds the present whatever the wall clock shows. Otherwise an answer waits for a new one. If no signer
 * is reachable, the client falls back to its stored proof, or to a wall clock that the answering node confirms. The
 * roots and {@code Date} headers of other operators, which {@code MirrorPoller} collects, can only raise that bound.
 *
 * <p>A shield's proof is as good only together with the device's evidence: its stored proof of the origin, or else its
 * wall clock. A client that has shields uses no fallback by default.
 *
 * <p>{@code TimeState} holds every rule, as pure transitions, and {@code TimeBound} the current state. {@code
 * TimeSynchronizer} applies it to answers and requests proofs, and {@code ProofStore} keeps the origin's. {@code
 * KeyEpochMonitor} bounds how long a client can miss a key change. The TypeScript client has the same parts.
 */
package com.finchpost.client.time;
