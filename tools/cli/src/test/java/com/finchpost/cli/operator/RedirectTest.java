package com.finchpost.cli.operator;

import static com.finchpost.cli.operator.OriginFixture.assertFails;
import static com.finchpost.cli.operator.OriginFixture.formatEdit;
import static com.finchpost.cli.operator.OriginFixture.formatRecord;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.cli.CommandResult;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.write.Operation;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Aliases and sellers through the commands. Each test has its own companies. */
@Tag("integration")
@Execution(ExecutionMode.SAME_THREAD)
class RedirectTest {
    @TempDir
    static Path directory;

    private static OriginFixture origin;

    /** Checks that the network {@code restored} knows second.test as an alias of indexed.test. */
    static void checkRestoredAlias(Path directory) throws IOException {
        Files.writeString(directory.resolve("chain.jsonl"), formatAlias("third.test", "second.test"));
        assertThat(CommandResult.runInDirectory(directory, "write @chain.jsonl --config @restored/admin.json")
                        .output())
                .contains("refused", "the target of an alias");
    }

    static String formatAlias(String alias, String target) {
        return formatEdit(Operation.ofPut(alias, "redirect", "alias " + target));
    }

    @BeforeAll
    static void startNetwork() throws Exception {
        origin = new OriginFixture(directory)
                .startNetwork(formatRecord("imported.test", "score", "3")
                        + formatRecord("import-alias.test", "redirect", "alias import-alias.test")
                        + formatRecord("import-alias.test", "redirect", "alias imported.test")
                        + formatRecord("merged.test~imported", "score", "2")
                        + formatRecord("market.test", "score", "4.4")
                        + formatRecord("www.market.test~Scam", "score", "1"));
    }

    @AfterAll
    static void stopNetwork() throws IOException {
        origin.close();
    }

    @Test
    void lookupFollowsAnAliasUntilItIsRemoved() throws IOException {
        origin.runSuccessfully("write", origin.writeFile(FilterTest.formatPuts("shop.test")));
        origin.runSuccessfully("alias", "add", "https://WWW.Second.test/", "shop.test");

        JsonNode page = origin.lookupCompany("second.test/cart");
        assertThat(page.get("company").asString()).isEqualTo("shop.test");
        assertThat(page.get("requested").asString()).isEqualTo("second.test");
        assertThat(lookupIds("second.test", "--rating=1", "--after=review/110")).containsExactly("115", "120", "125");
        assertThat(lookupIds("second.test", "--reviews=127")).hasSize(30);
        assertThat(lookupIds("second.test", "--reviews=63", "--language=de")).hasSize(15);
        assertThat(origin.runSuccessfully("alias", "list", "shop.test")).isEqualTo("second.test shop.test\n");
        assertFails(origin.runCommand("alias", "add", "third.test", "second.test"), "is itself an alias of shop.test");
        assertFails(origin.runCommand("alias", "add", "shop.test", "market.test"), "such as second.test");
        assertFails(origin.runCommand("alias", "add", "market.test~scam", "shop.test"), "which the alias would hide");
        assertFails(
                origin.runCommand("review", "add", "second.test", "--value", "lost"), "belong to the alias's target");
        assertFails(origin.runCommand("marketplace", "set", "second.test", "/{seller}"), "is an alias");

        origin.runSuccessfully("alias", "remove", "second.test");
        assertThat(origin.lookupCompany("second.test").get("reviews")).isEmpty();
        origin.runSuccessfully("alias", "add", "second.test", "shop.test");
    }

    @Test
    void sellerPageNeverHasTheMarketplacesScore() throws IOException {
        origin.runSuccessfully(
                "marketplace",
                "set",
                "market.test",
                "/stores/{seller}",
                "https://market.test/sp?id={seller}",
                "www.market.test/l\u00e4den/{seller}");
        origin.runSuccessfully("review", "add", "market.test~M\u00fcller", "--value", "good", "--score", "5");

        assertThat(origin.runSuccessfully("marketplace", "show", "market.test"))
                .isEqualTo("/stores/{seller}\n/sp?id={seller}\n/l%C3%A4den/{seller}\n");
        assertThat(Stream.of("/help", "/L\u00e4den/SCAM/items", "/sp?id=M%C3%BCller", "/stores/new")
                        .map(path -> lookupScore("https://www.market.test" + path)))
                .containsExactly("\"4.4\"", "\"1\"", "\"5\"", "null");
        assertThat(origin.runSuccessfully("audit", "market.test~m\u00fcller")).contains("m%c3%bcller");
        assertFails(origin.runCommand("marketplace", "set", "market.test", "/stores/(.*)"), "{seller} exactly once");
        assertFails(
                origin.runCommand("marketplace", "set", "market.test", "/a/{seller}", "/a/b/{seller}"), "unreachable");

        origin.runSuccessfully("marketplace", "remove", "market.test");
        assertThat(lookupScore("market.test/stores/scam")).isEqualTo("\"4.4\"");
    }

