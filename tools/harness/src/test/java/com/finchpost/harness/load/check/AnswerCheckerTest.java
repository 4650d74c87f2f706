package com.finchpost.harness.load.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.time.TimeSource;
import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.index.ReviewFacets;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.WriteResult.Outcome;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerCheckerTest {
    private static final Dataset DATASET = new Dataset(3, 500);
    private static final NodeAddress NODE = new NodeAddress("mirror", "https://mirror.test", "near", 1);

    private final Table<String, String, String> records = TreeBasedTable.create();
    private final List<WrittenEdit> edits = new ArrayList<>();
    private final AnswerLog log = new AnswerLog();
    private ReviewFilter filter = ReviewFilter.ALL;

    @BeforeEach
    void importRecords() {
        LongStream.range(0, DATASET.recordCount())
                .mapToObj(DATASET::getRecord)
                .forEach(record -> records.put(record.company(), record.key(), record.value()));
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(ints = 1)
    void correctAnswersPassWhenRequestsOfOneVersionAreReordered(@Nullable Integer rating) {
        filter = new ReviewFilter(rating, null);
        for (long version = 1; version <= 30; version++) {
            applyRequest(version, version * 40 - 20, 20);
            applyRequest(version, version * 40 - 40, 20);
            for (int rank = 0; rank < DATASET.getCompanyCount(); rank++) {
                log.recordAnswer(rank, readPage(rank, version));
            }
        }
        assertThat(checkLog(edits.size())).isEqualTo(new AnswerChecker.Verdict(List.of(), 0));
    }

    @Test
    void importedPageAfterAnAcknowledgedEditIsWrong() {
        log.recordAnswer(0, readPage(0, 1));
        log.recordAnswer(0, readPage(0, 5));
        applyRequest(5, 0, 100);
        assertThat(checkLog(100).mismatches()).containsExactly(DATASET.getCompany(0) + " at version 5");
    }

    @Test
    void editBeforeItsAcknowledgedVersionIsWrong() {
        applyRequest(5, 0, 100);
        log.recordAnswer(0, readPage(0, 4));
        log.recordAnswer(0, readPage(0, 5));
        assertThat(checkLog(100).mismatches()).containsExactly(DATASET.getCompany(0) + " at version 4");
    }

    @Test
    void omittedReviewOfAnUneditedCompanyIsWrong() {
        records.remove(DATASET.getCompany(1), Dataset.getReviewKey(3));
        log.recordAnswer(1, readPage(1, 1));
        assertThat(checkLog(0).mismatches()).hasSize(1);
    }

    @Test
    void filteredPageThatLacksAOneStarReviewIsWrong() {
        filter = new ReviewFilter(1, null);
        records.remove(DATASET.getCompany(0), readPage(0, 1).reviews().getLast().key());
        log.recordAnswer(0, readPage(0, 1));

        assertThat(checkLog(0).mismatches()).hasSize(1);
    }

    @Test
    void editsBeyondAReadersLimitAreRefused() {
        applyRequest(1, 0, 10);
        assertThatThrownBy(() -> checkLog(9)).hasMessageContaining("edit limit of 9");
    }

    private void applyRequest(long version, long firstIndex, int count) {
        for (long index = firstIndex; index < firstIndex + count; index++) {
            Operation operation = DATASET.getEdit(index);
            if (operation.value() == null) {
                records.remove(operation.company(), operation.key());
            } else {
                records.put(operation.company(), operation.key(), operation.value());
            }
            edits.add(new WrittenEdit(index, firstIndex, Outcome.ACKNOWLEDGED, version, 0, 0));
        }
    }

    private CompanyPage readPage(int rank, long version) {
        String company = DATASET.getCompany(rank);
        List<CompanyPage.Review> reviews = records.row(company).entrySet().stream()
                .filter(record -> record.getKey().startsWith("review/"))
                .filter(record -> filter.matchesReview(ReviewFacets.parse(Bytes.ofUtf8(record.getValue()))))
                .limit(20)
                .map(record -> new CompanyPage.Review(record.getKey(), record.getValue()))
                .toList();
        return new CompanyPage(
                company, version, Instant.EPOCH, records.get(company, "score"), reviews, null, NODE, TimeSource.PROOF);
    }

    private AnswerChecker.Verdict checkLog(long editLimit) {
        return AnswerChecker.checkAnswers(DATASET, edits, List.of(log.compact(DATASET, editLimit, filter)));
    }
}
