package com.finchpost.harness.load.check;

import com.finchpost.protocol.index.ReviewFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * {@link Observation}s in rank order, as columns, which compress to a few bytes each.
 *
 * @param editLimit the observations omit correct answers about companies that no edit below this index changes
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredAnswers(
        long editLimit,
        ReviewFilter filter,
        int[] rankDeltas,
        int[] digestDifferences,
        long[] firstVersions,
        long[] versionSpans) {
    static StoredAnswers of(long editLimit, ReviewFilter filter, List<Observation> sorted) {
        return new StoredAnswers(
                editLimit,
                filter,
                IntStream.range(0, sorted.size())
                        .map(index -> sorted.get(index).rank()
                                - (index == 0 ? 0 : sorted.get(index - 1).rank()))
                        .toArray(),
                sorted.stream().mapToInt(Observation::digestDifference).toArray(),
                sorted.stream().mapToLong(Observation::firstVersion).toArray(),
                sorted.stream()
                        .mapToLong(seen -> seen.lastVersion() - seen.firstVersion())
                        .toArray());
    }

    List<Observation> listObservations() {
        List<Observation> observations = new ArrayList<>(rankDeltas.length);
        int rank = 0;
        for (int index = 0; index < rankDeltas.length; index++) {
            rank += rankDeltas[index];
            observations.add(new Observation(
                    rank, digestDifferences[index], firstVersions[index], firstVersions[index] + versionSpans[index]));
        }
        return observations;
    }
}
