package com.finchpost.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The events of one network, from one or more recorders. */
public final class History {
    static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .build();

    private final Map<Class<?>, List<Event>> eventsByType;
    private final long startTime;
    private final List<Event.TimeJump> jumps;
    private final List<Event.Restore> restores;

    public History(List<Event> events) {
        eventsByType = events.stream().collect(Collectors.groupingBy(Event::getClass));
        jumps = listEvents(Event.TimeJump.class);
        restores = listEvents(Event.Restore.class);
        startTime = listEvents(Event.Start.class).stream()
                .mapToLong(Event.Start::time)
                .min()
                .orElseThrow();
    }

    /** Refuses an incomplete file, whose missing writes would make correct answers look wrong. */
    public static History readFiles(List<Path> files) throws IOException {
        List<Event> events = new ArrayList<>();
        for (Path file : files) {
            try (InputStream input = Files.newInputStream(file)) {
                events.addAll(readEvents(file, input));
            }
        }
        return new History(events);
    }

    /** Returns the events of {@code type} in file order. */
    public <T extends Event> List<T> listEvents(Class<T> type) {
        return eventsByType.getOrDefault(type, List.of()).stream()
                .map(type::cast)
                .toList();
    }

    public long getStartTime() {
        return startTime;
    }

    public long getEndTime() {
        return listEvents(Event.End.class).stream()
                .mapToLong(Event.End::time)
                .max()
                .orElseThrow();
    }

    boolean isExclusive() {
        return listEvents(Event.Start.class).stream().allMatch(Event.Start::exclusive);
    }

    boolean isLostVersion(long version) {
        return restores.stream().anyMatch(restore -> restore.hasLost(version));
    }

    /** Returns the replies in file order, without the acknowledgements that a restore has voided. */
    List<Event.Reply> listValidReplies() {
        return listEvents(Event.Reply.class).stream()
                .filter(reply -> !isLostVersion(reply.version()))
                .toList();
    }

    String formatTime(long time) {
        return String.format(Locale.ROOT, "%.3f s", (time - startTime) / 1e6);
    }

    String describeLookup(Event.Lookup lookup) {
        return "the answer to " + lookup.client() + " from " + lookup.node() + " at " + formatTime(lookup.end());
    }

    /** Returns the recorder's {@code time} plus the {@link Event.TimeJump}s up to it. */
    long computeTrueTime(long time) {
        return time
                + jumps.stream()
                        .filter(jump -> jump.time() <= time)
                        .mapToLong(Event.TimeJump::micros)
                        .sum();
    }

    static boolean isGzipped(Path file) {
        return file.toString().endsWith(".gz");
    }

    private static List<Event> readEvents(Path file, InputStream input) throws IOException {
        List<Event> events = new ArrayList<>();
        try (var reader = new BufferedReader(
                new InputStreamReader(isGzipped(file) ? new GZIPInputStream(input) : input, UTF_8))) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                events.add(MAPPER.readValue(line, Event.class));
                if (!(events.getFirst() instanceof Event.Start start) || start.format() != Event.FORMAT) {
                    throw new IOException("expected a start event with format " + Event.FORMAT);
                }
            }
            if (events.isEmpty() || !(events.getLast() instanceof Event.End)) {
                throw new IOException("expected an end event; the recorder did not finish");
            }
            return events;
        } catch (IOException | JacksonException e) {
            throw new IOException(file + ":" + (events.size() + 1) + ": " + e.getMessage(), e);
        }
    }
}
