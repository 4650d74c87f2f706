package com.finchpost.protocol.company;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AscendingIdsTest {
    private final Random random = new Random(1);

    @Test
    void textIdsConvertReversiblyAndSortFromNewestToOldest() {
        List<String> keys = Stream.generate(() -> createKey("R", "-.09:AZ_az", 6))
                .limit(2000)
                .distinct()
                .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
                .toList();

        List<String> convertedKeys =
                keys.stream().map(AscendingIds::complementKey).toList();

        assertThat(convertedKeys)
                .isSortedAccordingTo(Comparator.reverseOrder())
                .allMatch(AscendingIds::isConverted)
                .noneMatch(AscendingIds::isConvertible)
                .allMatch(key -> AscendingIds.decrementConvertedText(key).compareTo(key) < 0)
                .map(AscendingIds::complementKey)
                .isEqualTo(keys);
        assertThat(AscendingIds.complementKey("review/R17")).isEqualTo("review/0r96-Wwq");
    }

    @Test
    void allFormsOfAnIdHaveOneCanonicalKey() {
        for (int round = 0; round < 5000; round++) {
            for (String key : List.of(createKey("", "00145899", 22), createKey("0r97-", "-a0xyz", 3))) {
                List<String> forms = AscendingIds.listForms(key).stream()
                        .flatMap(form -> AscendingIds.listForms(form).stream())
                        .toList();
                assertThat(forms).map(AscendingIds::canonicalizeKey).containsOnly(AscendingIds.canonicalizeKey(key));
            }
        }
    }

    private String createKey(String idPrefix, String characters, int maxLength) {
        return random.ints(1 + random.nextInt(maxLength), 0, characters.length())
                .mapToObj(index -> characters.substring(index, index + 1))
                .collect(Collectors.joining("", CompanyKeys.REVIEW_PREFIX + idPrefix, ""));
    }
}
