package com.finchpost.harness.load.check;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.write.WriteResult.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Compares each observed page, at its lowest and highest version, with a replay of the acknowledged edits. */
public final class AnswerChecker {
    /**
     * The result of a check.
     *
     * @param mismatches a description of each wrong page
     * @param uncheckedCompanyCount the observed companies that have an edit with an unknown outcome
     */
    public record Verdict(List<String> mismatches, long uncheckedCompanyCount) {}

    private record Subject(int rank, ReviewFilter filter) {}

    private AnswerChecker() {}

    public static Verdict checkAnswers(Dataset dataset, List<WrittenEdit> edits, List<StoredAnswers> answers) {
        long editCount =
                edits.stream().mapToLong(edit -> edit.editIndex() + 1).max().orElse(0);
        answers.forEach(stored -> checkArgument(
                editCount <= stored.editLimit(),
                "%s edits were written, but a reader kept its answers only for an edit limit of %s",
                editCount,
                stored.editLimit()));
        Map<Integer, List<WrittenEdit>> acknowledged = groupByRank(dataset, edits, Outcome.ACKNOWLEDGED);
        Set<Integer> uncertainRanks =
                groupByRank(dataset, edits, Outcome.UNKNOWN).keySet();
        Map<Subject, List<Observation>> observations = new HashMap<>();
        for (StoredAnswers stored : answers) {
            stored.listObservations()
                    .forEach(seen -> observations
                            .computeIfAbsent(new Subject(seen.rank(), stored.filter()), _ -> new ArrayList<>())
                            .add(seen));
        }
        List<String> mismatches = observations.entrySet().parallelStream()
                .filter(pages -> !uncertainRanks.contains(pages.getKey().rank()))
                .flatMap(pages -> checkCompany(
                        dataset,
                        pages.getKey().rank(),
                        pages.getKey().filter(),
                        acknowledged.getOrDefault(pages.getKey().rank(), List.of()),
                        pages.getValue()))
                .toList();
        return new Verdict(
                mismatches,
                observations.keySet().stream()
                        .map(Subject::rank)
                        .filter(uncertainRanks::contains)
                        .distinct()
                        .count());
    }

    private static Map<Integer, List<WrittenEdit>> groupByRank(
            Dataset dataset, List<WrittenEdit> edits, Outcome outcome) {
        return edits.stream()
                .filter(edit -> edit.outcome() == outcome)
                .collect(Collectors.groupingBy(edit -> dataset.getEditedRank(edit.editIndex())));
    }

    private static Stream<String> checkCompany(
            Dataset dataset,
            int rank,
            ReviewFilter filter,
            List<WrittenEdit> acknowledged,
            List<Observation> observations) {
        NavigableMap<Long, Set<Integer>> expected = CompanyModel.replayEdits(dataset, rank, filter, acknowledged);
        int importedDigest = CompanyModel.digestImportedPage(dataset, rank, filter);
        return observations.stream()
                .flatMap(seen -> LongStream.of(seen.firstVersion(), seen.lastVersion())
                        .filter(version -> !requireNonNull(expected.floorEntry(version))
                                .getValue()
                                .contains(seen.digestDifference() ^ importedDigest))
                        .limit(1)
                        .mapToObj(version -> dataset.getCompany(rank) + " at version " + version));
    }
}