    @Test
    void aliasHasNoSellers() throws IOException {
        assertFails(origin.runCommand("alias", "add", "merged.test", "merger.test"), "seller of an alias");

        origin.runSuccessfully(
                "write",
                origin.writeFile(formatEdit(
                        Operation.ofPut("merger.test~imported", "score", "2"),
                        Operation.ofDelete("merged.test~imported", "score"),
                        Operation.ofPut("merged.test", "redirect", "alias merger.test"))));

        assertFails(origin.runCommand("review", "add", "merged.test~new", "--value=Lost."), "seller of an alias");
    }

    @Test
    void marketplaceTakedownKeepsItsRulesAndHolds() throws IOException {
        origin.runSuccessfully("marketplace", "set", "removed.test", "/stores/{seller}");
        origin.runSuccessfully("review", "add", "removed.test", "--value=Fine.", "--score=4");
        origin.runSuccessfully("review", "add", "removed.test~acme", "--value=Fine.", "--score=2");

        origin.runSuccessfully("review", "takedown-company", "removed.test");

        assertThat(lookupScore("removed.test")).isEqualTo("null");
        assertThat(lookupScore("removed.test/stores/acme")).isEqualTo("\"2\"");
        origin.runSuccessfully("marketplace", "set", "removed.test", "/shops/{seller}");
        assertFails(origin.runCommand("review", "add", "removed.test", "--value=Back."), "was taken down");
    }

    @Test
    void takedownsFollowTheSellersOfAnAlias() throws IOException {
        String source = "former.test~acme";
        String target = "current.test~acme";
        writeEdit(Operation.ofPut(source, "review/removed", "text"), Operation.ofPut(source, "review/moved", "text"));
        origin.runSuccessfully("review", "takedown", source, "removed");
        writeEdit(Operation.ofPut(target, "review/moved", "text"));
        Operation deletion = Operation.ofDelete(source, "review/moved");
        Operation alias = Operation.ofPut("former.test", "redirect", "alias current.test");
        Operation republication = Operation.ofPut(target, "review/removed", "text");
        assertRefused("since a takedown", deletion, alias, republication);

        writeEdit(deletion, alias);

        assertRefused("since a takedown", republication);
        assertRefused("refused", deletion);
        assertThat(lookupIds(target)).containsExactly("moved");
    }

    /** The two hosts' hashes lie on either side of their sellers'. */
    @ParameterizedTest
    @ValueSource(strings = {"dumped1.test", "dumped2.test"})
    void diffStopsAtASellerOfAnAlias(String host) throws IOException {
        origin.runSuccessfully("alias", "add", host, "imported.test");

        CommandResult result = origin.runCommand("diff", origin.writeFile(formatRecord(host + "~acme", "score", "1")));

        assertFails(result, host + "~acme, whose host is an alias of imported.test");
        assertThat(result.output()).isEmpty();
    }

    @Test
    void marketplaceWithIneffectiveRulesCanBeTakenDown() throws IOException {
        Path edit = origin.writeFile(formatEdit(
                Operation.ofPut("legacy.test", "redirect", "sellers /a/{seller} /a/b/{seller}"),
                Operation.ofPut("legacy.test", "score", "4"),
                Operation.ofPut("legacy.test~acme", "score", "2")));
        assertFails(origin.runCommand("write", edit), "is unreachable");
        assertThat(origin.runSuccessfully("write", "--allow-any-value", edit))
                .contains("are stored, but", "is unreachable");

        origin.runSuccessfully("review", "takedown-company", "legacy.test");

        assertThat(lookupScore("legacy.test")).isEqualTo("null");
        assertThat(lookupScore("legacy.test/a/acme")).isEqualTo("\"2\"");
    }

    @Test
    void writerOfADigestIsToldTheNameOfThatLiteralId() throws IOException {
        String id = "ab".repeat(32);
        origin.runSuccessfully("marketplace", "set", "digest.test", "/{seller}");

        assertThat(origin.runSuccessfully(
                        "write", origin.writeFile(formatEdit(Operation.ofPut("digest.test~" + id, "score", "5")))))
                .contains(
                        origin.lookupCompany("digest.test/" + id).get("company").asString());
        assertThat(lookupScore("digest.test/" + id)).isEqualTo("null");
    }

