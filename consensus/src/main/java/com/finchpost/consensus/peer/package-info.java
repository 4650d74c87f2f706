/**
 * The transport between members: one gRPC port with mutual TLS.
 *
 * <p>Raft's calls and this module's own share that port, as the unary methods of {@code PeerMethod}. A call is
 * delivered at most once, on the control connection of its {@code PeerLink}. The content of a large one travels as {@code
 * Fragments} over a {@code ConnectionPool}, which may repeat them. {@code RaftSender} and {@code RaftHandler} are the two
 * sides of Raft; each guard in the other packages decorates the handler.
 */
package com.finchpost.consensus.peer;
