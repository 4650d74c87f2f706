/**
 * The write API, from an HTTP request to log entries and back.
 *
 * <p>{@link WriteExecution} validates and hashes a request's transactions once, before the log. {@link ProposalQueue} merges
 * concurrent requests into few entries, and admits them through a {@link CommitWindow}, so that seals never queue for long.
 * A transaction is acknowledged only when this node has signed the version that
 * contains it. Every other ending is either a refusal that the log has recorded, a refusal of the whole request before
 * the log, or unknown.
 *
 * <p>The API knows nothing of scores and reviews. The checks that protect moderators from mistakes are in the commands.
 */
package com.finchpost.origin.write;
