/** Copies the state machine to a peer that the log cannot bring up to date. */
package com.finchpost.consensus.checkpoint;
