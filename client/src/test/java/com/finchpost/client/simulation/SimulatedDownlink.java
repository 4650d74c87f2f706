package com.finchpost.client.simulation;

import com.finchpost.client.simulation.SimulatedConnection.Request;
import java.util.ArrayList;
import java.util.List;

/** A link whose bandwidth is shared equally by the answers in transit. */
final class SimulatedDownlink {
    private static final int TICK_MILLIS = 50;

    /** Bytes, also the headers, are readable only when their TLS record is complete. */
    private static final int RECORD_BYTES = 16_384;

    private static final class Transfer {
        final Request request;
        final Runnable onArrival;
        double receivedBytes;

        Transfer(Request request, Runnable onArrival) {
            this.request = request;
            this.onArrival = onArrival;
        }
    }

    /** A browser does not close the connection of an aborted request. */
    boolean completesAbortedTransfers;

    private final EventQueue time;
    private final double bytesPerTick;
    private final int answerBytes;
    private final List<Transfer> transfers = new ArrayList<>();

    SimulatedDownlink(EventQueue time, int kilobitsPerSecond, int answerBytes) {
        this.time = time;
        this.answerBytes = answerBytes;
        bytesPerTick = kilobitsPerSecond / 8.0 * TICK_MILLIS;
        advanceTransfers();
    }

    void startTransfer(Request request, Runnable onArrival) {
        transfers.add(new Transfer(request, onArrival));
    }

    private void advanceTransfers() {
        transfers.removeIf(transfer ->
                transfer.receivedBytes >= answerBytes || (transfer.request.isDone && !completesAbortedTransfers));
        for (Transfer transfer : List.copyOf(transfers)) {
            int recordCount = (int) (transfer.receivedBytes / RECORD_BYTES);
            transfer.receivedBytes += bytesPerTick / transfers.size();
            if (transfer.receivedBytes >= answerBytes) {
                transfer.onArrival.run();
            } else if ((int) (transfer.receivedBytes / RECORD_BYTES) > recordCount) {
                transfer.request.reportProgress(transfer.request.onProgress);
            }
        }
        time.scheduleAction(TICK_MILLIS, this::advanceTransfers);
    }
}
