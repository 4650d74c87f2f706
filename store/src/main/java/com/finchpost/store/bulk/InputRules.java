package com.finchpost.store.bulk;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.files.LineErrors;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.company.SellerName;
import com.finchpost.protocol.redirect.Redirect;
import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * How the commands read records. The write API stores any key under any host name; these rules refuse what no lookup
 * would find, what would be found under another company, or what the extension cannot display. Each component is a command-line flag.
 *
 * @param ascendingIds whether review ids ascend from oldest to newest, as in a database
 */
public record InputRules(
        boolean allowAnyKey,
        boolean allowAnyValue,
        boolean allowDotlessCompany,
        boolean allowMergedCompanies,
        boolean allowUnorderedIds,
        boolean ascendingIds) {
    public static final InputRules DEFAULT = new InputRules(false, false, false, false, false, false);

    /** White space of any script, controls, and format characters such as the zero-width space. */
    private static final Pattern INVISIBLE = Pattern.compile("[\\p{Z}\\p{Cc}\\p{Cf}]");

    private static final int MAX_QUOTED_LENGTH = 200;

    /** Returns whether {@code key} is {@code score}, {@code redirect}, or {@code review/} and an id without surrounding spaces. */
    public static boolean isStandardKey(String key) {
        int idIndex = CompanyKeys.REVIEW_PREFIX.length();
        return key.equals(CompanyKeys.SCORE)
                || key.equals(Redirect.KEY)
                || (key.startsWith(CompanyKeys.REVIEW_PREFIX)
                        && key.length() > idIndex
                        && isVisible(key.charAt(idIndex))
                        && isVisible(key.charAt(key.length() - 1)));
    }

    /** Throws {@link IllegalArgumentException} for a path or a user name, which may denote a seller on a marketplace. */
    public CompanyId parseCompany(String input) {
        CompanyId company = CompanyId.parse(input);
        if (allowMergedCompanies || input.equals(company.name())) {
            return company;
        }
        boolean hasPath = !CompanyHost.extractPath(input).isEmpty();
        if (!hasPath && !input.contains("@")) {
            return company;
        }
        // A mistyped scheme, as in "htps:/shop.example", parses as a host with a path.
        checkDot(company);
        throw new IllegalArgumentException(
                "company '%s' has %s, but records belong to the whole host; write '%s' if you mean that, or '%3$s~ID' for a seller (--allow-merged-companies accepts it)"
                        .formatted(
                                Ascii.truncate(input, MAX_QUOTED_LENGTH, "..."),
                                hasPath ? "a path" : "a user name",
                                company));
    }

    /** Throws {@link IllegalArgumentException} if a record must not be stored under {@code company} and {@code key}. */
    public void checkPut(CompanyId company, String key) {
        checkDot(company);
        checkArgument(
                allowAnyKey || isStandardKey(key),
                "key '%s' is neither 'score' nor 'review/ID' with no space around ID (--allow-any-key accepts it)",
                key);
    }

    /** Throws {@link IllegalArgumentException} if {@code value} is JSON, but not of the form that {@code key} has. */
    public void checkValue(String key, String value) {
        try {
            if (key.equals(Redirect.KEY)) {
                checkRedirect(value);
            } else if (!allowAnyValue) {
                ValueForms.checkRecordValue(key, value);
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "value of '" + key + "': " + e.getMessage() + " (--allow-any-value accepts it)", e);
        }
    }

    /** An export may have a suspended alias. */
    private void checkRedirect(String value) {
        if (Redirect.hasKeyword(value) || !(allowAnyValue || value.startsWith(Redirect.SUSPENDED_PREFIX))) {
            Redirect.checkValue(value);
        }
        if (!allowAnyValue) {
            Redirect.checkRules(value);
        }
    }

    private void checkDot(CompanyId company) {
        checkArgument(
                allowDotlessCompany
                        || company.name() == null
                        || SellerName.extractHost(company.name()).contains("."),
                "company '%s' has no dot; expected a host name or a complete URL (--allow-dotless-company accepts it)",
                company);
    }

    /** Returns the checks that compare the records of one company. */
    public List<CompanyCheck> createChecks(LineErrors errors) {
        return createChecks(errors, _ -> ascendingIds);
    }

    /** The same for a dump. It can be an export, which has converted ids. */
    List<CompanyCheck> createDumpChecks(LineErrors errors) {
        return createChecks(errors, key -> ascendingIds || AscendingIds.isConverted(key));
    }

    private List<CompanyCheck> createChecks(LineErrors errors, Predicate<String> isConverted) {
        List<CompanyCheck> checks = new ArrayList<>();
        if (!allowMergedCompanies) {
            checks.add(new MergeDetector(errors));
        }
        if (!allowUnorderedIds) {
            checks.add(new IdOrderDetector(errors, isConverted));
        }
        return checks;
    }

    /** Returns the stored key. An ascending id becomes its {@linkplain AscendingIds complement}, which sorts from newest to oldest. */
    public String convertKey(String key) {
        if (!ascendingIds || !key.startsWith(CompanyKeys.REVIEW_PREFIX)) {
            return key;
        }
        String id = key.substring(CompanyKeys.REVIEW_PREFIX.length());
        checkArgument(!AscendingIds.isConverted(key), "review id '%s' is already converted; omit --ascending-ids", id);
        checkArgument(
                AscendingIds.isConvertible(key),
                "review id '%s' is not 1 to 99 letters, digits and characters of '-.:_', as --ascending-ids requires",
                id);
        return AscendingIds.complementKey(key);
    }

    private static boolean isVisible(char character) {
        return (character > ' ' && character <= '~')
                || !INVISIBLE.matcher(String.valueOf(character)).matches();
    }
}
