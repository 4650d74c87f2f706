package com.finchpost.origin.apply;

import com.finchpost.consensus.LogPosition;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.OnlineKeySource;
import com.finchpost.origin.index.AliasGuard;
import com.finchpost.origin.index.AliasIndex;
import com.finchpost.origin.index.CompanyRecords;
import com.finchpost.origin.index.IndexBackfill;
import com.finchpost.origin.index.ReviewChanges;
import com.finchpost.origin.journal.OutcomeJournal;
import com.finchpost.origin.journal.RemovalJournal;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.moderation.DeletedCompanyKeys;
import com.finchpost.origin.moderation.DeletionLimits;
import com.finchpost.origin.moderation.EditVersions;
import com.finchpost.origin.moderation.ModerationTables;
import com.finchpost.origin.moderation.RemovalIndex;
import com.finchpost.origin.moderation.RemovedKeys;
import com.finchpost.origin.moderation.ReviewMove;
import com.finchpost.origin.moderation.TakedownGuard;
import com.finchpost.origin.moderation.TransactionGuards;
import com.finchpost.origin.moderation.UnrecordedEdits;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.origin.outcome.OutcomeTable;
import com.finchpost.origin.state.ControlTables;
import com.finchpost.origin.state.LogIndexTable;
import com.finchpost.origin.state.OnlineSigner;
import com.finchpost.origin.state.RootLogTable;
import com.finchpost.origin.state.SealedVersion;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.origin.state.StoredVersion;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.version.PayloadDigest;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.protocol.write.Guard;
import com.finchpost.store.PurgeRequest;
import com.finchpost.store.SellerIndex;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the entries between two seals into a version. The store commits only states that are a whole version, and a
 * restart replays the entries since. Not thread-safe.
 */
final class VersionBuilder {

    private final StateStore store;
    private final VersionCommitter committer;
    private final OnlineKeySource keySource;
    private final CommandLedger commandLedger;
    private final TakedownGuard takedownGuard;
    private final RemovalIndex removalIndex;

    /** The {@link OutcomeTable} entries of the next version, by transaction id. */
    private final Map<Bytes, Bytes> pendingOutcomes = new LinkedHashMap<>();

    /** The mutations of the next version, in order. */
    private final List<Mutation> versionMutations = new ArrayList<>();

    /** Accepted mutations wait here until something reads the records, so that the store applies many in parallel. */
    private final List<Mutation> deferredMutations = new ArrayList<>();

    /** The {@link RemovalJournal} entries of the next version. */
    private ImmutableLongArray.Builder removalDigests = ImmutableLongArray.builder();

    /** The digests of the companies that the next version reinstates, and does not delete afterwards. */
    private final Set<Long> reinstatementDigests = new LinkedHashSet<>();

    private final List<ReviewMove> unsealedMoves = new ArrayList<>();

    /** The keys that enter {@link RemovedKeys} at the next seal. */
    private final Set<RecordKey> unsealedDeletions = new HashSet<>();

    private final ModerationTables moderationTables = new ModerationTables();
    private final ReviewChanges reviewChanges = new ReviewChanges();
    private final IndexBackfill indexBackfill;
    private final AliasIndex aliasIndex;
    private final AliasGuard aliasGuard;

    private TreeLayout layout;
    private TopTree sealedTopTree;
    private StateHead head;
    private ControlState sealedControl;
    private ControlState control;
    private OnlineSigner signer;
    private long pendingBytes;
    private long deletionHeapBytes;
    private int logFormat;
    private @Nullable LogPosition pendingPurge;

