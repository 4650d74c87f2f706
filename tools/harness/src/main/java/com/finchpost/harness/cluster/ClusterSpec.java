package com.finchpost.harness.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.data.DatasetWriter;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.network.RoundTrips;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.protocol.tree.TreeLayout;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What {@link LocalCluster#create} builds. By default: 3 origin nodes and 12 full, honest mirrors without data. */
public final class ClusterSpec {
    int originCount = 3;
    int mirrorCount = 12;
    int shieldCount;
    int witnessCount;
    int regionCount = 1;
    int mirrorsPerProcess = 1;
    double mirrorCoverage = 1;
    boolean honestMirrorsAreFull;

    boolean tls;
    boolean http3;
    boolean referenceFaults;
    boolean emulatedNetwork;
    boolean remoteRaftLinks;
    int shardCount = TreeLayout.DEFAULT_SHARD_COUNT;
    long seed = 1;
    long expectedRecordCount;
    Map<Behavior, Integer> faultyCounts = Map.of();
    RoundTrips roundTrips = RoundTrips.NONE;
    OriginSettings originSettings = OriginSettings.DEFAULT;
    List<String> originJvmOptions = List.of();
    List<String> mirrorJvmOptions = List.of();
    List<String> originHosts = List.of();
    List<String> mirrorHosts = List.of();
    List<String> shieldHosts = List.of();
    Consumer<MirrorConfig.Builder> mirrorCustomizer = _ -> {};

    RecordSource records = InputStream::nullInputStream;

    @Nullable
    Integer bucketBits;

    @Nullable
    Double uplinkMbps;

    @Nullable
    Double originUplinkMbps;

    @Nullable
    Double shieldUplinkMbps;

    @Nullable
    Long pageFileBytes;

    @Nullable
    String archiveDirectory;

    /** Opens the {@code records.jsonl} to import. */
    public interface RecordSource {
        InputStream openStream() throws IOException;
    }

    public ClusterSpec origins(int count) {
        checkArgument(count >= 1, "origins is %s; expected at least 1", count);
        originCount = count;
        return this;
    }

    public ClusterSpec mirrors(int count) {
        checkArgument(count >= 0, "mirrors is %s; expected at least 0", count);
        mirrorCount = count;
        return this;
    }

    /** Adds full, honest shields besides the mirrors, each in a process of its own. */
    public ClusterSpec shields(int count) {
        checkArgument(count >= 0, "shields is %s; expected at least 0", count);
        shieldCount = count;
        return this;
    }

    /** Adds witnesses on loopback, of which a majority must cosign the log of roots. */
    public ClusterSpec witnesses(int count) {
        checkArgument(count >= 0, "witnesses is %s; expected at least 0", count);
        witnessCount = count;
        return this;
    }

    /** Spreads origin nodes, mirrors and shields over {@code region-0}, {@code region-1} and so on. */
    public ClusterSpec regions(int count) {
        checkArgument(count >= 1, "regions is %s; expected at least 1", count);
        regionCount = count;
        return this;
    }

    public ClusterSpec mirrorsPerProcess(int count) {
        checkArgument(count >= 1, "mirrors per process is %s; expected at least 1", count);
        mirrorsPerProcess = count;
        return this;
    }

    /** Sets the fraction of the shards that each mirror holds. */
    public ClusterSpec mirrorCoverage(double fraction) {
        checkArgument(fraction >= 0 && fraction <= 1, "mirror coverage is %s; expected 0 to 1", fraction);
        mirrorCoverage = fraction;
        return this;
    }

    /** Gives the honest mirrors every shard, so that the coverage applies only to the faulty ones. */
    public ClusterSpec fullHonestMirrors() {
        honestMirrorsAreFull = true;
        return this;
    }

    /** Applies to the mirrors, and needs {@link #tls}. */
    public ClusterSpec http3(boolean enabled) {
        http3 = enabled;
        return this;
    }

    public ClusterSpec tls(boolean enabled) {
        tls = enabled;
        return this;
    }

    /** Sets how many of the mirrors have each behaviour. */
    public ClusterSpec faulty(Map<Behavior, Integer> counts) {
        checkArgument(
                counts.values().stream().allMatch(count -> count >= 0),
                "faulty counts %s must not be negative",
                counts);
        faultyCounts = new TreeMap<>(counts);
        return this;
    }

    /** Makes 20% of the mirrors offline, and spreads every misbehaviour over 10% of the rest. */
    public ClusterSpec referenceFaults() {
        referenceFaults = true;
        return this;
    }

    /** Seeds the choice of faulty mirrors. */
    public ClusterSpec seed(long value) {
        seed = value;
        return this;
    }

    /** Delays the connections that nodes open. Raft traffic is not delayed. */
    public ClusterSpec roundTrips(RoundTrips value) {
        roundTrips = value;
        return this;
    }

    /** Gives each node its own address in the surrounding emulated network, and a certificate of a public chain's size. */
    public ClusterSpec emulatedNetwork() {
        emulatedNetwork = true;
        tls = true;
        return this;
    }

    /** In an emulated network, gives every Raft connection the delay and the loss of a link between regions. */
    public ClusterSpec remoteRaftLinks() {
        remoteRaftLinks = true;
        return this;
    }

    public ClusterSpec originUplinkMbps(@Nullable Double originUplink) {
        originUplinkMbps = originUplink;
        return this;
    }

    public ClusterSpec shieldUplinkMbps(@Nullable Double shieldUplink) {
        shieldUplinkMbps = shieldUplink;
        return this;
    }

    public ClusterSpec uplinkMbps(@Nullable Double mirrorUplink) {
        uplinkMbps = mirrorUplink;
        return this;
    }

    /** Sizes each mirror's page file for {@code recordCount} records, by {@link ReferenceScale}. */
    public ClusterSpec scaleCache(long recordCount) {
        pageFileBytes = ReferenceScale.computePageFileBytes(recordCount);
        return this;
    }

    /** Sizes the tree for more records than the cluster imports. */
    public ClusterSpec expectedRecordCount(long count) {
        expectedRecordCount = count;
        return this;
    }

    public ClusterSpec shards(int count) {
        shardCount = count;
        return this;
    }

    public ClusterSpec bucketBits(@Nullable Integer bits) {
        bucketBits = bits;
        return this;
    }

    public ClusterSpec originSettings(OriginSettings settings) {
        originSettings = settings;
        return this;
    }

    /** Adds options after the default ones, which they override. */
    public ClusterSpec mirrorJvmOptions(List<String> options) {
        mirrorJvmOptions = options;
        return this;
    }

    public ClusterSpec originJvmOptions(List<String> options) {
        originJvmOptions = options;
        return this;
    }

    public ClusterSpec mirrorCustomizer(Consumer<MirrorConfig.Builder> customizer) {
        mirrorCustomizer = customizer;
        return this;
    }

    /** Places the nodes on other machines. The mirror hosts are split into regions in order. */
    public ClusterSpec hosts(List<String> forOrigins, List<String> forMirrors) {
        checkArgument(
                forOrigins.isEmpty() == forMirrors.isEmpty(), "origin hosts and mirror hosts must be given together");
        originHosts = forOrigins;
        mirrorHosts = forMirrors;
        return this;
    }

    /** Gives the shields these hosts in turn. Without any, they share the mirrors'. */
    public ClusterSpec shieldHosts(List<String> hosts) {
        shieldHosts = hosts;
        return this;
    }

    /** Adds an archiver that writes to {@code directory}, unless that is null. */
    public ClusterSpec archive(@Nullable Path directory) {
        archiveDirectory = directory == null
                ? null
                : directory.toAbsolutePath().normalize().toString();
        return this;
    }

    public ClusterSpec records(RecordSource source) {
        records = source;
        return this;
    }

    public ClusterSpec dataset(Dataset dataset) {
        return records(() -> DatasetWriter.openStream(dataset));
    }
}
