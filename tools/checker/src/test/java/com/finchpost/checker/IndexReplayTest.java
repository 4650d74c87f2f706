package com.finchpost.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IndexReplayTest {
    private static final String ONE_STAR = "r\u00ffi\1\0\0";

    private final TestHistory history = new TestHistory();
    private final String root;

    /** Version 3 has 21 reviews, of which two have one star. Its root has no derived records. */
    IndexReplayTest() {
        for (String record : List.of("review/3=x", "review/7=x")) {
            history.addEvent(new Event.Facets(Value.of(record.getBytes(UTF_8)).digest(), 1, ""));
        }
        String reviews =
                IntStream.range(0, 21).mapToObj(id -> "review/" + id + "=x").collect(Collectors.joining(" "));
        history.addWrite("reviews", 30, Event.Outcome.ACKNOWLEDGED, 3, reviews);
        root = history.signRoot(3, 30);
    }

    @Test
    void rootWithoutTheIndexViolatesOneHistory() {
        lookupOneStarEntries("3", "7");
        assertThat(history.listViolatedPromises()).contains(Promise.ONE_HISTORY).doesNotContain(Promise.AUTHENTIC);
    }

    @Test
    void hiddenOneStarReviewViolatesAuthenticity() {
        lookupOneStarEntries("7");
        assertThat(history.listViolatedPromises()).contains(Promise.AUTHENTIC);
    }

    private void lookupOneStarEntries(String... ids) {
        List<Event.Row> rows = Stream.of(ids)
                .map(id -> new Event.Row(ONE_STAR + id, Value.of(new byte[0])))
                .toList();
        history.addLookup(
                "new", 35, root, new Event.Range(TestHistory.COMPANY, ONE_STAR, ONE_STAR + "\u00ff", 20, rows, null));
    }
}
