/** Batches clients' nonces into time proofs. */
package com.finchpost.replica.time;
