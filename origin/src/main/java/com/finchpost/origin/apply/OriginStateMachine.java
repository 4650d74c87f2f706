package com.finchpost.origin.apply;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.StateMachine;
import com.finchpost.origin.control.Authenticator;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.OnlineKeySource;
import com.finchpost.origin.integrity.StoreHealth;
import com.finchpost.origin.integrity.StoreReplacement;
import com.finchpost.origin.integrity.StoreVerifier;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.moderation.RemovalIndex;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.origin.state.RootLogTable;
import com.finchpost.origin.state.SealedVersion;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.store.StoreSnapshot;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Applies the log. It reads no clock and draws no random number, so a replay signs exactly what was signed before. */
public final class OriginStateMachine implements StateMachine, AutoCloseable {
    /** A version is sealed early at this size, which bounds memory here and on mirrors. Part of the log format. */
    static final int MAX_VERSION_BYTES = 16 << 20;

    private static final byte[] EMPTY_REPLY = {};

    private final Path directory;
    private final OnlineKeySource keySource;
    private final Listener listener;
    private final StoreReplacement replacement;
    private final StoreHealth storeHealth;
    private final ManifestHistory history = new ManifestHistory();

    // The next three are null while the node has no state.
    @GuardedBy("this")
    private @Nullable VersionBuilder builder;

    private volatile @Nullable StateStore store;
    private volatile @Nullable StateHead head;
    private volatile ControlState control = ControlState.EMPTY;
    private volatile int logFormat = LogFormat.INITIAL;
    private volatile double backfillProgress;

    @GuardedBy("this")
    private CompletableFuture<Void> nextSeal = new CompletableFuture<>();

    /** The effects outside the replicated state. */
    public interface Listener {
        /** Called on the apply thread, also during a replay. The listener owns {@code snapshot}. */
        void handleSeal(SealedVersion version, StoreSnapshot snapshot);

        byte[] handlePeerRequest(byte[] request);

        /** Returns the last log index that the network's archive is known to have. */
        default long getArchivedIndex() {
            return 0;
        }

        void handleFatalError(Throwable cause);
    }

    public OriginStateMachine(Path directory, OnlineKeySource keySource, Listener listener) throws IOException {
        this.directory = directory;
        this.keySource = keySource;
        this.listener = listener;
        replacement = new StoreReplacement(directory);
        replacement.checkReplaceable();
        replacement.completeReplacement();
        storeHealth = new StoreHealth(directory, this::getStore);
        if (Files.exists(directory)) {
            openStore();
        }
    }

    /** Returns the state after the latest applied command, which may not be sealed yet. */
    public ControlState getControl() {
        return control;
    }

    /** Returns the {@link LogFormat} after the latest applied entry. */
    public int getLogFormat() {
        return logFormat;
    }

    /** Returns the share of the companies that the index backfill has passed, from 0 to 1. */
    public double getBackfillProgress() {
        return backfillProgress;
    }

    /** Completes when this node has stored a version with every entry that it applied before this call. */
    synchronized CompletableFuture<Void> getNextSeal() {
        return nextSeal;
    }

    ManifestHistory getHistory() {
        return history;
    }

    @Override
    public long getArchivedIndex() {
        return control.hasArchiver() ? listener.getArchivedIndex() : Long.MAX_VALUE;
    }

    @Override
    public boolean isDisputed() {
        return history.isDisputed();
    }

    public Optional<StateStore> getStore() {
        return Optional.ofNullable(store);
    }

    public StoreHealth getStoreHealth() {
        return storeHealth;
    }

    /** Returns the layout of the next version. */
    public Optional<TreeLayout> getLayout() {
        return getStore().map(current -> control.sharding().getLayout(current.initialLayout()));
    }

    public LogEntry.Seal createSeal(long timestampMillis) {
        StateHead current = requireNonNull(head);
        return new LogEntry.Seal(timestampMillis, current.version(), current.manifestHash());
    }

    @Override
    public synchronized byte[] apply(LogPosition position, byte[] entry) {
        try {
            return switch (LogEntry.decode(entry)) {
                case LogEntry.Batch batch -> applyTransactions(position, batch);
                case LogEntry.Control wrapper -> applyCommand(wrapper);
                case LogEntry.IdentifiedControl identified -> applyCommandOnce(identified);
                case LogEntry.FormatUpgrade upgrade -> {
                    getBuilder().upgradeLogFormat(upgrade.logFormat());
                    logFormat = getBuilder().getLogFormat();
                    yield EMPTY_REPLY;
                }
                case LogEntry.Names names -> {
                    getBuilder().getModerationTables().addNames(names.companyNames());
                    yield Longs.toByteArray(getBuilder().getHead().version() + 1);
                }
                case LogEntry.Purge _ -> Longs.toByteArray(getBuilder().requestPurge(position));
                case LogEntry.RootCheckpoint checkpoint -> {
                    RootLogTable.writeCheckpoint(getBuilder().getCommitter().getTransaction(), checkpoint.published());
                    yield EMPTY_REPLY;
                }
                case LogEntry.Seal seal -> {
                    history.compareSeal(seal);
                    sealVersion(position, seal.timestampMillis());
                    yield EMPTY_REPLY;
                }
            };
        } catch (VerificationException e) {
            throw new IllegalStateException(
                    "this release cannot apply the log entry at " + position + ": " + e.getMessage(), e);
        }
    }

