/**
 * The vote gate, which keeps a node with a possibly old disk from contradicting its earlier replies.
 *
 * <p>Raft assumes that a node remembers its votes and acknowledgements, and nothing on a disk reveals that it is an old
 * copy. So a starting node first establishes a {@link com.finchpost.consensus.gate.Watermark}: an upper bound on the
 * terms in which it has voted and on the entries that it has acknowledged. After a process restart the bound is in the
 * {@code RestartMarker}, on tmpfs. After a reboot, {@code ReportCollector} asks the peers for their logs until
 * {@code ReportQuorum} finds that the reports imply one.
 *
 * <p>{@code VoteGate} holds the watermark. {@code GatedHandler} and {@code GatedSender} apply it to incoming and outgoing
 * Raft calls, and raise the marker before a reply can count. docs/design/consensus.md states the rules and their
 * limits.
 */
package com.finchpost.consensus.gate;
