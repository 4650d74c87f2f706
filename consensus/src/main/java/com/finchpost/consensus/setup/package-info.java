/**
 * The module's entry points: {@link ReplicatedLogs} starts a node, and {@link LogReader} reads the log of a stopped one.
 * They are apart from the interfaces in the parent package, on which the implementation depends.
 */
package com.finchpost.consensus.setup;
