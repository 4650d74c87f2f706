package com.finchpost.tools.cli.harness;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.cli.operator.RecordImport;
import com.finchpost.cli.terminal.InputOptions;
import com.finchpost.harness.cluster.ClusterCreator;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.network.EmulatedNetwork;
import com.finchpost.harness.network.RoundTrips;
import com.finchpost.store.bulk.InputRules;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe a new cluster. */
final class ClusterOptions {
    @Option(names = "--origins", description = "Origin nodes.")
    private int originCount = 3;

    @Option(names = "--mirrors", description = "Mirrors, the faulty ones included.")
    private int mirrorCount = 12;

    @Option(names = "--shields", description = "Shields, besides the mirrors. They are spread over the regions.")
    private int shieldCount;

    @Option(names = "--import", paramLabel = "FILE", description = "Records to import, as JSON Lines.")
    private @Nullable Path recordsFile;

    @Option(
            names = "--archive",
            paramLabel = "DIR",
            description = "Run an archiver, with the id archiver, that writes to DIR.")
    private @Nullable Path archiveDirectory;

    @Mixin
    private InputOptions inputOptions = new InputOptions();

    @Option(
            names = "--faulty",
            split = ",",
            paramLabel = "BEHAVIOR=COUNT",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "For example tamper=2,freeze=1; see docs/guides/testing.md.")
    private Map<Behavior, Integer> faultyCounts = new EnumMap<>(Behavior.class);

    @Option(names = "--witnesses", description = "Witnesses of the log of roots, with the ids witness-0 and so on.")
    private int witnessCount;

    @Option(names = "--reference-faults", description = "Make 20%% of the mirrors offline and 10%% of the rest faulty.")
    private boolean referenceFaults;

    @Option(names = "--mirror-coverage", description = "Fraction of the shards that each mirror holds.")
    private double mirrorCoverage = 1;

    @Option(names = "--mirrors-per-process", description = "Mirrors that share one JVM.")
    private int mirrorsPerProcess = 1;

    @Option(
            names = "--mirror-jvm-option",
            paramLabel = "OPTION",
            description = "Extra JVM option for mirror processes.")
    private List<String> mirrorJvmOptions = new ArrayList<>();

    @Option(names = "--regions", description = "Regions to spread the nodes over.")
    private int regionCount = 1;

    @Option(
            names = "--delays",
            description = "Emulate round trips of 30 ms inside a region and 150 ms between regions.")
    private boolean delays;

    @Option(names = "--uplink-mbps", description = "Uplink cap of each mirror.")
    private @Nullable Double uplinkMbps;

    @Option(
            names = "--scale-cache",
            paramLabel = "RECORDS",
            description = "Size each mirror's page file for this many records, at 3 GiB per 60M.")
    private @Nullable Long cacheScaleRecordCount;

    @Option(names = "--bucket-bits", description = "Chosen from the record count if omitted.")
    private @Nullable Integer bucketBits;

    @Option(names = "--tls", description = "Use HTTPS, with a certificate authority in ca.pem.")
    private boolean tls;

    @Option(names = "--http3", description = "Mirrors also serve HTTP/3. Implies --tls.")
    private boolean http3;

    @Option(names = "--seed", description = "Seeds the choice of faulty mirrors.")
    private long seed = 1;

    /** An existing cluster keeps its options, and must not seem to have an archive that it lacks. */
    void checkArchive(LocalCluster cluster) {
        checkArgument(
                archiveDirectory == null
                        || archiveDirectory
                                .toAbsolutePath()
                                .normalize()
                                .toString()
                                .equals(cluster.getTopology().archiveDirectory()),
                "the existing cluster was created without --archive %s",
                archiveDirectory);
    }

    boolean hasImport() {
        return recordsFile != null;
    }

    LocalCluster createCluster(
            Path directory,
            List<String> originHosts,
            List<String> mirrorHosts,
            List<String> shieldHosts,
            PrintWriter output)
            throws IOException {
        ClusterSpec spec = new ClusterSpec()
                .origins(originCount)
                .mirrors(mirrorCount)
                .shields(shieldCount)
                .faulty(faultyCounts)
                .mirrorCoverage(mirrorCoverage)
                .mirrorsPerProcess(mirrorsPerProcess)
                .mirrorJvmOptions(mirrorJvmOptions)
                .regions(regionCount)
                .roundTrips(delays ? RoundTrips.REFERENCE : RoundTrips.NONE)
                .uplinkMbps(uplinkMbps)
                .bucketBits(bucketBits)
                .tls(tls || http3)
                .http3(http3)
                .seed(seed)
                .archive(archiveDirectory)
                .witnesses(witnessCount)
                .hosts(originHosts, mirrorHosts)
                .shieldHosts(shieldHosts);

        if (EmulatedNetwork.isActive()) {
            spec.emulatedNetwork();
        }
        if (cacheScaleRecordCount != null) {
            spec.scaleCache(cacheScaleRecordCount);
        }
        if (referenceFaults) {
            spec.referenceFaults();
        }
        ClusterCreator creator = new ClusterCreator(directory, spec);
        if (!originHosts.isEmpty()) {
            creator.createWithoutImport();
        } else if (recordsFile == null) {
            creator.createCluster(InputStream.nullInputStream(), InputRules.DEFAULT, _ -> {});
        } else {
            RecordImport.runImport(recordsFile, inputOptions.toRules(), output, creator::createCluster);
        }
        return LocalCluster.open(directory);
    }
}
