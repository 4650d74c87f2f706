package com.finchpost.protocol.company;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The two forms of a review id that grows over time: as a database has it, and converted to a complement that sorts from
 * newest to oldest. Both denote one review. The takedown guard uses this, so it is part of the log format.
 *
 * <ul>
 *   <li>An integer id becomes its nines' complement in 20 digits: 17 becomes 99999999999999999982.
 *   <li>A text id becomes {@code 0r}, 99 less its length, a hyphen, and each character's mirror image in {@link #ALPHABET}:
 *       R17 becomes 0r96-Wwq. So a longer id is newer, as R100 is newer than R99.
 * </ul>
 */
public final class AscendingIds {
    /** Fits every 64-bit id. */
    private static final int DIGIT_COUNT = 20;

    private static final int MAX_TEXT_LENGTH = 99;

    /** In ascending order. A shell needs no quotes for these characters. */
    private static final String ALPHABET = "-.0123456789:ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";

    private static final Pattern INTEGER_KEY = Pattern.compile(CompanyKeys.REVIEW_PREFIX + "[0-9]{1,20}");

    /** The complement of every 64-bit id starts with 8 or 9. */
    private static final Pattern CONVERTED_INTEGER_KEY = Pattern.compile(CompanyKeys.REVIEW_PREFIX + "[89][0-9]{19}");

    private static final String TEXT_PREFIX = CompanyKeys.REVIEW_PREFIX + "0r";
    private static final int TEXT_INDEX = TEXT_PREFIX.length() + "99-".length();
    private static final Pattern TEXT_KEY = Pattern.compile(
            CompanyKeys.REVIEW_PREFIX + "(?![0-9]{1,20}$|0r[0-9]{2}-)[" + ALPHABET + "]{1," + MAX_TEXT_LENGTH + "}");

    private AscendingIds() {}

    public static boolean isInteger(String key) {
        return INTEGER_KEY.matcher(key).matches();
    }

    public static boolean isConverted(String key) {
        return CONVERTED_INTEGER_KEY.matcher(key).matches() || isConvertedText(key);
    }

    public static boolean isConvertible(String key) {
        return isInteger(key) ? !isConverted(key) : TEXT_KEY.matcher(key).matches();
    }

    /** Returns the other form of {@code key}, which must be convertible or converted. */
    public static String complementKey(String key) {
        String id = key.substring(CompanyKeys.REVIEW_PREFIX.length());
        if (isInteger(key)) {
            StringBuilder complement = new StringBuilder(CompanyKeys.REVIEW_PREFIX);
            Strings.padStart(id, DIGIT_COUNT, '0').chars().forEach(digit -> complement.append('9' - digit));
            return complement.toString();
        }
        return isConvertedText(key)
                ? CompanyKeys.REVIEW_PREFIX + complementText(key.substring(TEXT_INDEX))
                : formatTextPrefix(id.length()) + complementText(id);
    }

    /** Returns {@code key} and the other keys of its review. A converted integer has one for each count of leading zeros. */
    public static List<String> listForms(String key) {
        List<String> forms = new ArrayList<>(List.of(key));
        if (isConvertible(key) || isConvertedText(key)) {
            forms.add(complementKey(key));
        } else if (isConverted(key)) {
            String id = complementKey(key).substring(CompanyKeys.REVIEW_PREFIX.length());
            for (int start = 0; start < DIGIT_COUNT && (start == 0 || id.charAt(start - 1) == '0'); start++) {
                forms.add(CompanyKeys.REVIEW_PREFIX + id.substring(start));
            }
        }
        return forms;
    }

    /** Returns a key that is the same for all of {@link #listForms}. */
    public static String canonicalizeKey(String key) {
        if (!isInteger(key)) {
            return isConvertedText(key) ? complementKey(key) : key;
        }
        String complement = complementKey(key);
        return complement.charAt(CompanyKeys.REVIEW_PREFIX.length()) >= '5' ? complement : complementKey(complement);
    }

    /** Returns the highest key of the same length that sorts before the converted text id {@code key}. */
    public static String decrementConvertedText(String key) {
        char[] characters = key.toCharArray();
        int index = characters.length - 1;
        for (; characters[index] == ALPHABET.charAt(0); index--) {
            characters[index] = ALPHABET.charAt(ALPHABET.length() - 1);
        }
        characters[index] = ALPHABET.charAt(ALPHABET.indexOf(characters[index]) - 1);
        return new String(characters);
    }

    public static boolean isConvertedText(String key) {
        return key.startsWith(TEXT_PREFIX)
                && key.length() > TEXT_INDEX
                && key.startsWith(formatTextPrefix(key.length() - TEXT_INDEX))
                && key.chars().skip(TEXT_INDEX).allMatch(character -> ALPHABET.indexOf(character) >= 0)
                && TEXT_KEY.matcher(CompanyKeys.REVIEW_PREFIX + complementText(key.substring(TEXT_INDEX)))
                        .matches();
    }

    private static String formatTextPrefix(int idLength) {
        return TEXT_PREFIX + Strings.padStart(Integer.toString(MAX_TEXT_LENGTH - idLength), 2, '0') + "-";
    }

    private static String complementText(String text) {
        StringBuilder complement = new StringBuilder();
        text.chars()
                .forEach(character ->
                        complement.append(ALPHABET.charAt(ALPHABET.length() - 1 - ALPHABET.indexOf(character))));
        return complement.toString();
    }
}
