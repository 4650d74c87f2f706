package com.finchpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.files.DurableFiles;
import com.finchpost.transport.LoopbackPorts;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A PostgreSQL server with a data directory of its own. Every role but the superuser needs its password. */
final class PostgresServer implements AutoCloseable {
    private static final Path DEBIAN_DIRECTORY = Path.of("/usr/lib/postgresql");

    /** PostgreSQL refuses to run as root. */
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    /** Not a JUnit directory, whose parents another user may be unable to enter. */
    private final Path directory = Files.createTempDirectory(Path.of("/tmp"), "finchpost-postgres");

    private final int port = LoopbackPorts.findFreePort();

    PostgresServer() throws IOException, InterruptedException {
        if (IS_ROOT) {
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
        }
        runProgram("initdb", "--username=postgres", "--encoding=UTF8", "--no-locale", "--no-sync");
        Files.writeString(directory.resolve("data/pg_hba.conf"), """
                host all postgres 127.0.0.1/32 trust
                host all all 127.0.0.1/32 scram-sha-256
                """);
        Files.writeString(directory.resolve("data/postgresql.conf"), """
                port = %d
                listen_addresses = '127.0.0.1'
                unix_socket_directories = ''
                wal_level = logical
                fsync = off
                timezone = 'Asia/Tokyo'
                """.formatted(port));
        startServer();
    }

    int getPort() {
        return port;
    }

    Connection connect(String database) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + port + "/" + database, "postgres", "");
    }

    void startServer() throws IOException, InterruptedException {
        runProgram("pg_ctl", "start", "--log=" + directory.resolve("server.log"));
    }

    /** Ends all server processes without a checkpoint, so the next start is a crash recovery. */
    void killServer() throws IOException, InterruptedException {
        runProgram("pg_ctl", "stop", "--mode=immediate");
    }

    @Override
    public void close() throws IOException, InterruptedException {
        if (Files.exists(directory.resolve("data/postmaster.pid"))) {
            killServer();
        }
        DurableFiles.deleteRecursively(directory);
    }

    private void runProgram(String name, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        if (IS_ROOT) {
            command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
        }
        command.addAll(List.of(findProgram(name).toString(), "--pgdata=" + directory.resolve("data")));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as("%s: %s", command, output).isZero();
    }

    private static Path findProgram(String name) throws IOException {
        List<Path> versions = Files.isDirectory(DEBIAN_DIRECTORY) ? MoreFiles.listFiles(DEBIAN_DIRECTORY) : List.of();
        return Stream.concat(
                        versions.stream().map(version -> version.resolve("bin")),
                        Splitter.on(':').splitToStream(System.getenv("PATH")).map(Path::of))
                .map(parent -> parent.resolve(name))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(name + " is not installed; run scripts/install-tools"));
    }
}