    VersionBuilder(StateStore store, RemovalIndex removalIndex, VersionCommitter committer, OnlineKeySource keySource) {
        this.committer = committer;
        this.store = store;
        this.removalIndex = removalIndex;
        this.keySource = keySource;
        commandLedger = new CommandLedger(committer);
        sealedControl = store.readControlState();
        control = sealedControl;
        layout = control.sharding().getLayout(store.initialLayout());
        signer = OnlineSigner.of(control, keySource);
        head = StateHead.read(committer.getTransaction());
        logFormat = LogFormat.read(committer.getTransaction());
        aliasIndex = new AliasIndex(committer.getTransaction());
        aliasGuard = new AliasGuard(aliasIndex, committer::getTransaction, this::readCurrentRecords);
        indexBackfill = new IndexBackfill(committer.getTransaction(), aliasIndex);
        if (logFormat >= LogFormat.ALIAS_SELLERS) {
            SellerIndex.completeIndex(committer.getTransaction());
        }
        takedownGuard = new TakedownGuard(
                committer::getTransaction,
                this::readCurrentRecords,
                unsealedDeletions,
                this::getLogFormat,
                aliasIndex::listAliases);
        sealedTopTree = committer.getTransaction().computeTopTree(TreeId.DATA);
    }

    VersionCommitter getCommitter() {
        return committer;
    }

    StateHead getHead() {
        return head;
    }

    ControlState getControl() {
        return control;
    }

    ModerationTables getModerationTables() {
        return moderationTables;
    }

    CommandLedger getCommandLedger() {
        return commandLedger;
    }

    int getLogFormat() {
        return logFormat;
    }

    void upgradeLogFormat(int format) {
        UnrecordedEdits.recordUpgrade(committer.getTransaction(), logFormat, format, head.version() + 1);
        if (logFormat < LogFormat.ALIAS_SELLERS && format >= LogFormat.ALIAS_SELLERS) {
            SellerIndex.completeIndex(committer.getTransaction());
            indexBackfill.restart();
        }
        logFormat = Math.max(logFormat, format);
    }

    double getBackfillProgress() {
        return indexBackfill.getProgress();
    }

    long getPendingBytes() {
        return pendingBytes;
    }

    List<Outcome> applyTransactions(LogEntry.Batch batch) throws VerificationException {
        List<EncodedTransaction> candidates = batch.transactions();
        String credentialName =
                control.findCredential(batch.tokenHash()).orElseThrow().name();
        Map<Bytes, Bytes> sealedOutcomes = head.outcomes()
                .findEntries(committer.getTransaction(), Lists.transform(candidates, EncodedTransaction::id));
        removalIndex.prefetchRows(committer.getTransaction(), listGuardedPuts(candidates));
        List<Outcome> outcomes = new ArrayList<>();
        for (EncodedTransaction candidate : candidates) {
            if (deletionHeapBytes >= OriginStateMachine.MAX_VERSION_BYTES) {
                // A version can end only between entries. This one ends after the current entry.
                outcomes.add(new Outcome(Outcome.Kind.DEFERRED, 0));
                continue;
            }
            Bytes earlierOutcome = pendingOutcomes.getOrDefault(candidate.id(), sealedOutcomes.get(candidate.id()));
            if (earlierOutcome != null) {
                outcomes.add(OutcomeTable.decodeEntry(candidate, earlierOutcome));
                if (logFormat >= LogFormat.TAKEDOWN_RECORDS
                        && outcomes.getLast().isRefusal()) {
                    recordRefusal(createGuards(candidate), outcomes.getLast());
                }
            } else {
                outcomes.add(executeTransaction(candidate));
                // A refusal is stored too: otherwise a delayed duplicate could apply after the caller saw "refused".
                pendingOutcomes.put(candidate.id(), OutcomeTable.encodeEntry(candidate, outcomes.getLast()));
                pendingBytes += candidate.getEncodedBytes();
                if (outcomes.getLast().kind() == Outcome.Kind.APPLIED) {
                    moderationTables.addTransaction(credentialName, candidate);
                }
            }
        }
        return outcomes;
    }

    /** Throws {@link IllegalArgumentException}, and changes nothing, if the command is refused. */
    void applyCommand(ControlCommand command) {
        ControlState next = command.applyTo(control);
        TreeLayout nextLayout = next.sharding().getLayout(store.initialLayout());
        if (logFormat >= LogFormat.GUARDS) {
            commandLedger.recordTokenChanges(control, next);
        }
        control = next;
        // A version's deltas and its directory have the same shards.
        layout = nextLayout;
    }

