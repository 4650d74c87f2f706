package com.finchpost.tools.cli.bench;

import picocli.CommandLine.Command;

@Command(
        name = "bench",
        description = "Run a benchmark; see docs/performance.md.",
        subcommands = {
            ArchiveBenchCommand.class,
            DisseminationBenchCommand.class,
            FloodBenchCommand.class,
            NetworkBenchCommand.class,
            BrowserBenchCommand.class,
            MirrorBenchCommand.class,
            RegionLossBenchCommand.class,
            GrowthBenchCommand.class,
            HonestMirrorBenchCommand.class,
            OverloadBenchCommand.class,
            PolicyBenchCommand.class,
            PrivateBenchCommand.class,
            RepairBenchCommand.class,
            RestoreBenchCommand.class,
            StoreBenchCommand.class,
            ShardBenchCommand.class,
            TransferBenchCommand.class,
            WriteBenchCommand.class,
        })
public final class BenchCommand {}
