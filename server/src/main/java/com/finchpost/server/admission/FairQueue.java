package com.finchpost.server.admission;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The work that waits for one resource, in any unit of cost. Not thread-safe.
 *
 * <p>Two trees of {@link ShareNode}s select the next job: group, class and {@link Subqueue} by weight, and within a
 * subqueue client and connection equally. Costs are charged afterwards, to the client and as the subqueue's deficit. A
 * subqueue pays its deficit in quanta, in turn with the others, before it starts another job. So no cost, however large,
 * delays another subqueue by more than a quantum.
 */
final class FairQueue {
    /** Beyond this, the least recently used client or connection is forgotten, and then counts as new. About 5 MB. */
    static final int MAX_TRACKED_COUNT = 16_384;

    /**
     * CoDel's target, as a fraction of a class's maximum wait, which is its interval. A subqueue that has not been short
     * for an interval is a standing queue, and its jobs wait only for the target.
     */
    private static final int TARGET_WAIT_DIVISOR = 5;

    /**
     * A client's recent requests, served or not, count as service until they decay. That tells flooding clients from others
     * before any has been served. The count is bounded, so it shifts a flooding client's turn but not its long-term share.
     */
    private static final int MAX_DEMAND_COUNT = 4;

    private static final double DEMAND_DECAY_NANOS = 2e9;

    private static final int KIND_COUNT = Kind.values().length;

    private enum Kind {
        REGULAR(8),
        /** Responses far above their estimate, whose deficit must not delay others, and their clients' requests. */
        LARGE_RESPONSE(4),
        /** Further connections of an address that is waiting already, such as the users behind a carrier's NAT. */
        SHARED_ADDRESS(2),
        /** Audits and relayed time requests, which use the browsers' routes. */
        KNOWN_CLIENT(2);

        final int weight;

        Kind(int weight) {
            this.weight = weight;
        }
    }

    private final class Subqueue extends ShareNode {
        final long maxWaitNanos;
        final ShareNode clients = new ShareNode(maxCredit);

        /** Oldest first. */
        final SequencedSet<Job> jobs = new LinkedHashSet<>();

        /** Negative after a refund. */
        long deficit;

        /** When the oldest job had last waited less than half of the target. */
        long lastShortNanos;

        Subqueue(ShareNode parent, int weight, long maxWaitNanos) {
            super(parent, weight);
            this.maxWaitNanos = maxWaitNanos;
        }

        FairQueue getOwner() {
            return FairQueue.this;
        }

        void addDeficit(long cost) {
            deficit = Math.max(deficit + cost, -maxCredit);
            setBacklogged(deficit > 0 || !jobs.isEmpty());
        }
    }

    /** A client, or one of its connections. */
    private static final class Flow extends ShareNode {
        /** Of a connection, in the order of service. */
        final SequencedSet<Job> jobs = new LinkedHashSet<>();

        /** Of a client in a regular subqueue: the overhead since a job of this class was last started for it. */
        long overhead;

        /** Of a client: its decaying request count, as of {@link #demandNanos}. */
        double demandCount;

        long demandNanos;

        Flow(ShareNode parent) {
            super(parent, 1);
        }

        void recordDemand(long requestCost, long nowNanos) {
            double decay = demandCount == 0 ? 0 : Math.exp(Math.min(0, demandNanos - nowNanos) / DEMAND_DECAY_NANOS);
            double count = Math.min(MAX_DEMAND_COUNT, demandCount * decay + 1);
            addService((long) (count * requestCost) - (long) (demandCount * requestCost));
            demandCount = count;
            demandNanos = nowNanos;
        }
    }

    private record FlowKey(ShareNode parent, int id) {}

    static final class Job {
        final Ticket ticket;
        AdmissionListener listener = _ -> {};
        private final long cost;
        private final long arrivalNanos;
        private final Subqueue subqueue;
        private final Flow connection;
        private boolean started;

        private Job(Ticket ticket, long cost, long arrivalNanos, Subqueue subqueue, Flow connection) {
            this.ticket = ticket;
            this.cost = cost;
            this.arrivalNanos = arrivalNanos;
            this.subqueue = subqueue;
            this.connection = connection;
        }

        boolean isWaiting() {
            return subqueue.jobs.contains(this);
        }

        long getSubqueueDeficit() {
            return subqueue.deficit;
        }
    }

    /**
     * One turn of a subqueue.
     *
     * @param paidCost the part of its deficit that the resource must now serve
     * @param startedJob has left the queue, and its cost is charged; the caller informs its listener
     */
    record Turn(long paidCost, @Nullable Job startedJob) {}

