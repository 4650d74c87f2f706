import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Prints the CPU share of a default mirror whose signed directory lists 14,000 mirrors that never start: first with the
 * origin, and then without.
 * Run it in an empty network namespace, with {@code -Dfinchpost.home=CHECKOUT}. Argument: NEW_DIRECTORY.
 */
public final class IsolatedMirror {
    private static final Duration INTERVAL = Duration.ofSeconds(30);

    public static void main(String[] arguments) throws Exception {
        ClusterSpec spec = new ClusterSpec()
                .origins(1)
                .mirrors(14_000)
                .regions(8)
                .mirrorCoverage(1.0 / 16);
        try (LocalCluster cluster = LocalCluster.create(Path.of(arguments[0]), spec)) {
            List<String> ids = List.of("origin-0", "mirror-0");
            cluster.startNodes(ids);
            cluster.awaitReady(ids);
            ProcessHandle mirror = cluster.findProcess("mirror-0").orElseThrow();
            printCpuShares("with the origin", mirror, 2);
            cluster.killNodes(List.of("origin-0"));
            printCpuShares("isolated", mirror, 4);
        }
    }

    private static void printCpuShares(String label, ProcessHandle mirror, int intervalCount) throws InterruptedException {
        for (int index = 0; index < intervalCount; index++) {
            Duration before = mirror.info().totalCpuDuration().orElseThrow();
            Thread.sleep(INTERVAL);
            Duration used = mirror.info().totalCpuDuration().orElseThrow().minus(before);
            System.out.printf("%s: %.1f%% of a core%n", label, 100.0 * used.toMillis() / INTERVAL.toMillis());
        }
    }
}
