/**
 * The Java client. {@link com.finchpost.client.FinchpostClient} is its entry point; see docs/guides/integration.md.
 *
 * <p>A lookup is a search over untrusted nodes. {@code policy} decides whom to ask and when, {@code selection} runs
 * those attempts, and {@code fetch} sends and verifies each. {@code QueryTask} then checks the answer's age with
 * {@code time}, and raises the version floor in {@code state} before the answer is returned.
 *
 * <p>No other path raises the floor. A background request that did could exclude the only honest node in reach. A
 * failed search is an exception, never an absence.
 */
package com.finchpost.client;
