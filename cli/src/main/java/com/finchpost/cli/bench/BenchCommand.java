package com.finchpost.cli.bench;

import picocli.CommandLine.Command;

@Command(
        name = "bench",
        description = "Run a benchmark; see docs/performance.md.",
        subcommands = {})
public final class BenchCommand {}
