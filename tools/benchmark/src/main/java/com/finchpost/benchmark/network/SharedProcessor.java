package com.finchpost.benchmark.network;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.cluster.ProcessAffinity;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * Confines nodes to one processor, which they share with busy loops. A whole processor would serve more than one
 * generator can overload. The generator, the relay and the origin nodes move to the other processors.
 */
final class SharedProcessor implements AutoCloseable {
    /** Ends with its parent, also if that is killed. */
    private static final List<String> BUSY_LOOP = List.of("sh", "-c", "while kill -0 $PPID; do :; done");

    private final BigInteger allowedMask = ProcessAffinity.readOwnMask();
    private final List<ProcessHandle> confinedProcesses;
    private final List<ProcessHandle> otherProcesses;
    private final int busyLoopCount;
    private final List<Process> busyLoops = new ArrayList<>();

    SharedProcessor(LocalCluster cluster, List<ClusterNode> nodes, int busyLoopCount) throws IOException {
        checkArgument(allowedMask.bitCount() >= 2, "%s processors are available; expected 2", allowedMask.bitCount());
        this.busyLoopCount = busyLoopCount;
        confinedProcesses = listProcesses(cluster, nodes);
        otherProcesses = new ArrayList<>(listProcesses(cluster, cluster.getOrigins()));
        otherProcesses.add(ProcessHandle.current());
        // The parent is the emulated network's relay.
        ProcessHandle.current().parent().ifPresent(otherProcesses::add);
    }

    synchronized void confineProcesses() throws IOException {
        BigInteger sharedMask = BigInteger.ONE.shiftLeft(allowedMask.getLowestSetBit());
        while (busyLoops.size() < busyLoopCount) {
            busyLoops.add(new ProcessBuilder(BUSY_LOOP).start());
            ProcessAffinity.setMask(busyLoops.getLast().toHandle(), sharedMask);
        }
        setMasks(confinedProcesses, sharedMask);
        setMasks(otherProcesses, allowedMask.andNot(sharedMask));
    }

    synchronized void releaseProcesses() throws IOException {
        busyLoops.forEach(Process::destroyForcibly);
        busyLoops.clear();
        setMasks(otherProcesses, allowedMask);
        setMasks(confinedProcesses, allowedMask);
    }

    @Override
    public void close() throws IOException {
        releaseProcesses();
    }

    private static List<ProcessHandle> listProcesses(LocalCluster cluster, List<ClusterNode> nodes) {
        return nodes.stream()
                .flatMap(node -> cluster.findProcess(node.id()).stream())
                .distinct()
                .toList();
    }

    private static void setMasks(List<ProcessHandle> processes, BigInteger mask) throws IOException {
        for (ProcessHandle process : processes) {
            ProcessAffinity.setMask(process, mask);
        }
    }
}
