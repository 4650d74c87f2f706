package com.finchpost.chaos.scenario;

import static java.util.Objects.requireNonNull;

import com.finchpost.chaos.device.Device;
import com.finchpost.chaos.device.DevicePool;
import com.finchpost.chaos.device.DeviceStep;
import com.finchpost.chaos.device.NodeFault;
import com.finchpost.chaos.driver.DriverProcess;
import com.finchpost.chaos.response.ResponseFault;
import com.finchpost.chaos.workload.Expectations;
import com.finchpost.chaos.workload.RecordingClient;
import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/** Faults of processes that share a client's state file. */
final class StateFileFaults {
    /** Longer than any lease on the file, and than the other client's lookups after it. */
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(25);

    /** Ends the paused lookup of an isolated holder some seconds after the pause. */
    private static final Duration ISOLATED_TIMEOUT = PAUSE_DURATION.plusSeconds(10);

    /**
     * @param updateCount the call of the update function that pauses. A client may compute its update once before it starts to write
     * @param isIsolated whether the holder gets no answer to a request after the pause. A hedge could store a newer version, and so
     *     hide an overwritten one
     */
    private record Pause(int updateCount, boolean isIsolated) {}

    /** Delays the responses to new requests until their lookup has ended. */
    private static final class Isolation implements ResponseFault {
        volatile boolean isActive;

        @Override
        public long drawDelayMillis() {
            return isActive ? ISOLATED_TIMEOUT.toMillis() : 0;
        }
    }

    private StateFileFaults() {}

    /**
     * In each language, one process stops between reading and writing the file while a device accepts newer versions.
     * After it has resumed, the device restarts, and its only mirror replays a version from the pause.
     */
    static void pauseStateHolders(ScenarioRun run, Fault.Action inner) throws IOException, InterruptedException {
        run.describeFault("paused holder of a state file", "");
        Device.Surroundings surroundings =
                run.devices.createSurroundings(run.listBackends().getFirst());
        var topology = new Device.Topology(1, false, false);
        Map<Device, Pause> pauseByDevice = new LinkedHashMap<>();
        for (Pause pause : List.of(new Pause(1, false), new Pause(2, false), new Pause(2, true))) {
            run.devices.openDevices(topology, run.random).forEach(device -> pauseByDevice.put(device, pause));
        }
        DevicePool.runConcurrently(List.copyOf(pauseByDevice.keySet()), device -> {
            try (device) {
                pauseHolder(run, device, surroundings, requireNonNull(pauseByDevice.get(device)));
            }
        });
        inner.runAction();
    }

    private static void pauseHolder(ScenarioRun run, Device device, Device.Surroundings surroundings, Pause pause)
            throws IOException, InterruptedException {
        var isolation = new Isolation();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                DriverProcess process = device.getReaders().startProcess();
                RecordingClient holder = device.getReaders()
                        .openClientInProcess(
                                device.getName(), process, pause.isIsolated() ? isolation : ResponseFault.NONE)) {
            holder.lookupVersion();
            if (pause.isIsolated()) {
                holder.permitFailures(ISOLATED_TIMEOUT);
            }
            process.pauseInStateUpdate(pause.updateCount());
            var resumed = new AtomicBoolean();
            Future<?> pausedLookup = executor.submit(() -> {
                while (!resumed.get()) {
                    // A new version makes the lookup write the file.
                    Thread.sleep(Duration.ofSeconds(2));
                    if (!resumed.get()) {
                        holder.lookupVersion();
                    }
                }
                return null;
            });
            Future<?> otherLookups;
            try {
                new Expectations(run.history)
                        .awaitStep(() -> process.isPaused() ? null : "no client updates its state file");
                isolation.isActive = true;
                Thread.sleep(Duration.ofSeconds(2));
                otherLookups = executor.submit(() -> {
                    // Closed before the holder resumes, because a client may write its floor again when it closes.
                    try (device) {
                        return device.runStep(new DeviceStep().repeatLookup(3).keepRecording(), surroundings);
                    }
                });
                Thread.sleep(PAUSE_DURATION);
            } finally {
                resumed.set(true);
                process.resumeProcess();
            }
            Futures.getChecked(pausedLookup, IOException.class);
            Futures.getChecked(otherLookups, IOException.class);
            device.runStep(
                    new DeviceStep()
                            .restart(DeviceStep.Restart.PROCESS)
                            .failMirrors(DeviceStep.ALL, NodeFault.REPLAY, DeviceStep.DateHeader.TRUE)
                            .failOrigins(NodeFault.REFUSE),
                    surroundings);
            isolation.isActive = false;
            holder.lookupVersion();
        }
    }
}
