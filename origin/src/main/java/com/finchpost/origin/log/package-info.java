/**
 * The entries of the replicated log, and their encodings.
 *
 * <p>Stored logs must replay to the same bytes in every later release. A new {@link LogEntry} or effect therefore needs a
 * new {@link LogFormat}, which the members adopt together.
 */
package com.finchpost.origin.log;
