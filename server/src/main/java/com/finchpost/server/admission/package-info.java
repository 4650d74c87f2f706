/**
 * Decides which connections and requests a node serves when a resource is scarce. Nothing limits or delays a client while
 * the node has spare capacity.
 *
 * <p>The uplink and each event loop are rates. When one is full, work waits in a {@code FairQueue}, which divides the rate
 * among the {@code ServiceClass}es by weight and then equally among clients, and refuses what has waited too long. {@code
 * UplinkScheduler} runs such a queue in bytes, and {@code ProcessorScheduler} in nanoseconds.
 *
 * <p>Held resources (connections, requests in progress, the {@code MemoryBudget}) are each a {@code FairQuota} of the
 * {@code AdmissionController}. A client is a {@code ClientKey} hash, so no state holds an address.
 */
package com.finchpost.server.admission;
