/** The transport between members: one gRPC port with mutual TLS, and the Raft calls over it. */
package com.finchpost.consensus.peer;
