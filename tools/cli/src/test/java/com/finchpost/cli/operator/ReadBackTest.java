package com.finchpost.cli.operator;

import static com.finchpost.cli.operator.OriginFixture.assertFails;
import static com.finchpost.cli.operator.OriginFixture.formatEdit;
import static com.finchpost.cli.operator.OriginFixture.formatRecord;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.cli.CommandResult;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.origin.moderation.AuditEntry;
import com.finchpost.origin.moderation.AuditTrail;
import com.finchpost.origin.moderation.RemovedKeys;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.write.Operation;
import com.finchpost.store.CompanyNames;
import com.finchpost.store.StoreSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Export, the difference from a dump, the audit trail and the read-only role, through their commands. */
@Tag("integration")
class ReadBackTest {
    @TempDir
    Path directory;

    private OriginFixture origin;

    @BeforeEach
    void createFixture() throws IOException {
        origin = new OriginFixture(directory);
    }

    @AfterEach
    void stopOrigin() throws IOException {
        origin.close();
    }

    @Test
    void exportOfSeveralPagesEqualsTheImportWhileWritesContinue() throws Exception {
        List<String> records = generateRecords(new Random(1), 4000);
        origin.startNetwork(String.join("", records));

        try (RecordClient client = new RecordClient(JsonFiles.readFile(origin.getConfigFile(), AdminConfig.class))) {
            Iterator<RecordApi.ExportedRecord> export = client.openExport().records();
            List<String> exported = new ArrayList<>(List.of(Json.encodeLine(export.next()) + "\n"));
            origin.runSuccessfully(
                    "write",
                    "--yes",
                    "--allow-missing",
                    origin.writeFile(formatEdit(IntStream.range(0, 300)
                                    .mapToObj(index -> Operation.ofDelete(
                                            "shop" + index + ".test", "review/%04d".formatted(index)))
                                    .toArray(Operation[]::new))
                            + formatEdit(Operation.ofDeleteCompany("shop1.test"))));
            export.forEachRemaining(record -> exported.add(Json.encodeLine(record) + "\n"));

            assertThat(exported.stream().sorted())
                    .containsExactlyElementsOf(records.stream().sorted().toList());
        }
        assertThat(origin.runSuccessfully("export")).contains("shop2.test").doesNotContain("shop1.test");
    }

    @Test
    void writingTheDifferenceMakesTheExportEqualTheDump() throws Exception {
        Random random = new Random(2);
        List<String> stored = generateRecords(random, 3000);
        origin.startNetwork(String.join("", stored) + formatRecord("gone.test", "odd key", "a"), "--allow-any-key");
        // Lines that are kept, dropped, added, and replaced by a later line.
        List<String> dump = new ArrayList<>(stored.subList(0, 1500));
        dump.addAll(generateRecords(random, 6000));
        Path dumpFile = origin.writeFile(String.join("", dump));
        Map<String, String> expected = new HashMap<>();
        dump.forEach(line -> expected.put(line.substring(0, line.indexOf("\"value\"")), line.strip()));

        origin.runSuccessfully("write", "--yes", origin.writeFile(origin.runSuccessfully("diff", dumpFile)));

        assertThat(origin.runSuccessfully("export").lines().sorted())
                .containsExactlyElementsOf(expected.values().stream().sorted().toList());
        assertThat(origin.runSuccessfully("diff", dumpFile)).isEmpty();
    }

    @Test
    void differenceUndoesNeitherATakedownNorALaterEdit() throws Exception {
        String records = formatRecord("shop.test", "review/1", "defamatory") + formatRecord("fake.test", "score", "5");
        origin.startNetwork(records + formatRecord("shop.test", "score", "1"));
        origin.runSuccessfully("review", "takedown", "shop.test", 1);
        origin.runSuccessfully("review", "takedown-company", "fake.test");
        Path dump = origin.writeFile(records + formatRecord("shop.test", "score", "2"));

        CommandResult difference = origin.runCommand("diff", dump);
        origin.runSuccessfully("write", origin.writeFile(formatEdit(Operation.ofPut("shop.test", "score", "3"))));

        assertFails(difference, "'review/1' of shop.test was taken down", "'score' of fake.test was taken down");
        assertThat(difference.output()).doesNotContain("defamatory", "fake.test");
        assertFails(origin.runCommand("write", origin.writeFile(difference.output())), "expected value");
        assertThat(origin.runSuccessfully("diff", dump, "--allow-reused-id")).contains("defamatory", "fake.test");
        assertFails(origin.runCommand("diff", origin.writeFile("\n")), "holds no records");
        assertFails(origin.runCommand("review", "add", "shop.test", "--id=1", "--value=Other."), "was taken down");
        origin.runSuccessfully("review", "add", "shop.test", "--id=1", "--value=Other.", "--allow-reused-id");
    }

