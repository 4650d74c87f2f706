/**
 * Time proofs, with which a client bounds the present without trusting its wall clock. See docs/design/time.md.
 *
 * <p>A client sends a random nonce, and the origin signs that it received the nonce by a certain time. One signature
 * serves many clients: a {@code NonceBatch} is a Merkle tree whose root is itself a nonce, so the origin batches the
 * batches of mirrors. A {@code TimeProof} is the path through all of them.
 *
 * <p>A shield signs in the origin's place under a {@code Delegation}, for requests whose {@code AcceptedProofs} allow it.
 */
package com.finchpost.protocol.time;