    @Test
    void concurrentWritersCannotFormACycle() throws IOException {
        List<Path> files = List.of(writeAliases("left", "right"), writeAliases("right", "left"));
        List<CompletableFuture<CommandResult>> writers = files.stream()
                .map(file -> CompletableFuture.supplyAsync(
                        () -> origin.runCommand("write", file), Thread::startVirtualThread))
                .toList();

        assertThat(writers.stream().flatMap(writer -> writer.join().output().lines()))
                .filteredOn(line -> line.contains("the target of an alias"))
                .hasSize(200);
        assertThat(origin.runSuccessfully("alias", "list").lines().filter(line -> line.contains(".race.test")))
                .hasSize(200);
    }

    @Test
    void aliasOutlivesItsDeletedTargetButNotItsOwnDeletion() throws IOException {
        origin.runSuccessfully("review", "add", "deleted.test", "--value", "text", "--score", "2");
        origin.runSuccessfully("alias", "add", "orphan.test", "deleted.test");
        origin.runSuccessfully("review", "takedown-company", "deleted.test");

        assertThat(lookupScore("orphan.test")).isEqualTo("null");
        assertFails(
                origin.runCommand("alias", "add", "deleted.test", "imported.test", "--allow-reused-id"), "orphan.test");

        assertFails(origin.runCommand("review", "takedown-company", "orphan.test"), "is an alias of deleted.test");
        origin.runSuccessfully("write", origin.writeFile(formatEdit(Operation.ofDeleteCompany("orphan.test"))));
        origin.runSuccessfully("alias", "add", "deleted.test", "imported.test", "--allow-reused-id");
        assertThat(lookupScore("deleted.test")).isEqualTo("\"3\"");
    }

    @Test
    void importedAliasIsGuardedExportedAndKeptByDiff() throws IOException {
        assertThat(origin.runCommand("write", origin.writeFile(formatAlias("chain.test", "import-alias.test")))
                        .output())
                .contains("the target of an alias");
        String export = origin.runSuccessfully("export");
        assertThat(export).contains(formatRecord("import-alias.test", "redirect", "alias imported.test"));

        String dump =
                export.lines().filter(line -> !line.contains("\"redirect\"")).collect(Collectors.joining("\n"));
        assertThat(origin.runSuccessfully("diff", origin.writeFile(dump))).isEmpty();
    }

    @Test
    void importNamesTheLinesThatBreakAnInvariant(@TempDir Path otherDirectory) throws IOException {
        Path records = origin.writeFile(formatRecord("a.test", "redirect", "alias b.test")
                + formatRecord("b.test", "redirect", "alias c.test")
                + formatRecord("b.test", "score", "1")
                + formatRecord("d.test", "redirect", "c.test")
                + formatRecord("a.test~seller", "score", "1")
                + formatRecord("e.test", "redirect", "sellers /shop?{seller}"));

        assertFails(
                new OriginFixture(otherDirectory).createNetwork(records, "--allow-unordered-ids"),
                "line 1: the alias's target is an alias on line 2",
                "line 3: its company is an alias on line 2",
                "expected 'alias COMPANY'",
                "line 5: its seller's host is an alias on line 1",
                "matches no URL");
    }

    private static void writeEdit(Operation... operations) throws IOException {
        origin.runSuccessfully("write", "--allow-unordered-ids", origin.writeFile(formatEdit(operations)));
    }

    private static void assertRefused(String expectedText, Operation... operations) throws IOException {
        CommandResult result = origin.runCommand(
                "write", "--allow-unordered-ids", "--allow-missing", origin.writeFile(formatEdit(operations)));
        assertThat(result.exitCode()).isOne();
        assertThat(result.output()).contains(expectedText);
    }

    private static Path writeAliases(String alias, String target) throws IOException {
        return origin.writeFile(IntStream.range(0, 200)
                .mapToObj(index -> formatAlias(alias + index + ".race.test", target + index + ".race.test"))
                .collect(Collectors.joining()));
    }

    private static String lookupScore(String address) {
        try {
            return origin.lookupCompany(address).get("score").toString();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static List<String> lookupIds(String address, Object... options) {
        return FilterTest.listIds(Json.MAPPER.readTree(CommandResult.runSuccessfully(
                ObjectArrays.concat(origin.listLookupArguments(address), options, Object.class))));
    }
}
