package com.finchpost.harness.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Command lines for child JVMs, with this JVM's runtime and class path and the options of cli/jvm.options. */
public final class JvmCommand {
    /** Those of {@code mirror run} in scripts/launch, without its memory limits. One processor selects the serial collector. */
    public static final List<String> MIRROR_OPTIONS = List.of(
            "-XX:ActiveProcessorCount=1",
            "-Xmn32m",
            "-XX:+UseTransparentHugePages",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0",
            "-Dio.netty.allocator.type=pooled");

    private static final List<String> PREFIX = List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+UseCompactObjectHeaders",
            "-Dio.netty.leakDetection.level=disabled",
            "-cp",
            System.getProperty("java.class.path"));

    private JvmCommand() {}

    /** Returns the command for {@code mainArguments}, which are the main class and its arguments. */
    public static List<String> buildCommand(List<String> options, List<String> mainArguments) {
        return Stream.of(PREFIX, options, mainArguments).flatMap(List::stream).toList();
    }
}