    @Override
    public Optional<LogPosition> getLastApplied() {
        return Optional.ofNullable(head).map(StateHead::position);
    }

    @Override
    public synchronized LogPosition makeDurable() {
        return requireNonNull(store).syncHead();
    }

    @Override
    public void createCheckpoint(Path checkpointDirectory) throws IOException {
        Optional<String> problem = storeHealth.findProblem();
        if (problem.isPresent()) {
            throw new IOException(problem.get());
        }
        requireNonNull(store).createCheckpoint(checkpointDirectory);
    }

    @Override
    public LogPosition verifyCheckpoint(Path checkpointDirectory, Runnable progressListener) throws IOException {
        return StoreVerifier.verifyDirectory(checkpointDirectory, (_, _) -> progressListener.run())
                .head()
                .position();
    }

    @Override
    public void handleRejectedCheckpoint() {
        storeHealth.requestVerification();
    }

    @Override
    public synchronized void installCheckpoint(Path checkpointDirectory) throws IOException {
        replacement.beginReplacement(checkpointDirectory);
        close();
        replacement.completeReplacement();
        storeHealth.clearProblem();
        openStore();
    }

    @Override
    public byte[] handlePeerRequest(byte[] request) {
        return HistoryComparison.isRequest(request)
                ? HistoryComparison.createReply(history, request)
                : listener.handlePeerRequest(request);
    }

    @Override
    public void handleFatalError(Throwable cause) {
        listener.handleFatalError(cause);
    }

    @Override
    public synchronized void close() {
        if (builder != null) {
            builder.getCommitter().close();
            builder = null;
        }
        Optional<StateStore> closing = getStore();
        store = null;
        closing.ifPresent(StateStore::close);
    }

    private synchronized void openStore() throws IOException {
        StateStore opened = StateStore.open(directory);
        try {
            builder = new VersionBuilder(
                    opened, RemovalIndex.open(opened.records()), new VersionCommitter(opened, listener), keySource);
        } catch (RuntimeException e) {
            opened.close();
            throw e;
        }
        store = opened;
        control = builder.getControl();
        logFormat = builder.getLogFormat();
        recordHead(builder.getHead());
    }

    @GuardedBy("this")
    private byte[] applyTransactions(LogPosition position, LogEntry.Batch batch) throws VerificationException {
        List<Outcome> outcomes = control.findCredential(batch.tokenHash()).isPresent()
                ? getBuilder().applyTransactions(batch)
                : Collections.nCopies(batch.transactions().size(), new Outcome(Outcome.Kind.CREDENTIAL_REVOKED, 0));
        ByteWriter reply = new ByteWriter();
        outcomes.forEach(outcome -> outcome.write(reply));
        if (getBuilder().getPendingBytes() >= MAX_VERSION_BYTES) {
            // Reusing the previous timestamp can only make the version look older than it is.
            sealVersion(position, getBuilder().getHead().timestampMillis());
        }
        return reply.toByteArray();
    }

    @GuardedBy("this")
    private byte[] applyCommandOnce(LogEntry.IdentifiedControl entry) {
        CommandLedger ledger = getBuilder().getCommandLedger();
        Optional<byte[]> earlierReply = ledger.findReply(entry.id());
        if (earlierReply.isPresent()) {
            return earlierReply.get();
        }
        byte[] reply = applyCommand(entry.control());
        ledger.recordReply(entry.id(), reply);
        return reply;
    }

    @GuardedBy("this")
    private byte[] applyCommand(LogEntry.Control entry) {
        try {
            checkArgument(
                    entry.tokenHash() == null
                            || control.findCredential(entry.tokenHash()).isPresent(),
                    Authenticator.REVOKED_MESSAGE);
            getBuilder().applyCommand(entry.command());
            control = getBuilder().getControl();
            return EMPTY_REPLY;
        } catch (IllegalArgumentException e) {
            return String.valueOf(e.getMessage()).getBytes(UTF_8);
        }
    }

    @GuardedBy("this")
    private void sealVersion(LogPosition position, long timestampMillis) {
        SealedVersion version = getBuilder().sealVersion(position, timestampMillis);
        recordHead(getBuilder().getHead());
        getBuilder().getCommitter().commitVersion(version);
        nextSeal.complete(null);
        nextSeal = new CompletableFuture<>();
    }

    @GuardedBy("this")
    private void recordHead(StateHead latest) {
        head = latest;
        backfillProgress = getBuilder().getBackfillProgress();
        history.addVersion(latest.version(), latest.manifestHash());
    }

    @GuardedBy("this")
    private VersionBuilder getBuilder() {
        return requireNonNull(builder, "the state machine is closed");
    }
}
