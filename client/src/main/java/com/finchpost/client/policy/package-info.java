/**
 * Decides which node a client asks, and when. docs/design/selection.md explains the rules.
 *
 * <p>{@link com.finchpost.client.policy.SelectionPolicy} maps an event to actions. It performs no I/O, reads no clock,
 * uses only integers, and draws its random numbers from a seed, so equal events give equal actions. The client, the
 * simulator and the decision vectors all drive it in the same way. {@code web/client/src/policy} has the same classes in
 * TypeScript, and {@code test-vectors/decisions.json} holds the two together: change both.
 *
 * <p>The events are what a browser's {@code fetch} can observe: a response, an error or nothing. So a connection is only
 * assumed to be open, and a round trip is inferred from response times.
 *
 * <p>All searches of a client share one {@code HealthTable}, from which the {@code NodeSelector} takes nodes. Four schedules
 * decide when: {@code LookupSchedule} for mirrors and shields, {@code OriginSchedule} for the origin, {@code TimeSchedule} for a
 * time proof, and {@code ProbeSchedule} for background probes. The {@code RetryBudget} and the {@code CircuitBreaker} keep an
 * overload from multiplying itself. No class is thread-safe.
 */
package com.finchpost.client.policy;