    @Test
    void companyIsExportedByHashUntilADumpOrAWriteNamesIt() throws Exception {
        String named = formatRecord("a.test", "score", "1") + formatRecord("b.test", "score", "2");
        String hashed = named.replace("company", "company_hash")
                .replace("a.test", CompanyId.parse("a.test").formatHash())
                .replace("b.test", CompanyId.parse("b.test").formatHash());
        origin.startNetwork(hashed);
        origin.runSuccessfully("write", origin.writeFile("""
                {"preconditions": [{"company_hash": "%s", "key": "score", "value": "1"}], \
                "operations": [{"op": "put", "company_hash": "%1$s", "key": "score", "value": "1"}]}
                """.formatted(
                        CompanyId.parse("a.test").formatHash())));
        assertThat(origin.runSuccessfully("export").lines())
                .containsExactlyInAnyOrderElementsOf(hashed.lines().toList());

        origin.runSuccessfully("write", origin.writeFile(formatEdit(Operation.ofPut("WWW.a.test", "score", "1"))));
        assertThat(origin.runSuccessfully("export")).contains("\"a.test\"").containsOnlyOnce("company_hash");
        assertThat(origin.runSuccessfully("audit", "a.test").lines()).hasSize(4);

        assertThat(origin.runSuccessfully("diff", origin.writeFile(named))).isEmpty();
        assertThat(origin.runSuccessfully("export").lines())
                .containsExactlyInAnyOrderElementsOf(named.lines().toList());
    }

    @Test
    void auditTrailHasWhoWhatWhenAndWhyButNoTextAndIsInBackups() throws Exception {
        origin.startNetwork(formatRecord("shop.test", "review/1", "defamatory"));
        Path credential = directory.resolve("alex.json");
        origin.runSuccessfully("admin", "add-credential", "alex", "--output", credential);
        Instant start = Instant.now().minusSeconds(5);
        Object[] takedown = {"review", "takedown", "shop.test", 1, "--reason=case 7\u001b[2J", "--config", credential};
        String confirmation = CommandResult.runSuccessfully(takedown);
        assertFails(CommandResult.runCommand(takedown), "has no");
        origin.runSuccessfully(
                "write", origin.writeFile(formatEdit(Operation.ofPut("other.test", "review/2", "praise"))));

        String trail = origin.runSuccessfully("audit", "--json");

        List<AuditEntry> entries = trail.lines()
                .map(line -> Json.decode(line.getBytes(UTF_8), AuditEntry.class))
                .toList();
        assertThat(trail).doesNotContain("defamatory", "praise");
        assertThat(entries).map(AuditEntry::credential).containsExactly("alex", "operator");
        assertThat(entries.getFirst().operations()).containsExactly(Operation.ofDelete("shop.test", "review/1"));
        assertThat(Instant.parse(entries.getFirst().time())).isBetween(start, Instant.now());
        assertThat(confirmation).contains("version " + entries.getFirst().version());
        assertThat(origin.runSuccessfully("audit", "https://www.shop.test/"))
                .contains("alex  case 7\\u001b[2J", "delete shop.test review/1")
                .doesNotContain("other.test");
        assertThat(origin.runSuccessfully("audit", "--since=2999-01-01")).isEmpty();

        origin.runSuccessfully("backup", "--output", directory.resolve("backup"));
        try (StateStore backup = StateStore.open(directory.resolve("backup"));
                StoreSnapshot snapshot = backup.records().openSnapshot()) {
            var firstPosition = new AuditTrail.Position(
                    Instant.parse(entries.getFirst().time()).toEpochMilli(), 0);
            assertThat(AuditTrail.readPage(snapshot, firstPosition, null).entries())
                    .isEqualTo(entries);
            assertThat(CompanyNames.findCompany(snapshot, CompanyHost.hashCompany("other.test"))
                            .name())
                    .isEqualTo("other.test");
            assertThat(RemovedKeys.wasRemoved(snapshot, RecordKey.of("shop.test", "review/1")))
                    .isTrue();
        }
    }

    @Test
    void viewerReadsTheOverviewAndNothingElse() throws Exception {
        origin.startNetwork(formatRecord("shop.test", "review/1", "stays"));
        Path credential = directory.resolve("viewer.json");
        origin.runSuccessfully("admin", "add-credential", "dashboard", "--role=viewer", "--output", credential);
        String config = "--config=" + credential;

        CommandResult.runSuccessfully("admin", "mirrors", config);
        CommandResult.runSuccessfully("origin", "status", config);
        assertThat(CommandResult.runSuccessfully("admin", "credentials", config))
                .doesNotContain("operator");
        for (String command :
                List.of("review takedown shop.test 1", "review takedown-company shop.test", "export", "audit")) {
            assertFails(
                    CommandResult.runCommand((Object[]) (command + " " + config).split(" ", -1)),
                    "lacks the moderator role");
        }
        assertFails(
                CommandResult.runCommand("admin", "revoke-credential", "operator", config), "lacks the operator role");
        assertThat(origin.runSuccessfully("export")).contains("stays");
    }

    /** Returns distinct keys. Half belong to one company, and the values span several export pages. */
    private static List<String> generateRecords(Random random, int recordCount) {
        return IntStream.range(0, recordCount)
                .mapToObj(index -> formatRecord(
                        "shop" + (random.nextBoolean() ? 0 : index % 300) + ".test",
                        "review/%04d".formatted(index),
                        "é\"\n😀".repeat(random.nextInt(random.nextBoolean() ? 10 : 1000))))
                .toList();
    }
}
