package com.finchpost.consensus.node;

import com.finchpost.consensus.gate.VoteGate;
import com.finchpost.consensus.peer.RaftHandler;
import com.finchpost.consensus.ratis.RatisServer;

/** A running Ratis server with its gate, and the only handler that peers may reach. */
record GuardedServer(RatisServer server, VoteGate gate, RaftHandler handler) {}
