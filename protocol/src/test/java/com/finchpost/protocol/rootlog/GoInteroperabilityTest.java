package com.finchpost.protocol.rootlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.testing.TestLog;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Has Go's sumdb/tlog and sumdb/note check our checkpoints, tiles and proofs. scripts/install-tools installs them. */
@Tag("integration")
class GoInteroperabilityTest {
    /** Three levels of tiles. */
    private static final int SIZE = 66_000;

    private static final Path PROGRAM =
            Path.of(System.getProperty("finchpost.home"), "protocol/src/test/go/verify_log.go");

    @TempDir
    private Path directory;

    record ProofCase(
            String checkpoint, long index, List<String> inclusion, String oldCheckpoint, List<String> consistency) {}

    record Input(String verifierKey, String checkpoint, List<ProofCase> cases) {}

    @Test
    void goAcceptsOurTilesAndProofsAndRejectsAForkedLog() throws Exception {
        TestLog log = new TestLog(SIZE);
        for (Tile tile : log.getTiles().keySet()) {
            var prefix = new Tile.Prefix(tile, tile.computeWidth(SIZE));
            Path file = directory.resolve(prefix.formatPath());
            Files.createDirectories(file.getParent());
            Files.write(file, log.open().encodeTile(prefix));
        }
        Random random = new Random(1);
        List<ProofCase> cases = new ArrayList<>();
        for (int size : List.of(1, 2, 3, 4, 5, 6, 7, 8, 9, 255, 256, 257, 65_535, 65_536, 65_537, SIZE)) {
            for (int index :
                    List.of(0, size - 1, Integer.highestOneBit(size) - 1, random.nextInt(size), random.nextInt(size))) {
                cases.add(createCase(log, size, index, log));
            }
        }

        assertThat(runGo(log, cases)).isEqualTo("verified 66000 entries and 80 cases\n");
        assertThat(runGo(log, List.of(createCase(log, 300, 9, new TestLog(5).growTo(10, "forged")))))
                .contains("consistency from 10 to 300");
    }

    private static ProofCase createCase(TestLog log, int size, int index, TestLog oldLog) {
        Checkpoint checkpoint = log.signCheckpoint(size, 2);
        return new ProofCase(
                checkpoint.getEncoded().toUtf8(),
                index,
                Lists.transform(
                        log.open().proveRange(checkpoint, index, index + 1).hashes(), Hash::toBase64),
                oldLog.signCheckpoint(index + 1, 0).getEncoded().toUtf8(),
                Lists.transform(log.open().proveConsistency(index + 1, size), Hash::toBase64));
    }

    private String runGo(TestLog log, List<ProofCase> cases) throws IOException {
        Files.write(
                directory.resolve("input.json"),
                Json.encode(new Input(
                        TestLog.NETWORK.onlineKey().getVerifierKey().toString(),
                        log.signCheckpoint(SIZE, 3).getEncoded().toUtf8(),
                        cases)));
        ProcessBuilder builder = new ProcessBuilder("go", "run", PROGRAM.toString())
                .directory(directory.toFile())
                .redirectErrorStream(true);
        builder.environment()
                .putAll(Map.of(
                        "GO111MODULE",
                        "off",
                        "GOPATH",
                        "/usr/share/gocode",
                        "GOCACHE",
                        directory.resolve("cache").toString(),
                        "CGO_ENABLED",
                        "0"));
        return new String(builder.start().getInputStream().readAllBytes(), UTF_8);
    }
}
