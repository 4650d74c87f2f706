package com.finchpost.origin.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.AuditResult;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.Tokens;
import com.finchpost.origin.time.ClusterTime;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.Replica;
import com.finchpost.server.Metrics;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpProxy;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audits every mirror once per interval while this node leads, and commits the changes of status. A mirror is offline
 * after three consecutive failures, online after one success, and delisted after one forged answer.
 */
public final class MirrorAuditor {
    private static final int FAILURES_UNTIL_OFFLINE = 3;
    private static final int REFERENCE_MIRROR_COUNT = 8;
    private static final String LATER_FAILURE_SEPARATOR = "; a later audit failed: ";
    private static final Logger LOG = LoggerFactory.getLogger(MirrorAuditor.class);

    /** Bounds the changes of leader while no node can audit. */
    private static final Duration MIN_TRANSFER_INTERVAL = Duration.ofMinutes(10);

    private final ReplicatedState state;
    private final ClusterTime time;
    private final ConnectivityCheck connectivity;
    private final MirrorProbe probe;
    private final Executor executor;
    private final long intervalNanos;
    private final Map<DirectoryEntry.Status, LongAdder> auditCounts;
    private final Queue<AuditResult> finishedAudits = new ConcurrentLinkedQueue<>();

    /** Counts, by mirror id, the audits since the last result that ended in a failure of this node. */
    private final Multiset<String> localFailures = ConcurrentHashMultiset.create();

    private volatile String localFailureMessage = "";

    // Used only by the thread that calls runRound.
    private final Map<String, Schedule> schedules = new HashMap<>();
    private long nextTransferNanos = System.nanoTime();

    private static final class Schedule {
        long dueNanos;
        int failureCount;

        /** When the first of the consecutive failed audits started. */
        long failingSinceNanos;

        Schedule(long dueNanos) {
            this.dueNanos = dueNanos;
        }
    }

    public MirrorAuditor(
            ReplicatedState state,
            Replica replica,
            ClusterTime time,
            Supplier<HttpTransport> transports,
            EventLoops eventLoops,
            Executor executor,
            Duration interval,
            Metrics metrics) {
        this.state = state;
        this.time = time;
        this.executor = executor;
        Duration checkInterval = interval.dividedBy(10);
        connectivity =
                new ConnectivityCheck(transports, this::listReferenceUrls, this::sampleMirrorUrls, checkInterval);
        probe = new MirrorProbe(
                transports,
                replica,
                connectivity,
                new ResolverCheck(
                        eventLoops::resolveHost,
                        HttpProxy::isUsedFor,
                        SystemResolver::hasDefiniteAnswer,
                        checkInterval));
        intervalNanos = interval.toNanos();
        auditCounts = Maps.toMap(
                List.of(DirectoryEntry.Status.values()),
                status -> metrics.registerCounter(
                        "finchpost_origin_audits_total",
                        "Audits of mirrors by this node.",
                        "result",
                        status.name().toLowerCase(Locale.ROOT)));
    }

    /** Starts the audits that are due and commits the finished ones. Call it many times per interval. */
    public void runRound() throws InterruptedException {
        if (!state.machine().getControl().mirrors().isEmpty()) {
            connectivity.establishBaseline();
        }
        if (!state.log().isLeader()) {
            schedules.clear();
            finishedAudits.clear();
            localFailures.clear();
            return;
        }
        ControlState control = state.requireControl();
        long nowMillis = time.requireMillis();
        schedules.keySet().retainAll(control.mirrors().keySet());
        localFailures.retainAll(schedules.keySet());
        List<AuditResult> results = ImmutableList.copyOf(Iterables.consumingIterable(finishedAudits));
        if (control.origins().size() > 1
                && mayTransferLeadership()
                && results.stream().anyMatch(this::isPartialOutageSuspected)) {
            recordFailureCounts(control, results, nowMillis);
            transferLeadership("this node cannot reach a mirror or any other origin node");
            if (!state.log().isLeader()) {
                return;
            }
        }
        List<AuditResult> changes = collectChanges(control, results, nowMillis);
        control.listMirrorEntries().stream()
                .filter(mirror -> mirror.status() != DirectoryEntry.Status.DELISTED)
                .forEach(mirror -> startAuditIfDue(mirror, control, nowMillis));
        if (!changes.isEmpty()) {
            state.commitCommand(new ControlCommand.RecordAudits(changes, nowMillis));
        }
        transferLeadershipIfUnableToAudit(control);
    }

    /** Only the leader audits, so the directory would otherwise keep its statuses for as long as the failure lasts. */
    private void transferLeadershipIfUnableToAudit(ControlState control) {
        int failureCount = localFailures.size();
        if (failureCount >= Math.max(FAILURES_UNTIL_OFFLINE, control.mirrors().size())
                && 2 * localFailures.elementSet().size() >= schedules.size()) {
            transferLeadership(failureCount + " audits failed on this node: " + localFailureMessage);
        }
    }

