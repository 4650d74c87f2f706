package com.finchpost.consensus;

/** A running Ratis server with its gate, and the only handler that peers may reach. */
record GuardedServer(RatisServer server, VoteGate gate, RaftHandler handler) {}
