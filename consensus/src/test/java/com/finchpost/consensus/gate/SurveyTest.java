package com.finchpost.consensus.gate;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.Member;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SurveyTest {
    private static LogReport createReport(long index, String memberIds) {
        List<Member> members = memberIds
                .chars()
                .mapToObj(id -> new Member(Character.toString(id), "127.0.0.1:0"))
                .toList();
        return new LogReport(
                new UUID(0, 0), new Watermark(1, new LogPosition(1, index)), null, false, members, List.of());
    }

    @ParameterizedTest
    @CsvSource({
        "a, a, 0, true",
        "abc, abc, 0, true",
        "abc, ab, 60, false",
        "abcde, abcde, 0, true",
        "abcde, abcd, 5, false",
        "abcde, abcd, 6, true",
        "abcde, abc, 60, false",
        "bcd, abc, 6, true",
        "bcd, ab, 60, false"
    })
    void surveyNeedsAnotherMemberOfEveryMajority(String members, String responders, int uptimeSeconds, boolean passes) {
        Map<String, LogReport> reports = responders
                .chars()
                .mapToObj(Character::toString)
                .collect(Collectors.toMap(id -> id, _ -> createReport(1, members)));

        assertThat(new Survey("a", reports).findWaitReason(Duration.ofSeconds(uptimeSeconds)) == null)
                .isEqualTo(passes);
    }

    @Test
    void newestLogDecidesTheMembershipAndTheFloor() {
        Survey survey = new Survey(
                "a", Map.of("a", createReport(1, "abc"), "b", createReport(9, "abd"), "c", createReport(2, "abc")));

        assertThat(survey.findWaitReason(Duration.ofMinutes(1))).contains("unreachable: [d]");
        assertThat(survey.computeFloor().position()).isEqualTo(new LogPosition(1, 9));
    }
}