    /** Commits the failure counts of online mirrors, including the pending {@code results}, as retries that are due. */
    private void recordFailureCounts(ControlState control, List<AuditResult> results, long nowMillis)
            throws InterruptedException {
        Map<String, Integer> failureCounts =
                new HashMap<>(Maps.transformValues(schedules, schedule -> schedule.failureCount));
        results.forEach(result ->
                failureCounts.computeIfPresent(result.mirrorId(), (_, count) -> countFailures(count, result)));
        List<AuditResult> records = new ArrayList<>();
        for (DirectoryEntry mirror : SplitPolicy.listOnlineMirrors(control)) {
            int failureCount = Math.min(failureCounts.getOrDefault(mirror.id(), 0), FAILURES_UNTIL_OFFLINE - 1);
            if (failureCount > 0) {
                records.add(createRetryResult(mirror, failureCount, nowMillis));
            }
        }
        if (!records.isEmpty()) {
            state.commitCommand(new ControlCommand.RecordAudits(records, nowMillis));
        }
    }

    private static AuditResult createRetryResult(DirectoryEntry mirror, int failureCount, long dueMillis) {
        return new AuditResult(
                mirror.id(), mirror.url(), mirror.status(), new AuditRetry(failureCount, dueMillis).formatReason());
    }

    private static int countFailures(int previousCount, AuditResult result) {
        return result.status() == DirectoryEntry.Status.OFFLINE ? previousCount + 1 : 0;
    }

    private boolean mayTransferLeadership() {
        return System.nanoTime() - nextTransferNanos >= 0;
    }

    private void transferLeadership(String reason) {
        if (mayTransferLeadership()) {
            nextTransferNanos = System.nanoTime() + MIN_TRANSFER_INTERVAL.toNanos();
            LOG.warn("Transferring the leadership, because {}", reason);
            state.log().transferLeadership();
        }
    }

    /** Returns the URLs of the other origin nodes, or this node's if it is the only one. */
    private List<String> listReferenceUrls() {
        Collection<DirectoryEntry> origins =
                state.machine().getControl().origins().values();
        String nodeId = state.log().getStatus().nodeId();
        return origins.stream()
                .filter(origin -> origins.size() == 1 || !origin.id().equals(nodeId))
                .map(DirectoryEntry::url)
                .toList();
    }

    private List<String> sampleMirrorUrls() {
        List<DirectoryEntry> mirrors =
                new ArrayList<>(SplitPolicy.listOnlineMirrors(state.machine().getControl()));
        Collections.shuffle(mirrors);
        return mirrors.stream()
                .limit(REFERENCE_MIRROR_COUNT)
                .map(DirectoryEntry::url)
                .toList();
    }