    /** Makes the next version carry a {@link PurgeRequest} for the latest one, which it returns. */
    long requestPurge(LogPosition position) {
        pendingPurge = position;
        return head.version();
    }

    /** Signs the next version. Timestamps ascend strictly, which bounds how many versions a period can have. */
    SealedVersion sealVersion(LogPosition position, long proposedMillis) {
        long timestampMillis = Math.max(proposedMillis, head.timestampMillis() + 1);
        WriteTransaction transaction = committer.getTransaction();
        if (logFormat > LogFormat.INITIAL) {
            OutcomeJournal.createMutations(transaction, head.version() + 1, timestampMillis, pendingOutcomes)
                    .forEach(this::addMutation);
        }
        RemovalJournal.createMutations(
                        head.version() + 1,
                        timestampMillis,
                        removalDigests.build(),
                        List.copyOf(reinstatementDigests),
                        unsealedMoves)
                .forEach(this::addMutation);
        reinstatementDigests.clear();
        unsealedMoves.clear();
        removalDigests = ImmutableLongArray.builder();
        CompletableFuture<Void> outcomesWritten = CompletableFuture.runAsync(() -> {
            head.outcomes().putEntries(transaction, pendingOutcomes);
            moderationTables.writeVersion(transaction, head, timestampMillis);
            commandLedger.writeVersion(transaction);
        });
        if (logFormat >= LogFormat.REVIEW_INDEXES) {
            deriveIndexes();
        }
        CompletableFuture<List<Bytes>> deltas = CompletableFuture.supplyAsync(this::encodeDeltas);
        CompletableFuture<List<PayloadDigest>> deltaDigests = deltas.thenApply(encoded -> encoded.parallelStream()
                .map(delta -> PayloadDigest.of(delta.array()))
                .toList());
        applyDeferredMutations();
        outcomesWritten.join();
        List<Mutation> directoryMutations = new ArrayList<>(writeControlChanges(transaction));
        if (pendingPurge != null) {
            directoryMutations.add(PurgeRequest.createMutation(head.version()));
            transaction.apply(TreeId.DIRECTORY, directoryMutations.getLast());
            LogIndexTable.recordPurgeRequest(transaction, pendingPurge.index(), head.version());
            pendingPurge = null;
        }
        TopTree topTree = transaction.computeTopTree(TreeId.DATA);
        VersionSummary summary = new VersionSummary(topTree.findChangesSince(sealedTopTree), directoryMutations);
        VersionHeader header = new VersionHeader(
                signer.networkId(),
                signer.keyEpoch(),
                head.version() + 1,
                timestampMillis,
                layout.bucketBits(),
                topTree.getRootHash(),
                transaction.computeTopTree(TreeId.DIRECTORY).getRootHash());
        byte[] encodedSummary = summary.encode();
        VersionManifest manifest = VersionManifest.sign(
                header, head.manifestHash(), PayloadDigest.of(encodedSummary), deltaDigests.join(), signer.key());

        head = new StateHead(
                StateHead.FORMAT,
                position,
                header.version(),
                timestampMillis,
                manifest.computeHash(),
                head.outcomes().expireOutcomes(transaction, timestampMillis));
        head.write(transaction);
        LogIndexTable.recordSeal(transaction, position.index(), head.version());
        LogFormat.write(transaction, logFormat);
        indexBackfill.writeCursor(transaction);
        RemovalIndex.recordVersion(transaction, head.version());
        SignedRoot root = SignedRoot.sign(header, signer.key());
        StoredVersion.write(transaction, root, manifest, encodedSummary);
        if (logFormat >= LogFormat.ROOT_LOG) {
            RootLogTable.appendRoot(transaction, control, root);
        }

        sealedTopTree = topTree;
        versionMutations.clear();
        pendingOutcomes.clear();
        pendingBytes = 0;
        deletionHeapBytes = 0;
        unsealedDeletions.clear();
        return new SealedVersion(manifest, root, summary, deltas.join(), control, signer);
    }

