package com.finchpost.origin.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BaseRetentionTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    /** One base a day, of the versions 0, 100 and so on, in two timelines. */
    private final List<Base> bases = LongStream.range(0, 5)
            .mapToObj(day ->
                    new Base(day, 0, 0, 100 * day, day * DAY_MILLIS, new Base.Cutoff(100 * day, day * DAY_MILLIS)))
            .toList();

    private final List<Timeline> timelines = Stream.of(bases.subList(0, 2), bases.subList(2, 5))
            .map(some -> new Timeline(new UUID(0, 0), some, List.of(Segment.createEmpty(0, 1)), 0, null))
            .toList();

    @Test
    void nothingIsKeptForFourDays() {
        assertThat(BaseRetention.findOldestKept(timelines, 0, 4 * DAY_MILLIS)).contains(bases.get(1));
        assertThat(BaseRetention.findOldestKept(timelines, 0, 5 * DAY_MILLIS)).contains(bases.get(2));
    }

    @Test
    void purgeKeepsOnlyLaterBases() {
        assertThat(BaseRetention.findOldestKept(timelines, 301, 4 * DAY_MILLIS)).contains(bases.get(4));
    }

    @Test
    void baseAfterTheSignedTimeIsKept() {
        assertThat(BaseRetention.findOldestKept(timelines, 0, -30 * DAY_MILLIS)).contains(bases.getFirst());
    }

    @Test
    void baseWithAHigherVersionDoesNotOutliveALaterBase() {
        List<Base> reused = List.of(bases.get(4), bases.get(1), bases.get(2));
        assertThat(BaseRetention.findOldestKept(List.of(timelines.getFirst().withBases(reused)), 101, 4 * DAY_MILLIS))
                .contains(bases.get(2));
    }

    @Test
    void nothingIsDeletedBeforeItsReplacementExists() {
        assertThat(BaseRetention.findOldestKept(timelines, 401, 4 * DAY_MILLIS)).isEmpty();
        assertThat(BaseRetention.findOldestKept(timelines, 0, 9 * DAY_MILLIS)).isEmpty();
    }
}
