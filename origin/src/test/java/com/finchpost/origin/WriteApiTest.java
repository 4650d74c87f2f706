package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.COMPANY;
import static com.finchpost.protocol.write.WriteResult.Outcome.ACKNOWLEDGED;
import static com.finchpost.protocol.write.WriteResult.Outcome.REFUSED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.protocol.write.WriteResponse;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.transport.HttpResponse;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class WriteApiTest {
    private static OriginCluster cluster;
    private static String follower;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = OriginCluster.start(directory, 3);
        follower = cluster.findNode(false);
        assertThat(cluster.readCompany(follower, 0)).isEqualTo(Map.of("score", "4.5", "review/1", "imported"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void deleteCompany() {
        cluster.writeOperation(follower, Operation.ofDeleteCompany(COMPANY));
    }

    @Test
    void writeThroughAnyNodeIsSignedWhenAcknowledgedAndReadableOnAll() throws Exception {
        for (String writer : cluster.nodes.keySet()) {
            long version = cluster.writeOperation(writer, Operation.ofPut("WWW.Shop.Example", "score", writer));
            assertThat(cluster.nodes.get(writer).getStatus().signedVersion()).isGreaterThanOrEqualTo(version);
            for (String reader : cluster.nodes.keySet()) {
                assertThat(cluster.readCompany(reader, version)).isEqualTo(Map.of("score", writer));
            }
        }
    }

    @Test
    void putUndoesATakedownOnlyIfTheHeaderOptsOut() throws Exception {
        cluster.writeOperation(follower, Operation.ofPut(COMPANY, "review/kept", "text"));
        cluster.writeOperation(follower, Operation.ofDelete(COMPANY, "review/removed"));
        Transaction latePut = Transaction.of(
                Operation.ofDelete(COMPANY, "review/kept"), Operation.ofPut(COMPANY, "review/removed", "again"));

        HttpResponse response = cluster.sendPost(
                follower,
                WriteRequest.PATH,
                cluster.adminConfig.token(),
                Json.encode(new WriteRequest(List.of(latePut.withId("late")))));

        WriteResult refusal =
                Json.decode(response.body(), WriteResponse.class).results().getFirst();
        assertThat(refusal.outcome()).isEqualTo(REFUSED);
        assertThat(refusal.reason())
                .contains("operations[1] would undo a takedown", "including its deletes", "its id stays refused");
        assertThat(cluster.writeTransactions(follower, latePut.withId("late"))).containsExactly(refusal);
        long version = cluster.writeOperation(follower, Operation.ofPut(COMPANY, "score", "4"));
        assertThat(cluster.readCompany(follower, version)).containsOnlyKeys("score", "review/kept");

        version = cluster.writeOperation(follower, latePut.operations().getLast());
        assertThat(cluster.readCompany(follower, version)).containsEntry("review/removed", "again");
    }

    @Test
    void repeatedGuardHeadersAllApply() throws Exception {
        cluster.writeOperation(follower, Operation.ofDelete(COMPANY, "review/late"));
        Transaction misspelled = Transaction.of(
                Operation.ofDelete("misspelled.example", "score"), Operation.ofDeleteCompany("misspelled.example"));
        byte[] body = Json.encode(new WriteRequest(
                List.of(createPut("two-headers", "review/late", "text"), misspelled.withId("after-delete"))));

        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create(cluster.nodes.get(follower).getUrl() + WriteRequest.PATH))
                    .version(HttpClient.Version.HTTP_1_1)
                    .header("authorization", "Bearer " + cluster.adminConfig.token())
                    .header(Guard.HEADER, "empty_companies")
                    .header(Guard.HEADER, "takedowns")
                    .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                    .build();

            assertThat(client.send(request, BodyHandlers.ofString()).body())
                    .contains(
                            "operations[0] would undo a takedown",
                            "operations[1] deletes a company that has no records");
        }
    }

    @Test
    void conditionOfACompanyDeletionCoversAllItsRecords() {
        long version = cluster.writeOperation(follower, Operation.ofPut(COMPANY, "score", "4"));
        long laterVersion = cluster.writeOperation(follower, Operation.ofPut(COMPANY, "review/later", "text"));
        List<Operation> deletion = List.of(Operation.ofDeleteCompany(COMPANY));

        assertThat(cluster.writeTransactions(
                        follower,
                        new Transaction("outdated-deletion", null, deletion, null, version),
                        new Transaction("future-deletion", null, deletion, null, laterVersion + 1_000_000),
                        new Transaction("current-deletion", null, deletion, null, laterVersion)))
                .map(WriteResult::outcome)
                .containsExactly(REFUSED, REFUSED, ACKNOWLEDGED);
    }

    @Test
    void emptyVersionIsNotAnAbsentCondition() {
        for (String version : List.of("", " ", "null")) {
            String body = """
                    {"transactions": [{"id": "empty-version", "if_unchanged_since": "%s",
                      "operations": [{"op": "delete_company", "company": "shop.example"}]}]}""".formatted(version);

            HttpResponse response =
                    cluster.sendPost(follower, WriteRequest.PATH, cluster.adminConfig.token(), body.getBytes(UTF_8));

            assertThat(response.status()).as(version).isEqualTo(400);
            assertThat(response.getBodyText()).contains("if_unchanged_since");
        }
    }

    @Test
    void companyDeletionsAreDividedAmongVersionsButNeverWithinATransaction() {
        List<String> companies = IntStream.range(0, 130)
                .mapToObj(index -> "medium-" + index + ".example")
                .toList();
        for (List<String> chunk : Lists.partition(companies, 65)) {
            cluster.writeTransactions(
                    follower,
                    chunk.stream()
                            .map(company -> new Transaction(
                                    "put-" + company,
                                    null,
                                    IntStream.range(0, 1000)
                                            .mapToObj(id -> Operation.ofPut(company, "review/" + id, "a"))
                                            .toList()))
                            .toArray(Transaction[]::new));
        }
        List<Operation> deletions = Lists.transform(companies, Operation::ofDeleteCompany);

        assertThat(cluster.writeTransactions(follower, new Transaction("all", null, deletions))
                        .getFirst()
                        .reason())
                .contains("too many records");
        List<Long> versions = Lists.transform(
                cluster.writeTransactions(
                        follower,
                        deletions.stream()
                                .map(deletion -> Transaction.of(deletion).withId("delete-" + deletion.company()))
                                .toArray(Transaction[]::new)),
                WriteResult::version);

        assertThat(versions).hasSize(130).doesNotContainNull().isSorted();
        assertThat(Set.copyOf(versions)).hasSizeGreaterThanOrEqualTo(5);
    }

    @Test
    void retriedIdReturnsTheFirstOutcomeWithoutApplyingAgain() throws Exception {
        Transaction put = createPut("retried", "review/2", "removed later");
        List<WriteResult> first = cluster.writeTransactions(follower, put);
        cluster.writeOperation(follower, Operation.ofDelete(COMPANY, "review/2"));

        assertThat(cluster.writeTransactions(cluster.findNode(true), put)).isEqualTo(first);
        assertThat(cluster.writeTransactions(follower, createPut("retried", "review/2", "other"))
                        .getFirst()
                        .reason())
                .contains("already used");
        assertThat(readLatest()).isEmpty();
    }

    @Test
    void preconditionsSeeEarlierTransactionsAndARefusalIsFinal() throws Exception {
        Transaction needsSecond = createConditional("needs-second", new Precondition(COMPANY, "score", null, "second"));
        List<WriteResult> results = cluster.writeTransactions(
                follower,
                createConditional("needs-absent", new Precondition(COMPANY, "score", false, null)),
                createPut("first", "score", "first"),
                createConditional("needs-first", new Precondition(COMPANY, "score", null, "first")),
                needsSecond,
                createPut("second", "score", "second"),
                needsSecond);

        assertThat(results)
                .extracting(WriteResult::outcome)
                .containsExactly(ACKNOWLEDGED, ACKNOWLEDGED, ACKNOWLEDGED, REFUSED, ACKNOWLEDGED, REFUSED);
        assertThat(readLatest()).containsOnlyKeys("score", "review/needs-absent", "review/needs-first");
    }

    @Test
    void transactionOverALimitIsRefusedWholeAndByName() throws Exception {
        Transaction oversized = Transaction.of(
                        Operation.ofPut(COMPANY, "score", "1"),
                        Operation.ofPut(COMPANY, "review/3", "x".repeat(Limits.MAX_VALUE_BYTES + 1)))
                .withId("oversized");
        List<WriteResult> results =
                cluster.writeTransactions(follower, oversized, createPut("after-oversized", "review/4", "kept"));

        assertThat(results.getFirst().reason()).isEqualTo("operations[1]: value has 131073 bytes; the limit is 131072");
        assertThat(readLatest()).containsOnlyKeys("review/4");
    }

    @Test
    void requestOfSeveralMaximalTransactionsAppliesInOrder() throws Exception {
        String value = "x".repeat(Limits.MAX_VALUE_BYTES);
        Transaction[] transactions = IntStream.range(0, 3)
                .mapToObj(index -> new Transaction(
                        "large-" + index,
                        null,
                        Stream.concat(
                                        IntStream.range(0, 63)
                                                .mapToObj(key ->
                                                        Operation.ofPut("large.example", "review/" + key, value)),
                                        Stream.of(Operation.ofPut(COMPANY, "score", "" + index)))
                                .toList()))
                .toArray(Transaction[]::new);

        assertThat(cluster.writeTransactions(follower, transactions))
                .extracting(WriteResult::version)
                .doesNotContainNull()
                .isSorted();
        assertThat(readLatest()).isEqualTo(Map.of("score", "2"));
    }

    @Test
    void malformedRequestNamesTheCause() {
        String token = cluster.adminConfig.token();
        HttpResponse misspelled = cluster.sendPost(
                follower, WriteRequest.PATH, token, "{\"transactions\": [], \"transactoins\": 1}".getBytes(UTF_8));
        HttpResponse withoutId = cluster.sendWrite(follower, token, Transaction.of(Operation.ofDeleteCompany(COMPANY)));

        assertThat(List.of(misspelled.status(), withoutId.status())).containsOnly(400);
        assertThat(misspelled.getBodyText()).contains("transactoins");
        assertThat(withoutId.getBodyText()).contains("transactions[0].id");
    }

    @Test
    void moderatorWritesUntilRevokedAndCannotAdminister() throws Exception {
        AdminConfig moderator = cluster.admin.createCredential("moderator-1", Credential.Role.MODERATOR);
        readLatest();
        assertThat(cluster.sendWrite(follower, moderator.token(), createPut("moderated", "score", "allowed"))
                        .status())
                .isEqualTo(200);
        try (AdminClient client = new AdminClient(moderator)) {
            assertThatThrownBy(() -> client.createCredential("other", Credential.Role.OPERATOR))
                    .hasMessageContaining("lacks the operator role");
            assertThat(client.fetchOverview().credentials()).isEmpty();
        }

        cluster.admin.executeCommand(new OperatorCommand.RevokeCredential("moderator-1"));
        assertThat(cluster.sendWrite(follower, moderator.token(), createPut("revoked", "score", "denied"))
                        .getBodyText())
                .contains("revoked");
        assertThat(cluster.sendWrite(follower, "wrong", createPut("wrong-token", "score", "denied"))
                        .status())
                .isEqualTo(401);
        assertThat(readLatest()).isEqualTo(Map.of("score", "allowed"));
        assertThatThrownBy(() -> cluster.admin.executeCommand(new OperatorCommand.RevokeCredential("operator")))
                .hasMessageContaining("only operator credential");
    }

    /** Reads at a version that includes everything committed so far. */
    private static Map<String, String> readLatest() throws Exception {
        return cluster.readCompany(
                follower, cluster.writeOperation(follower, Operation.ofDeleteCompany("absent.example")));
    }

    private static Transaction createPut(String id, String key, String value) {
        return Transaction.of(Operation.ofPut(COMPANY, key, value)).withId(id);
    }

    private static Transaction createConditional(String id, Precondition precondition) {
        return new Transaction(id, List.of(precondition), List.of(Operation.ofPut(COMPANY, "review/" + id, "applied")));
    }
}