    private void deriveIndexes() {
        try (StoreSnapshot previous = store.records().openSnapshot()) {
            reviewChanges
                    .deriveMutations(previous, readCurrentRecords(), indexBackfill, logFormat)
                    .forEach(this::addMutation);
            if (!indexBackfill.isComplete()) {
                indexBackfill
                        .deriveMutations(previous, readCurrentRecords(), logFormat)
                        .forEach(this::addMutation);
            }
        }
    }

    private List<Bytes> encodeDeltas() {
        Map<Integer, List<Mutation>> mutationsByShard = versionMutations.stream()
                .collect(Collectors.groupingBy(mutation -> layout.getShardOfPartition(mutation.partitionHash())));
        return IntStream.range(0, layout.shardCount())
                .parallel()
                .mapToObj(shard -> Bytes.wrap(new ShardDelta(mutationsByShard.getOrDefault(shard, List.of())).encode()))
                .toList();
    }

    private void applyDeferredMutations() {
        committer.getTransaction().applyAll(TreeId.DATA, deferredMutations);
        deferredMutations.clear();
    }

    private Outcome executeTransaction(EncodedTransaction candidate) {
        aliasGuard.recordNames(candidate, logFormat);
        TransactionGuards guards = createGuards(candidate);
        Outcome refusal = findRefusal(candidate, guards);
        if (refusal == null && logFormat >= LogFormat.GUARDS) {
            refusal = reserveDeletionHeap(candidate);
        }
        if (refusal != null) {
            recordRefusal(guards, refusal);
            return refusal;
        }
        guards.recordAcceptance(committer.getTransaction());
        unsealedMoves.addAll(guards.listMoves());
        for (Mutation mutation : candidate.mutations()) {
            RemovedKeys.findRemovedKey(mutation).ifPresent(this::recordRemoval);
            recordEditVersion(mutation);
            addMutation(mutation);
            if (logFormat >= LogFormat.REVIEW_INDEXES) {
                pendingBytes += reviewChanges.addMutation(mutation);
            }
            Mutation aliasEntry = logFormat >= LogFormat.ALIASES ? aliasIndex.addMutation(mutation) : null;
            if (aliasEntry != null) {
                addMutation(aliasEntry);
            }
        }
        return new Outcome(Outcome.Kind.APPLIED, head.version() + 1);
    }

    private TransactionGuards createGuards(EncodedTransaction candidate) {
        return new TransactionGuards(takedownGuard, removalIndex, candidate, head.version() + 1);
    }

    private void recordRefusal(TransactionGuards guards, Outcome refusal) {
        guards.recordRefusal(committer.getTransaction(), refusal).forEach(this::recordRemoval);
    }

    private @Nullable Outcome findRefusal(EncodedTransaction candidate, TransactionGuards guards) {
        for (int index = 0; index < candidate.conditions().size(); index++) {
            if (!candidate.conditions().get(index).isMetIn(readCurrentRecords())) {
                return new Outcome(Outcome.Kind.PRECONDITION_FAILED, index);
            }
        }
        Outcome refusal = logFormat >= LogFormat.GUARDS ? guards.findViolation() : null;
        if (refusal == null && logFormat >= LogFormat.ALIASES) {
            refusal = aliasGuard.checkTransaction(candidate, logFormat);
        }
        return refusal;
    }

    /** Returns the refusal if the company deletions of {@code candidate} exceed the limit. */
    private @Nullable Outcome reserveDeletionHeap(EncodedTransaction candidate) {
        long heapBytes = DeletionLimits.estimateHeapBytes(candidate.mutations(), this::readCurrentRecords);
        if (heapBytes > DeletionLimits.MAX_TRANSACTION_HEAP_BYTES) {
            return new Outcome(Outcome.Kind.DELETION_TOO_LARGE, 0);
        }
        deletionHeapBytes += heapBytes;
        pendingBytes += heapBytes;
        return null;
    }

