/** Time proofs: a signed timestamp over a batch of nonces. */
package com.finchpost.protocol.time;
