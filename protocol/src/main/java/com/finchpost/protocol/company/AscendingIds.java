package com.finchpost.protocol.company;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The two forms of an integer review id: as a database has it, and converted to its nines' complement in 20 digits, which
 * sorts from newest to oldest. Both denote one review. The takedown guard uses this, so it is part of the log format.
 */
public final class AscendingIds {
    /** Fits every 64-bit id. */
    public static final int DIGIT_COUNT = 20;

    private static final Pattern INTEGER_KEY = Pattern.compile(CompanyKeys.REVIEW_PREFIX + "[0-9]{1,20}");

    /** The complement of every 64-bit id starts with 8 or 9. */
    private static final Pattern CONVERTED_KEY = Pattern.compile(CompanyKeys.REVIEW_PREFIX + "[89][0-9]{19}");

    private AscendingIds() {}

    public static boolean isConverted(String key) {
        return CONVERTED_KEY.matcher(key).matches();
    }

    public static boolean isConvertible(String key) {
        return INTEGER_KEY.matcher(key).matches() && !isConverted(key);
    }

    /** Returns the complement of {@code key}, which must have an integer id. */
    public static String complementKey(String key) {
        StringBuilder complement = new StringBuilder(CompanyKeys.REVIEW_PREFIX);
        Strings.padStart(key.substring(CompanyKeys.REVIEW_PREFIX.length()), DIGIT_COUNT, '0')
                .chars()
                .forEach(digit -> complement.append('9' - digit));
        return complement.toString();
    }

    /** Returns {@code key} and the other keys of its review. A converted id has one for each count of leading zeros. */
    public static List<String> listForms(String key) {
        List<String> forms = new ArrayList<>(List.of(key));
        if (isConvertible(key)) {
            forms.add(complementKey(key));
        } else if (isConverted(key)) {
            String id = complementKey(key).substring(CompanyKeys.REVIEW_PREFIX.length());
            for (int start = 0; start < DIGIT_COUNT && (start == 0 || id.charAt(start - 1) == '0'); start++) {
                forms.add(CompanyKeys.REVIEW_PREFIX + id.substring(start));
            }
        }
        return forms;
    }
}