    private final long quantum;
    private final long maxCredit;
    private final long typicalCost;
    private final ShareNode root;

    /** By class, then kind. */
    private final List<Subqueue> subqueues = new ArrayList<>();

    private final SequencedMap<FlowKey, Flow> flows = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    /**
     * {@code maxCredit} is the burst that a class or client below its share gets ahead of those at their share, and {@code
     * typicalCost} is that of a lookup.
     */
    FairQueue(long quantum, long maxCredit, long typicalCost) {
        this.typicalCost = typicalCost;
        this.quantum = quantum;
        this.maxCredit = maxCredit;
        root = new ShareNode(maxCredit);
        Map<ServiceClass.Group, ShareNode> groups = new EnumMap<>(ServiceClass.Group.class);
        for (ServiceClass serviceClass : ServiceClass.values()) {
            ShareNode group = groups.computeIfAbsent(serviceClass.group, key -> new ShareNode(root, key.weight));
            ShareNode classNode = new ShareNode(group, serviceClass.weight);
            for (Kind kind : Kind.values()) {
                subqueues.add(new Subqueue(classNode, kind.weight, serviceClass.maxWaitNanos));
            }
        }
    }

    /** Returns whether a job waits or a deficit is unpaid. */
    boolean isBacklogged() {
        return root.isBacklogged();
    }

    /** Returns false for a job of an earlier queue, which a request can outlast. */
    boolean hasStarted(Job job) {
        return job.started && job.subqueue.getOwner().equals(this);
    }

    Job addRequest(Ticket ticket, long cost, long nowNanos) {
        Kind kind = selectRequestKind(ticket);
        getFlow(getSubqueue(ticket.serviceClass, kind).clients, ticket.clientKey)
                .recordDemand(typicalCost, nowNanos);
        return addJob(kind, ticket, cost, nowNanos);
    }

    /** The response precedes its connection's requests, because its work is done. */
    Job addLargeResponse(Ticket ticket, long cost, long nowNanos) {
        Job job = addJob(Kind.LARGE_RESPONSE, ticket, cost, nowNanos);
        job.connection.jobs.addFirst(job);
        return job;
    }

    /** Returns false if {@code job} is not waiting. */
    boolean removeJob(Job job) {
        if (!job.subqueue.jobs.remove(job)) {
            return false;
        }
        job.subqueue.addDeficit(0);
        job.connection.jobs.remove(job);
        job.connection.setBacklogged(!job.connection.jobs.isEmpty());
        return true;
    }

    /** Serves the subqueue that is furthest below its share. Call only while {@link #isBacklogged}. */
    Turn takeTurn() {
        Subqueue subqueue = (Subqueue) root.selectLeaf();
        Job job = null;
        if (subqueue.deficit <= 0) {
            job = ((Flow) subqueue.clients.selectLeaf()).jobs.getFirst();
            removeJob(job);
            // Refusals are charged to the regular subqueue, so nothing clears them while that is far behind.
            Flow client = findClient(job.ticket, Kind.REGULAR);
            if (client != null && getDeficit(job.ticket.serviceClass) <= quantum) {
                client.overhead = 0;
            }
            job.started = true;
            chargeJob(job, job.cost);
        }
        long paidCost = Math.clamp(subqueue.deficit, 0, quantum);
        subqueue.addService(paidCost);
        subqueue.addDeficit(-paidCost);
        return new Turn(paidCost, job);
    }

    /** Corrects the cost of a job that has started. */
    void chargeJob(Job job, long cost) {
        job.connection.addService(cost);
        job.subqueue.addDeficit(cost);
    }

    /** Charges work that did not pass this queue. */
    void chargeClient(Ticket ticket, long cost) {
        Subqueue subqueue = getSubqueue(ticket.serviceClass, Kind.REGULAR);
        getFlow(subqueue.clients, ticket.clientKey).addService(cost);
        subqueue.addDeficit(cost);
    }

    /** Adds a cost that is charged otherwise to {@link #getOverhead}. */
    void recordOverhead(Ticket ticket, long cost) {
        getFlow(getSubqueue(ticket.serviceClass, Kind.REGULAR).clients, ticket.clientKey).overhead += cost;
    }

    /** Returns the overhead that the client has caused in the ticket's class since it was last served there. */
    long getOverhead(Ticket ticket) {
        Flow client = findClient(ticket, Kind.REGULAR);
        return client == null ? 0 : client.overhead;
    }