    private void startAuditIfDue(DirectoryEntry mirror, ControlState control, long nowMillis) {
        long nowNanos = System.nanoTime();
        Schedule schedule = schedules.computeIfAbsent(
                mirror.id(),
                _ -> createSchedule(requireNonNull(control.mirrors().get(mirror.id())), nowNanos, nowMillis));
        if (nowNanos - schedule.dueNanos < 0) {
            return;
        }
        // The margin keeps an adjustment of the cluster time from repeating this audit.
        schedule.dueNanos = nowNanos + computeDelayNanos(mirror.id(), nowMillis, intervalNanos / 30);
        if (schedule.failureCount == 0) {
            schedule.failingSinceNanos = nowNanos;
        } else if (schedule.failureCount < FAILURES_UNTIL_OFFLINE) {
            // A periodic audit must not overlap this retry, and count the same failure twice.
            schedule.dueNanos = nowNanos + intervalNanos;
        }
        Query query = sampleQuery();
        executor.execute(() -> {
            try {
                finishedAudits.add(probe.auditMirror(mirror, query, control, nowMillis));
                localFailures.setCount(mirror.id(), 0);
            } catch (TransportException e) {
                localFailureMessage = String.valueOf(e.getMessage());
                localFailures.add(mirror.id());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Continues the previous leader's schedule, and repeats the audits that were due just before the change. */
    private Schedule createSchedule(MirrorRecord mirror, long nowNanos, long nowMillis) {
        Schedule schedule = new Schedule(nowNanos);
        AuditRetry retry = AuditRetry.parseReason(mirror.statusReason()).orElse(null);
        if (retry == null || retry.isExpired(nowMillis)) {
            schedule.dueNanos += computeDelayNanos(mirror.entry().id(), nowMillis, -intervalNanos / 10);
        } else {
            schedule.failureCount = retry.failureCount();
            schedule.dueNanos +=
                    Math.clamp(TimeUnit.MILLISECONDS.toNanos(retry.dueMillis() - nowMillis), 0, intervalNanos / 4);
        }
        schedule.failingSinceNanos = schedule.dueNanos - schedule.failureCount * intervalNanos / 4;
        return schedule;
    }

    /** Returns the first delay from {@code minDelayNanos} on that meets the mirror's phase, which all nodes agree on. */
    private long computeDelayNanos(String mirrorId, long nowMillis, long minDelayNanos) {
        long phaseNanos =
                Hashing.farmHashFingerprint64().hashString(mirrorId, UTF_8).asLong() % intervalNanos;
        return minDelayNanos
                + Math.floorMod(phaseNanos - TimeUnit.MILLISECONDS.toNanos(nowMillis) - minDelayNanos, intervalNanos);
    }

    /** Returns whether {@code result} ends half an interval of failures that this node's network may have caused. */
    private boolean isPartialOutageSuspected(AuditResult result) {
        Schedule schedule = schedules.get(result.mirrorId());
        return schedule != null
                && schedule.failureCount > 0
                && System.nanoTime() - schedule.failingSinceNanos >= intervalNanos / 2
                && result.reason().startsWith(MirrorProbe.UNREACHABLE_REASON_PREFIX)
                && connectivity.areReferencesUnreachable();
    }

    private List<AuditResult> collectChanges(ControlState control, List<AuditResult> results, long nowMillis) {
        List<AuditResult> changes = new ArrayList<>();
        for (AuditResult result : results) {
            requireNonNull(auditCounts.get(result.status())).increment();
            Schedule schedule = schedules.get(result.mirrorId());
            if (schedule == null) {
                continue;
            }
            schedule.failureCount = countFailures(schedule.failureCount, result);
            MirrorRecord mirror = requireNonNull(control.mirrors().get(result.mirrorId()));
            if (result.reason().startsWith(MirrorRecord.ALIAS_REASON_PREFIX) && !mirror.hasAliasUrl()) {
                changes.add(result);
            } else if (schedule.failureCount > 0 && schedule.failureCount < FAILURES_UNTIL_OFFLINE) {
                schedule.dueNanos = System.nanoTime() + intervalNanos / 4;
                if (mirror.entry().status() == DirectoryEntry.Status.ONLINE) {
                    long dueMillis = nowMillis + TimeUnit.NANOSECONDS.toMillis(intervalNanos / 4);
                    // First, so that another result of this round for the same mirror overrides it.
                    changes.addFirst(createRetryResult(mirror.entry(), schedule.failureCount, dueMillis));
                }
            } else {
                AuditResult change = retainAliasReason(mirror, result);
                if (change.status() != mirror.entry().status()
                        || AuditRetry.parseReason(mirror.statusReason()).isPresent()
                        || isReasonOutdated(mirror, change)) {
                    changes.add(change);
                }
            }
        }
        return changes;
    }

    /** A failed audit does not disprove an alias, and {@link MirrorRecord#hasAliasUrl} keeps one from clients. */
    private static AuditResult retainAliasReason(MirrorRecord mirror, AuditResult result) {
        if (!mirror.hasAliasUrl()
                || result.status() != DirectoryEntry.Status.OFFLINE
                || result.reason().startsWith(MirrorRecord.ALIAS_REASON_PREFIX)) {
            return result;
        }
        String aliasReason = mirror.statusReason().split(LATER_FAILURE_SEPARATOR, 2)[0];
        return new AuditResult(
                result.mirrorId(),
                result.url(),
                result.status(),
                aliasReason + LATER_FAILURE_SEPARATOR + result.reason());
    }

    /** An offline mirror's reason is its current cause. An online mirror's changes only with its IP versions. */
    private static boolean isReasonOutdated(MirrorRecord mirror, AuditResult result) {
        return result.status() == DirectoryEntry.Status.ONLINE
                ? mirror.isIpv6Only() != result.reason().endsWith(MirrorRecord.IPV6_ONLY_REASON_SUFFIX)
                : !mirror.statusReason().equals(result.reason());
    }

    /** Returns the first page of a random existing company, in any shard, so that forwarding is audited too. */
    private Query sampleQuery() {
        Hash start = Hash.digest(Tokens.generateToken().getBytes(UTF_8));
        try (StoreSnapshot snapshot = state.requireStore().records().openSnapshot()) {
            RecordKey key = snapshot.findFirstKey(TreeId.DATA, start);
            return CompanyKeys.createPageQuery(
                    key == null ? start : key.partitionHash(), CompanyKeys.DEFAULT_PAGE_SIZE);
        }
    }
}
