package com.finchpost.server.admission;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.finchpost.files.DurableFiles;
import com.finchpost.server.Metrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's sent and received bytes in the current UTC month, kept in a file across restarts. A crash loses the count of
 * at most {@link #SAVE_AFTER_BYTES} plus the bytes since the last {@link #update}. Thread-safe.
 */
public final class MonthlyTraffic {
    public static final String EXHAUSTED_MESSAGE = "monthly_traffic_gb is exhausted until the next UTC month";

    private static final Logger LOG = LoggerFactory.getLogger(MonthlyTraffic.class);
    private static final String MONTH_PATTERN = "(\\d{4}-(?:0[1-9]|1[0-2]))";

    /** Format 2 may have a line for the {@link PreviousMonth}. */
    private static final Pattern FILE_FORMAT = Pattern.compile(
            "finchpost traffic [12]\n" + MONTH_PATTERN + " (\\d{1,18})\n(?:" + MONTH_PATTERN + " (-?\\d{1,18})\n)?");

    /** A month that starts within this time of the last update has started by itself, not by a step of the clock. */
    private static final Duration MAX_UPDATE_INTERVAL = Duration.ofMinutes(10);

    private static final long SAVE_AFTER_BYTES = 16 << 20;

    /** Service ends at this fraction of the cap. The rest covers transfers in progress and the refusals. */
    private static final double SERVICE_FRACTION = 0.98;

    /** The month's bytes are {@code offsetBytes} plus the meter's count. */
    private record Period(YearMonth month, long offsetBytes) {}

    /** The month that the clock showed before. If the clock returns to it, the count changes by {@code adjustmentBytes}. */
    private record PreviousMonth(YearMonth month, long adjustmentBytes) {}

    private final Path file;
    private final long capBytes;
    private final LongSupplier meteredBytes;
    private final Clock clock;
    private volatile Period period;
    private @Nullable PreviousMonth previous;
    private Instant lastUpdate = Instant.EPOCH;
    private long savedBytes;
    private boolean closed;

    private MonthlyTraffic(Path file, long capBytes, LongSupplier meteredBytes, Clock clock, Period period) {
        this.file = file;
        this.capBytes = capBytes;
        this.meteredBytes = meteredBytes;
        this.clock = clock;
        this.period = period;
        this.savedBytes = period.offsetBytes();
    }

    /**
     * Continues the count in {@code file}, if it exists. A damaged file must not stop an unattended node, so it counts
     * as the share of the cap for the month's elapsed days.
     *
     * @param meteredBytes the node's bytes since it started
     */
    public static MonthlyTraffic open(Path file, @Nullable Double capGb, LongSupplier meteredBytes, Clock clock)
            throws IOException {
        long capBytes = capGb == null ? Long.MAX_VALUE : (long) (capGb * 1e9);
        Period period = new Period(getMonth(clock.instant()), 0);
        PreviousMonth previous = null;
        if (Files.exists(file)) {
            Matcher matcher = FILE_FORMAT.matcher(Files.readString(file, ISO_8859_1));
            if (matcher.matches()) {
                period = new Period(YearMonth.parse(matcher.group(1)), Long.parseLong(matcher.group(2)));
                if (matcher.group(3) != null) {
                    previous = new PreviousMonth(YearMonth.parse(matcher.group(3)), Long.parseLong(matcher.group(4)));
                }
            } else {
                int elapsedDays = clock.instant().atOffset(ZoneOffset.UTC).getDayOfMonth() - 1;
                period = new Period(
                        period.month(),
                        capGb == null ? 0 : capBytes / period.month().lengthOfMonth() * elapsedDays);
                LOG.warn("{} is not a traffic count of format 1 or 2; assuming {} bytes", file, period.offsetBytes());
            }
        }
        MonthlyTraffic traffic = new MonthlyTraffic(file, capBytes, meteredBytes, clock, period);
        traffic.previous = previous;
        traffic.update();
        return traffic;
    }

    public void registerMetrics(Metrics metrics) {
        metrics.registerGauge("finchpost_monthly_traffic_bytes", "Bytes sent and received in this UTC month.", () ->
                (double) getUsedBytes());
        getCapBytes()
                .ifPresent(cap -> metrics.registerGauge(
                        "finchpost_monthly_traffic_cap_bytes", "monthly_traffic_gb in bytes.", () -> (double) cap));
    }

    public long getUsedBytes() {
        return period.offsetBytes() + meteredBytes.getAsLong();
    }

    public OptionalLong getCapBytes() {
        return capBytes == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(capBytes);
    }

    /** Returns whether the node has stopped serving and sending requests for the rest of the month. */
    public boolean isExhausted() {
        return capBytes != Long.MAX_VALUE && getUsedBytes() >= capBytes * SERVICE_FRACTION;
    }

    /** Returns whether no bytes are left even for refusing requests. */
    public boolean isExceeded() {
        return capBytes != Long.MAX_VALUE && getUsedBytes() >= capBytes;
    }

    /** Starts a new count if the month has changed, and saves the count if it has grown enough. May block. */
    public synchronized void update() {
        Instant now = clock.instant();
        YearMonth month = getMonth(now);
        if (!month.equals(period.month())) {
            changeMonth(month, now.isAfter(lastUpdate) && now.isBefore(lastUpdate.plus(MAX_UPDATE_INTERVAL)));
            saveCount();
        } else if (getUsedBytes() - savedBytes > Math.min(SAVE_AFTER_BYTES, capBytes / 1000)) {
            saveCount();
        }
        lastUpdate = now;
    }

    /** Only a later month starts a new count, and a clock that returns from a wrong month finds its count again. */
    private void changeMonth(YearMonth month, boolean startedByItself) {
        long usedBytes = getUsedBytes();
        long newBytes = month.isAfter(period.month()) ? 0 : usedBytes;
        if (!startedByItself && previous != null && previous.month().equals(month)) {
            newBytes = Math.max(0, usedBytes + previous.adjustmentBytes());
        }
        previous = new PreviousMonth(period.month(), usedBytes - newBytes);
        period = new Period(month, period.offsetBytes() - usedBytes + newBytes);
    }

    /** Saves the count for the last time. */
    public synchronized void close() {
        if (getUsedBytes() != savedBytes) {
            saveCount();
        }
        closed = true;
    }

    private void saveCount() {
        if (closed) {
            return;
        }
        savedBytes = getUsedBytes();
        try {
            String text = "finchpost traffic 2\n" + period.month() + " " + savedBytes + "\n"
                    + (previous == null ? "" : previous.month() + " " + previous.adjustmentBytes() + "\n");
            DurableFiles.writeFile(file, text.getBytes(US_ASCII));
        } catch (IOException e) {
            LOG.warn("Cannot save the monthly traffic count to {}: {}", file, e.toString());
        }
    }

    private static YearMonth getMonth(Instant instant) {
        return YearMonth.from(instant.atOffset(ZoneOffset.UTC));
    }
}
