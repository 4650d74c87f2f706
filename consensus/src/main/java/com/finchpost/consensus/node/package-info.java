/** Assembles the other packages into a ReplicatedLog: start-up states and the routing of proposals. */
package com.finchpost.consensus.node;
