package com.finchpost.origin.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.origin.control.Authenticator;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.store.StoreSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** What request handlers and background tasks use: this node's copy of the state, and the log that changes it. */
public record ReplicatedState(OriginStateMachine machine, ReplicatedLog log, SharedBarrier sharedBarrier) {
    /** Outlasts the longest version interval. */
    private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(12);

    public ReplicatedState(OriginStateMachine machine, ReplicatedLog log) {
        this(machine, log, new SharedBarrier(log));
    }

    /** Throws status 503 while the state may be older than what this node once served, or may have diverged. */
    public ControlState requireControl() {
        if (!log.isCaughtUp()) {
            throw new HttpException(503, "this origin node is catching up");
        }
        if (machine.isDisputed()) {
            throw new HttpException(503, "this origin node's history is disputed");
        }
        return machine.getControl();
    }

    /** Blocks until the state has everything that any node has acknowledged, or throws status 503. */
    public void awaitCurrentState() throws InterruptedException {
        try {
            log.awaitCommittedEntries();
        } catch (IOException e) {
            throw new HttpException(503, "this origin node may be behind: " + e.getMessage());
        }
    }

    /**
     * Blocks until a sealed version has every committed entry, or throws status 503. Archives, backups and mirrors receive
     * only sealed versions, so a restore can neither recover an unsealed entry nor notice its loss.
     */
    public void awaitSeal() throws InterruptedException {
        awaitCurrentState();
        try {
            machine.getNextSeal().get(SEAL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException _) {
            throw new HttpException(
                    503, "this origin node has sealed no version for " + SEAL_TIMEOUT.toSeconds() + " s");
        }
    }

    /** Like {@link #awaitCurrentState}, for unauthenticated requests, which share a bounded number of log entries. */
    public void awaitSharedBarrier() {
        requireQuorum();
        if (!sharedBarrier.requestBarrier().join()) {
            throw new HttpException(503, "this origin node may be behind");
        }
    }

    /** Completes with whether this node has applied a barrier that was proposed after this call. */
    public CompletableFuture<Boolean> requestSharedBarrier() {
        return sharedBarrier.requestBarrier();
    }

    /** Returns a snapshot, which the caller closes, of the latest sealed version. Call {@link #authenticateAfterBarrier} first. */
    public StoreSnapshot openCurrentSnapshot() {
        return requireStore().records().openSnapshot();
    }

    /** Throws status 409 while the log must stay readable for a member of an older release. */
    public void requireLogFormat(int format) {
        if (machine.getLogFormat() < format) {
            throw new HttpException(409, "this needs every origin node to be running, and upgraded to this release");
        }
    }

    /** Returns the layout that the next version has under {@code control}. */
    public TreeLayout requireLayout(ControlState control) {
        return control.sharding().getLayout(requireStore().initialLayout());
    }

    public StateStore requireStore() {
        return machine.getStore()
                .orElseThrow(() -> new HttpException(503, "this origin node is fetching a checkpoint"));
    }

    /**
     * Waits until the state has every acknowledged write and revocation, and checks the request's credential. The wait
     * appends a log entry, so an earlier check keeps anonymous requests from causing one each.
     */
    public Credential authenticateAfterBarrier(Request request, Credential.Role required) throws InterruptedException {
        if (hasUnknownToken(request)) {
            awaitSharedBarrier();
        }
        authenticate(request, required);
        awaitCurrentState();
        return authenticate(request, required);
    }

    /**
     * Checks the credential without blocking, and returns null if it is valid. For an unknown token, returns status 401
     * once a barrier has confirmed that, and otherwise status 503, because this node may have lacked a new credential.
     */
    public @Nullable CompletableFuture<Response> findRefusal(Request request, Credential.Role required) {
        if (hasUnknownToken(request)) {
            return sharedBarrier.requestBarrier().thenApply(isCurrent -> {
                throw isCurrent && hasUnknownToken(request)
                        ? new HttpException(401, Authenticator.REVOKED_MESSAGE)
                        : new HttpException(503, "this origin node was behind; repeat the request");
            });
        }
        authenticate(request, required);
        return null;
    }

    private boolean hasUnknownToken(Request request) {
        requireQuorum();
        return requireControl()
                .findCredential(Authenticator.requireTokenHash(request))
                .isEmpty();
    }

    /** Can miss a recent revocation, so it suffices only if the request's log entry names the credential. */
    public Credential authenticate(Request request, Credential.Role required) {
        requireQuorum();
        return Authenticator.requireRole(request, requireControl(), required);
    }

    /** Throws status 503 if an entry would probably stay uncommitted, so that the caller gets a definite answer. */
    public void requireQuorum() {
        if (!log.hasQuorum()) {
            throw new HttpException(503, "this origin node is not in contact with a majority");
        }
    }

    /**
     * Blocks until {@code command} is committed, but not sealed, which suffices if no request is answered with its result.
     * Throws status 409 if it is refused, and 503 if it may be retried.
     */
    public void commitCommand(ControlCommand command) throws InterruptedException {
        checkAccepted(commitEntry(new LogEntry.Control(null, command)));
    }

    /** Commits a requested {@code command} unless the {@code requester}'s credential is revoked first, and awaits its seal. */
    public void commitCommand(ControlCommand command, @Nullable Credential requester) throws InterruptedException {
        commitCommand(command, requester, null);
    }

    /** Also applies {@code command} at most once for a non-null {@code id}. */
    public void commitCommand(ControlCommand command, @Nullable Credential requester, @Nullable Hash id)
            throws InterruptedException {
        var entry = new LogEntry.Control(requester == null ? null : requester.tokenHash(), command);
        byte[] refusal = commitEntry(id == null ? entry : new LogEntry.IdentifiedControl(id, entry));
        // A refusal waits too: "does not exist" can be the result of an unsealed revocation.
        awaitSeal();
        checkAccepted(refusal);
    }

    private static void checkAccepted(byte[] refusal) {
        if (refusal.length > 0) {
            throw new HttpException(409, new String(refusal, UTF_8));
        }
    }

    /** Blocks until {@code entry} is committed and returns the reply, or throws status 503. */
    public byte[] commitEntry(LogEntry entry) throws InterruptedException {
        requireQuorum();
        if (machine.getLogFormat() < LogFormat.MIN_WRITABLE && !(entry instanceof LogEntry.FormatUpgrade)) {
            throw new HttpException(
                    503,
                    "the log format is %d, and changes need %d, which starts once every origin node is running"
                            .formatted(machine.getLogFormat(), LogFormat.MIN_WRITABLE));
        }
        try {
            return log.append(entry.encode()).get();
        } catch (ExecutionException e) {
            throw new HttpException(503, requireNonNull(e.getCause()).getMessage());
        }
    }
}