    private static List<RecordKey> listGuardedPuts(List<EncodedTransaction> candidates) {
        return candidates.stream()
                .filter(candidate -> candidate.annotation() != null
                        && candidate.annotation().guards().contains(Guard.TAKEDOWNS))
                .flatMap(candidate -> candidate.mutations().stream())
                .<RecordKey>mapMulti((mutation, keys) -> {
                    if (mutation instanceof Mutation.Put put) {
                        keys.accept(put.key());
                    }
                })
                .toList();
    }

    private void recordEditVersion(Mutation mutation) {
        if (logFormat >= LogFormat.EDIT_VERSIONS) {
            EditVersions.recordEdit(
                    committer.getTransaction(), EditVersions.getEditedKey(mutation), head.version() + 1);
        }
    }

    private WriteTransaction readCurrentRecords() {
        applyDeferredMutations();
        return committer.getTransaction();
    }

    private void recordRemoval(RecordKey removed) {
        removalIndex.recordRemoval(committer.getTransaction(), removed);
        if (logFormat >= LogFormat.REMOVAL_JOURNAL) {
            journalRemoval(removed);
        }
    }

    private void journalRemoval(RecordKey removed) {
        long digest = journalKey(removed);
        Hash company = removed.partitionHash();
        if (removed.sortKey().equals(Bytes.EMPTY)) {
            journalCompanyKeys(company);
            reinstatementDigests.remove(digest);
            if (logFormat >= LogFormat.GUARDS) {
                RemovedKeys.recordDigest(committer.getTransaction(), RemovedKeys.digestKey(removed));
            }
        } else if (logFormat >= LogFormat.GUARDS) {
            unsealedDeletions.add(removed);
            // Otherwise a reinstated company would count as deleted again once it loses its last record.
            if (RemovedKeys.containsCompany(committer.getTransaction(), company) && takedownGuard.hasContent(company)) {
                Bytes companyDigest = RemovedKeys.digestKey(new RecordKey(company, Bytes.EMPTY));
                RemovedKeys.recordReinstatement(committer.getTransaction(), companyDigest);
                reinstatementDigests.add(Longs.fromByteArray(companyDigest.array()));
            }
        }
    }

    /** The keys of a deleted company are recorded too, since it may be given new records later. */
    private void journalCompanyKeys(Hash company) {
        WriteTransaction transaction = readCurrentRecords();
        CompanyRecords records = new CompanyRecords(transaction, company);
        int recordCount = records.countWrittenRecords();
        if (recordCount == 0) {
            return;
        }
        LongStream.Builder digests = LongStream.builder();
        if (logFormat >= LogFormat.GUARDS && recordCount > DeletionLimits.MAX_JOURNALED_KEY_COUNT) {
            digests.add(journalKey(RemovedKeys.createWildcardKey(company)));
        } else {
            records.visitWrittenRecords(leaf -> {
                digests.add(journalKey(leaf.key()));
                pendingBytes += Hash.BYTES + leaf.key().sortKey().length();
            });
        }
        DeletedCompanyKeys.recordDigests(transaction, company, digests.build().toArray());
    }

    /** Returns the digest of {@code key}. */
    private long journalKey(RecordKey key) {
        long digest = Longs.fromByteArray(RemovedKeys.digestKey(key).array());
        removalDigests.add(digest);
        return digest;
    }

    private void addMutation(Mutation mutation) {
        deferredMutations.add(mutation);
        versionMutations.add(mutation);
    }

    /** Returns the mutations of the directory tree. */
    private List<Mutation> writeControlChanges(WriteTransaction transaction) {
        if (control.equals(sealedControl)) {
            return List.of();
        }
        List<Mutation> mutations = control.diffDirectory(sealedControl);
        mutations.forEach(mutation -> transaction.apply(TreeId.DIRECTORY, mutation));
        ControlTables.writeChanges(transaction, sealedControl, control);
        if (!control.keyEpochs().equals(sealedControl.keyEpochs())) {
            RootLogTable.closeLog(transaction, sealedControl, signer);
            signer = OnlineSigner.of(control, keySource);
        }
        sealedControl = control;
        return mutations;
    }
}
