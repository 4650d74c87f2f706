package com.finchpost.origin.admin;

import com.finchpost.consensus.Member;
import com.finchpost.origin.OriginStatus;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.InvitationRecord;
import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.control.Tokens;
import com.finchpost.origin.directory.ShardStatus;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.replica.enrolment.Invitation;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/** Calls the admin API. A refused request throws {@link IllegalArgumentException} with the node's reason. */
public final class AdminClient implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

    /** A bulk request also fails after {@link #REQUEST_TIMEOUT} without progress. */
    private static final Duration BULK_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    /** Outlasts a leader election. */
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    private static final int MAX_RESPONSE_BYTES = 64 << 20;

    private final AdminConfig config;
    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
    private final HttpTransport transport;

    /** The next request starts at this origin node, so a silent node costs one timeout and not one per request. */
    private volatile String lastRespondingUrl = "";

    record Reply(String baseUrl, Bytes body) {}

    public AdminClient(AdminConfig config) {
        this(config, ChannelCustomizer.NONE);
    }

    public AdminClient(AdminConfig config, ChannelCustomizer customizer) {
        this.config = config;
        transport = runtime.withClientCustomizer(customizer)
                .createTransport(config.caCertificate(), AddressPolicy.ALLOW_PRIVATE);
    }

    public OriginStatus fetchStatus(String baseUrl) throws IOException, InterruptedException {
        return Json.decode(
                sendRequest(HttpRequest.get(baseUrl + OriginStatus.PATH), STATUS_TIMEOUT), OriginStatus.class);
    }

    public AdminApi.Overview fetchOverview() throws IOException, InterruptedException {
        return fetchJson(
                AdminApi.OVERVIEW_PATH + "?" + AdminApi.REGIONS_PARAMETER + "=true&" + AdminApi.SLOW_START_PARAMETER
                        + "=true",
                AdminApi.Overview.class);
    }

    /** Is refused if a restore has lost {@code version}. */
    public AdminApi.Overview fetchOverview(long version) throws IOException, InterruptedException {
        return fetchJson(
                AdminApi.OVERVIEW_PATH + "?" + AdminApi.VERSION_PARAMETER + "=" + version, AdminApi.Overview.class);
    }

    public void executeCommand(OperatorCommand command) throws IOException, InterruptedException {
        postJson(AdminApi.COMMANDS_PATH, command, FAILOVER_TIMEOUT);
    }

    /** Returns the new credential's {@code admin.json}. Its token is generated here and never sent. */
    public AdminConfig createCredential(String name, Credential.Role role) throws IOException, InterruptedException {
        String token = Tokens.generateToken();
        executeCommand(new OperatorCommand.AddCredential(new Credential(name, role, Tokens.hashToken(token))));
        return new AdminConfig(AdminConfig.FORMAT, config.origins(), token, config.caCertificate());
    }

    public Invitation createInvitation(String operator, int mirrorCount, Instant expiry)
            throws IOException, InterruptedException {
        return createInvitation(operator, mirrorCount, expiry, /* admitsShields= */ false);
    }

    public Invitation createInvitation(String operator, int mirrorCount, Instant expiry, boolean admitsShields)
            throws IOException, InterruptedException {
        String secret = Tokens.generateToken();
        executeCommand(new OperatorCommand.AddInvitation(new InvitationRecord(
                operator, Tokens.hashToken(secret), mirrorCount, expiry.toEpochMilli(), admitsShields)));
        return fetchOverview().toInvitation(secret);
    }

    public void rotateKey(NextEpoch next) throws IOException, InterruptedException {
        postJson(
                AdminApi.KEYS_PATH,
                new AdminApi.KeyChange(
                        next.trustRoot().getEncoded().toUtf8(), next.onlineKey().encodePrivate()),
                FAILOVER_TIMEOUT);
    }

    /** Is refused if the group has changed from {@code expectedMembers}. Retries until the added nodes have copied the data, for at most {@code timeout}. */
    public void changeMembers(List<Member> expectedMembers, AdminApi.Membership membership, Duration timeout)
            throws IOException, InterruptedException {
        postJson(
                AdminApi.MEMBERS_PATH + "?" + AdminApi.EXPECTED_IDS_PARAMETER + "="
                        + AdminApi.formatIds(expectedMembers),
                membership,
                timeout);
    }

    /** Makes every node erase what has been removed so far, and returns the version through which they will. */
    public long requestPurge() throws IOException, InterruptedException {
        return Json.decode(postJson(OriginPurge.PATH, Map.of()).body().array(), OriginPurge.Requested.class)
                .version();
    }

    public ShardStatus fetchShardStatus() throws IOException, InterruptedException {
        return fetchJson(ShardEndpoints.STATUS_PATH, ShardStatus.class);
    }

    /** Requests a split into {@code shardCount} shards. With {@code force}, it has happened when this returns. */
    public ShardStatus requestSplit(int shardCount, boolean force) throws IOException, InterruptedException {
        return Json.decode(
                postJson(ShardEndpoints.SPLIT_PATH, new ShardEndpoints.SplitRequest(shardCount, force))
                        .body()
                        .array(),
                ShardStatus.class);
    }

    public ShardStatus cancelSplit() throws IOException, InterruptedException {
        return Json.decode(postJson(ShardEndpoints.CANCEL_PATH, Map.of()).body().array(), ShardStatus.class);
    }

    public void overrideGate(String baseUrl, ClusterSecret secret) throws IOException, InterruptedException {
        sendRequest(
                HttpRequest.post(baseUrl + AdminApi.GATE_OVERRIDE_PATH, new byte[0])
                        .withHeader(AdminApi.SECRET_PROOF_HEADER, secret.createProof(Tokens.hashToken(config.token()))),
                REQUEST_TIMEOUT);
    }

    /** Downloads and verifies a checkpoint, and makes it the new {@code directory}. */
    public void downloadBackup(Path directory, BackupDownload.Listener listener)
            throws IOException, InterruptedException {
        new BackupDownload(this, listener).downloadBackup(config.origins(), directory);
    }

    @Override
    public void close() {
        transport.close();
        runtime.close();
    }

    /** Makes the first of {@code urls} that can do so create a checkpoint. */
    Reply createBackup(List<String> urls) throws IOException, InterruptedException {
        return sendWithFailover(
                urls, url -> HttpRequest.post(url + AdminApi.BACKUPS_PATH, new byte[0]), FAILOVER_TIMEOUT);
    }

    <T> T fetchJson(String target, Class<T> type) throws IOException, InterruptedException {
        return sendQuery(url -> HttpRequest.get(url + target), type);
    }

    /** Posts {@code body} to a route that changes nothing. */
    <T> T queryJson(String path, Object body, Class<T> type) throws IOException, InterruptedException {
        return sendQuery(url -> HttpRequest.post(url + path, Json.encode(body)), type);
    }

    /** A query can be abandoned and repeated, so the first round passes over a silent node sooner. */
    private <T> T sendQuery(Function<String, HttpRequest> requestFactory, Class<T> type)
            throws IOException, InterruptedException {
        Reply reply;
        try {
            reply = sendWithFailover(config.origins(), requestFactory, Duration.ZERO, STATUS_TIMEOUT);
        } catch (IOException _) {
            reply = sendWithFailover(config.origins(), requestFactory, FAILOVER_TIMEOUT);
        }
        return Json.decode(reply.body().array(), type);
    }

    Reply postJson(String path, Object body) throws IOException, InterruptedException {
        return postJson(path, body, FAILOVER_TIMEOUT);
    }

    /** Sends {@code request} once, and ignores the outcome. */
    void notifyNode(HttpRequest request) {
        try {
            sendRequest(request, STATUS_TIMEOUT);
        } catch (IOException | IllegalArgumentException _) {
            // The node cleans up after a timeout.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    Bytes fetchFromNode(String url) throws IOException, InterruptedException {
        return fetchFromNode(url, FAILOVER_TIMEOUT);
    }

    /** Fetches a large response from the one node of {@code url}. Retries until {@code retryTimeout} after the first failure. */
    Bytes fetchFromNode(String url, Duration retryTimeout) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.get(url).asBulk(REQUEST_TIMEOUT);
        try {
            return Bytes.wrap(sendRequest(request, BULK_TIMEOUT));
        } catch (IOException _) {
            return sendWithFailover(List.of(url), _ -> request, retryTimeout, BULK_TIMEOUT)
                    .body();
        }
    }

    private Reply postJson(String path, Object body, Duration timeout) throws IOException, InterruptedException {
        String idempotencyKey = UUID.randomUUID().toString();
        return sendWithFailover(
                config.origins(),
                url -> HttpRequest.post(url + path, Json.encode(body)).withHeader(CommandIds.HEADER, idempotencyKey),
                timeout);
    }

    private Reply sendWithFailover(List<String> urls, Function<String, HttpRequest> requestFactory, Duration timeout)
            throws IOException, InterruptedException {
        return sendWithFailover(urls, requestFactory, timeout, REQUEST_TIMEOUT);
    }

    private Reply sendWithFailover(
            List<String> urls, Function<String, HttpRequest> requestFactory, Duration timeout, Duration requestTimeout)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        List<String> orderedUrls = new ArrayList<>(urls);
        Collections.rotate(orderedUrls, -Math.max(0, urls.indexOf(lastRespondingUrl)));
        while (true) {
            List<String> failures = new ArrayList<>();
            for (String url : orderedUrls) {
                try {
                    Reply reply = new Reply(url, Bytes.wrap(sendRequest(requestFactory.apply(url), requestTimeout)));
                    if (config.origins().contains(url)) {
                        lastRespondingUrl = url;
                    }
                    return reply;
                } catch (IOException e) {
                    failures.add(url + ": " + e.getMessage());
                }
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("no origin node completed the request\n" + String.join("\n", failures));
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private byte[] sendRequest(HttpRequest request, Duration timeout) throws IOException, InterruptedException {
        HttpResponse response = transport.fetchResponse(request.withHeader("authorization", "Bearer " + config.token())
                .withTimeout(timeout)
                .withMaxResponseBytes(MAX_RESPONSE_BYTES));
        if (response.status() < 300) {
            return response.body();
        }
        String message = response.getBodyText().strip() + " (status " + response.status() + ")";
        if (response.status() == 429 || response.status() >= 500) {
            throw new IOException(message);
        }
        throw new IllegalArgumentException(message);
    }
}