    long getDeficit(ServiceClass serviceClass) {
        return getSubqueue(serviceClass, Kind.REGULAR).deficit;
    }

    long sumDeficits() {
        return subqueues.stream()
                .mapToLong(subqueue -> Math.max(0, subqueue.deficit))
                .sum();
    }

    /** Returns how long the oldest regular request of {@code serviceClass} has waited. */
    long getOldestWaitNanos(ServiceClass serviceClass, long nowNanos) {
        SequencedSet<Job> jobs = getSubqueue(serviceClass, Kind.REGULAR).jobs;
        return jobs.isEmpty() ? 0 : nowNanos - jobs.getFirst().arrivalNanos;
    }

    /** Returns whether a regular job of {@code serviceClass} waits. */
    boolean hasJobs(ServiceClass serviceClass) {
        return !getSubqueue(serviceClass, Kind.REGULAR).jobs.isEmpty();
    }

    int getTrackedCount() {
        return flows.size();
    }

    /** Refuses the jobs that have waited too long. The next job of a subqueue always has the maximum wait. */
    void expireJobs(long nowNanos) {
        List<Job> expiredJobs = new ArrayList<>();
        for (Subqueue subqueue : subqueues) {
            if (subqueue.jobs.isEmpty()) {
                continue;
            }
            long maxWaitNanos = subqueue.maxWaitNanos;
            long targetNanos = maxWaitNanos / TARGET_WAIT_DIVISOR;
            if (nowNanos - subqueue.jobs.getFirst().arrivalNanos < targetNanos / 2) {
                subqueue.lastShortNanos = nowNanos;
            }
            long waitLimitNanos = nowNanos - subqueue.lastShortNanos > maxWaitNanos ? targetNanos : maxWaitNanos;
            Job nextJob = ((Flow) subqueue.clients.peekLeaf()).jobs.getFirst();
            for (Job job : subqueue.jobs) {
                long waitNanos = nowNanos - job.arrivalNanos;
                if (waitNanos <= waitLimitNanos) {
                    break;
                }
                if (waitNanos > maxWaitNanos || !job.equals(nextJob)) {
                    expiredJobs.add(job);
                }
            }
        }
        for (Job job : expiredJobs) {
            // An earlier listener may have cancelled it.
            if (removeJob(job)) {
                job.listener.onDecision(false);
            }
        }
    }

    private Kind selectRequestKind(Ticket ticket) {
        Flow recipient = findClient(ticket, Kind.LARGE_RESPONSE);
        if (recipient != null && recipient.isBacklogged()) {
            return Kind.LARGE_RESPONSE;
        }
        if (!ticket.serviceClass.isUsedByBrowsers()) {
            return Kind.REGULAR;
        }
        if (ticket.knownClient) {
            return Kind.KNOWN_CLIENT;
        }
        Flow client = getFlow(getSubqueue(ticket.serviceClass, Kind.REGULAR).clients, ticket.clientKey);
        return client.isBacklogged() && !getFlow(client, ticket.connectionId).isBacklogged()
                ? Kind.SHARED_ADDRESS
                : Kind.REGULAR;
    }

    private Job addJob(Kind kind, Ticket ticket, long cost, long nowNanos) {
        Subqueue subqueue = getSubqueue(ticket.serviceClass, kind);
        Flow connection = getFlow(getFlow(subqueue.clients, ticket.clientKey), ticket.connectionId);
        Job job = new Job(ticket, cost, nowNanos, subqueue, connection);
        if (subqueue.jobs.isEmpty()) {
            subqueue.lastShortNanos = nowNanos;
        }
        subqueue.jobs.add(job);
        subqueue.setBacklogged(true);
        connection.jobs.add(job);
        connection.setBacklogged(true);
        return job;
    }

    @SuppressWarnings("EnumOrdinal")
    private Subqueue getSubqueue(ServiceClass serviceClass, Kind kind) {
        return subqueues.get(serviceClass.ordinal() * KIND_COUNT + kind.ordinal());
    }

    private @Nullable Flow findClient(Ticket ticket, Kind kind) {
        return flows.get(new FlowKey(getSubqueue(ticket.serviceClass, kind).clients, ticket.clientKey));
    }

    /** A forgotten flow stays in its tree until its jobs have left. */
    private Flow getFlow(ShareNode parent, int id) {
        Flow flow = flows.computeIfAbsent(new FlowKey(parent, id), _ -> new Flow(parent));
        if (flows.size() > MAX_TRACKED_COUNT) {
            flows.pollFirstEntry();
        }
        return flow;
    }
}
