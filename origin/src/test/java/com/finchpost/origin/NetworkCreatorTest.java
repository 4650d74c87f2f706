package com.finchpost.origin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.origin.config.KnownMembers;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.setup.Genesis;
import com.finchpost.origin.setup.NetworkCreator;
import com.finchpost.store.bulk.ImportResult;
import com.finchpost.store.bulk.InputRules;
import com.google.common.io.MoreFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkCreatorTest {
    private final NetworkSpec spec = OriginCluster.createSpec(1, OriginCluster.SETTINGS, false);

    @TempDir
    private Path directory;

    @Test
    void secretsAreOwnerOnlyAndAnExistingNetworkIsNotOverwritten() throws IOException {
        createNetwork(OriginCluster.RECORDS);
        assertThatThrownBy(() -> createNetwork(OriginCluster.RECORDS)).hasMessageContaining("already exists");

        List<Path> secrets = listFiles().stream()
                .filter(file -> file.toString().matches(".*(\\.key|\\.secret|admin\\.json)"))
                .toList();
        assertThat(secrets).hasSize(8);
        for (Path file : secrets) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .as(file.toString())
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void nodeDirectoryReplacesTheMembersOfAnEarlierNodeOnItsHost(@TempDir Path hostDirectory) throws IOException {
        NodeFiles host = new NodeFiles(hostDirectory);
        KnownMembers.writeMembers(
                host, List.of(OriginCluster.createNodeSpec("lost").toMember()));
        createNetwork(OriginCluster.RECORDS);

        for (Path file : MoreFiles.listFiles(directory.resolve("origin-0"))) {
            Files.copy(file, hostDirectory.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }

        assertThat(OriginConfig.readFile(host.getConfigFile()).toLogConfig().members())
                .containsExactly(spec.origins().getFirst().toMember());
    }

    @Test
    void invalidRecordNamesItsLineAndLeavesNoFile() throws IOException {
        assertThatThrownBy(() -> createNetwork(OriginCluster.RECORDS + "{\"company\": \"shop.example\"}"))
                .hasMessageContaining("line 3");
        assertThat(listFiles()).isEmpty();
        assertThat(createNetwork(OriginCluster.RECORDS).recordCount()).isEqualTo(2);
    }

    @Test
    void deferredImportMustPrecedeTheStartAndRunsOnce() throws Exception {
        NetworkCreator.createWithoutImport(spec, directory);
        try (OriginCluster cluster = new OriginCluster(directory)) {
            assertThatThrownBy(() -> cluster.startNode("origin-0")).hasMessageContaining("origin import");
            OriginConfig config = cluster.readConfig("origin-0");
            Genesis.importOnNode(
                    config,
                    new ByteArrayInputStream(OriginCluster.RECORDS.getBytes(UTF_8)),
                    InputRules.DEFAULT,
                    _ -> {});
            assertThatThrownBy(() ->
                            Genesis.importOnNode(config, InputStream.nullInputStream(), InputRules.DEFAULT, _ -> {}))
                    .hasMessageContaining("only once");
            assertThat(cluster.startNodes(spec).readCompany("origin-0", 0)).hasSize(2);
        }
    }

    private ImportResult createNetwork(String records) throws IOException {
        return NetworkCreator.createNetwork(
                spec, directory, new ByteArrayInputStream(records.getBytes(UTF_8)), _ -> {});
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }
}
