/**
 * Runs the decisions of {@link com.finchpost.client.policy.SelectionPolicy} with threads and timers. A {@code Searcher}
 * starts a virtual thread for each attempt, turns its outcome into an event, and interrupts the losers. What an attempt
 * requests and accepts is up to its {@code SearchTask}. Between the two, a {@code SearchScheduler} slows the retries of
 * refused lookups.
 */
package com.finchpost.client.selection;
