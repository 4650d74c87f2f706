package com.finchpost.cli;

import com.finchpost.transport.LoopbackPorts;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** The files of earlier releases in src/test/releases. */
final class ReleaseFixtures {
    private static final Pattern FIXTURE_PORT = Pattern.compile("(?<=127\\.0\\.0\\.1:)174[56]\\d");

    private ReleaseFixtures() {}

    /** Puts the restart markers under {@code runtimeDirectory}, and replaces the ports with free ones. */
    static void extractFixture(String name, Path directory, Path runtimeDirectory) throws IOException {
        Map<String, Integer> freePorts = new HashMap<>();
        try (ZipFile archive = new ZipFile("src/test/releases/" + name + ".zip")) {
            for (ZipEntry entry :
                    archive.stream().filter(each -> !each.isDirectory()).toList()) {
                Path file =
                        (entry.getName().startsWith("run/") ? runtimeDirectory : directory).resolve(entry.getName());
                MoreFiles.createParentDirectories(file);
                Files.copy(archive.getInputStream(entry), file);
                // An unchanged enrolment.json makes the mirror report its new URL.
                if (entry.getName().contains(".json") && !file.endsWith("enrolment.json")) {
                    String text = Files.readString(file)
                            .replace("FIXTURE_DIRECTORY", directory.toString())
                            .replace(
                                    "RUNTIME_DIRECTORY",
                                    runtimeDirectory.resolve("run").toString());
                    Files.writeString(
                            file,
                            FIXTURE_PORT
                                    .matcher(text)
                                    .replaceAll(port -> freePorts
                                            .computeIfAbsent(port.group(), _ -> LoopbackPorts.findFreePort())
                                            .toString()));
                }
            }
        }
    }
}
