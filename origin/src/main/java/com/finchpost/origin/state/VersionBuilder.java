package com.finchpost.origin.state;

import com.finchpost.consensus.LogPosition;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.ControlState;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.PayloadDigest;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.store.Durability;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies entries to an uncommitted store transaction, and commits it as a version at each seal. The disk therefore
 * always holds a whole version, and a restart replays the entries since. Not thread-safe.
 */
final class VersionBuilder implements AutoCloseable {
    /** The log is what makes a version durable. Syncing the store only bounds the replay after a power loss. */
    private static final long SYNC_INTERVAL_MILLIS = 10_000;

    private final StateStore store;
    private final ClusterSecret secret;
    private final List<List<Mutation>> mutationsByShard;
    private final Set<Bytes> pendingIds = new HashSet<>();
    /** Accepted mutations wait here until something reads the records, so that the store applies many in parallel. */
    private final List<Mutation> deferredMutations = new ArrayList<>();

    private WriteTransaction transaction;
    private StateHead head;
    private ControlState sealedControl;
    private ControlState control;
    private OnlineSigner signer;
    private long pendingBytes;

    VersionBuilder(StateStore store, ClusterSecret secret) {
        this.store = store;
        this.secret = secret;
        mutationsByShard = Stream.<List<Mutation>>generate(ArrayList::new)
                .limit(store.layout().shardCount())
                .toList();
        sealedControl = store.readControlState();
        control = sealedControl;
        signer = OnlineSigner.of(control, secret);
        transaction = store.records().beginTransaction();
        head = StateHead.read(transaction);
    }

    StateHead getHead() {
        return head;
    }

    ControlState getControl() {
        return control;
    }

    long getPendingBytes() {
        return pendingBytes;
    }

    List<Outcome> applyTransactions(List<EncodedTransaction> candidates) throws VerificationException {
        Set<Bytes> sealedIds = findSealedIds(candidates);
        List<Outcome> outcomes = new ArrayList<>();
        for (EncodedTransaction candidate : candidates) {
            if (sealedIds.contains(candidate.id()) || !pendingIds.add(candidate.id())) {
                outcomes.add(head.outcomes().readOutcome(transaction, candidate));
            } else {
                outcomes.add(executeTransaction(candidate));
                // A refusal is stored too: otherwise a delayed duplicate could apply after the caller saw "refused".
                head.outcomes().putOutcome(transaction, candidate, outcomes.getLast());
                pendingBytes += candidate.getEncodedBytes();
            }
        }
        return outcomes;
    }

    /** Throws {@link IllegalArgumentException}, and changes nothing, if the command is refused. */
    void applyCommand(ControlCommand command) {
        control = command.applyTo(control);
    }

    /** Commits the next version. Timestamps ascend strictly, which bounds how many versions a period can have. */
    SealedVersion sealVersion(LogPosition position, long proposedMillis) {
        long timestampMillis = Math.max(proposedMillis, head.timestampMillis() + 1);
        applyDeferredMutations();
        List<Mutation> directoryMutations = writeControlChanges();
        VersionSummary summary = new VersionSummary(transaction.computeChangedBuckets(TreeId.DATA), directoryMutations);
        List<ShardDelta> deltas = mutationsByShard.stream().map(ShardDelta::new).toList();
        VersionHeader header = new VersionHeader(
                signer.networkId(),
                signer.keyEpoch(),
                head.version() + 1,
                timestampMillis,
                store.layout().bucketBits(),
                transaction.computeTopTree(TreeId.DATA).getRootHash(),
                transaction.computeTopTree(TreeId.DIRECTORY).getRootHash());
        VersionManifest manifest = VersionManifest.sign(
                header,
                head.manifestHash(),
                PayloadDigest.of(summary.encode()),
                deltas.parallelStream()
                        .map(delta -> PayloadDigest.of(delta.encode()))
                        .toList(),
                signer.key());

        boolean syncDue = timestampMillis / SYNC_INTERVAL_MILLIS != head.timestampMillis() / SYNC_INTERVAL_MILLIS;
        head = new StateHead(
                StateHead.FORMAT,
                position,
                header.version(),
                timestampMillis,
                manifest.computeHash(),
                head.outcomes().expireOutcomes(transaction, timestampMillis));
        head.write(transaction);
        transaction.commit(syncDue ? Durability.SYNC : Durability.BUFFERED);

        transaction = store.records().beginTransaction();
        mutationsByShard.forEach(List::clear);
        pendingIds.clear();
        pendingBytes = 0;
        return new SealedVersion(manifest, SignedRoot.sign(header, signer.key()), summary, deltas, control, signer);
    }

    @Override
    public void close() {
        transaction.close();
    }

    /** Returns the ids that an earlier version has an outcome for. Each lookup may read the disk. */
    private Set<Bytes> findSealedIds(List<EncodedTransaction> candidates) {
        try (StoreSnapshot sealed = store.records().openSnapshot()) {
            return candidates.parallelStream()
                    .map(EncodedTransaction::id)
                    .filter(id -> head.outcomes().containsId(sealed, id))
                    .collect(Collectors.toSet());
        }
    }

    private void applyDeferredMutations() {
        transaction.applyAll(TreeId.DATA, deferredMutations);
        deferredMutations.clear();
    }

    private Outcome executeTransaction(EncodedTransaction candidate) {
        if (!candidate.conditions().isEmpty()) {
            applyDeferredMutations();
        }
        for (int index = 0; index < candidate.conditions().size(); index++) {
            if (!candidate.conditions().get(index).isMetIn(transaction)) {
                return new Outcome(Outcome.Kind.PRECONDITION_FAILED, index);
            }
        }
        for (Mutation mutation : candidate.mutations()) {
            deferredMutations.add(mutation);
            mutationsByShard
                    .get(store.layout().getShardOfPartition(mutation.partitionHash()))
                    .add(mutation);
        }
        return new Outcome(Outcome.Kind.APPLIED, head.version() + 1);
    }

    /** Returns the mutations of the directory tree. */
    private List<Mutation> writeControlChanges() {
        if (control.equals(sealedControl)) {
            return List.of();
        }
        List<Mutation> mutations = control.diffDirectory(sealedControl);
        mutations.forEach(mutation -> transaction.apply(TreeId.DIRECTORY, mutation));
        ControlTables.writeChanges(transaction, sealedControl, control);
        if (!control.keyEpochs().equals(sealedControl.keyEpochs())) {
            signer = OnlineSigner.of(control, secret);
        }
        sealedControl = control;
        return mutations;
    }
}
