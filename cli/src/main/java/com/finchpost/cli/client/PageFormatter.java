package com.finchpost.cli.client;

import com.finchpost.cli.terminal.TerminalText;
import com.finchpost.client.CompanyPage;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.redirect.Resolution;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Formats a page for people. Record text is indented and escaped, so it cannot imitate the verification line. */
public final class PageFormatter {
    private static final String VALUE_INDENT = "    ";

    private PageFormatter() {}

    /** Formats the score and the first {@code reviewCount} reviews, ending with a line feed. */
    public static String formatPage(CompanyPage page, int reviewCount) {
        return formatPage(page, reviewCount, true, null);
    }

    /** Only a first page without reviews proves that the company has none. */
    static String formatPage(
            CompanyPage page, int reviewCount, boolean isFirstPage, LookupCommand.@Nullable CountsLine counts) {
        StringBuilder text = new StringBuilder("%s: verified at version %s, signed %s, from %s%n"
                .formatted(
                        page.company(),
                        page.version(),
                        page.signedAt(),
                        page.servedBy().id()));
        text.append(
                switch (page.timeSource()) {
                    case PROOF, DELEGATED_PROOF -> "";
                    case STORED_PROOF ->
                        "  no node could prove the time; its age is by an earlier proof and this device's clock\n";
                    case DEVICE_CLOCK -> "  no node could prove the time; its age is by this device's clock\n";
                });
        appendScore(text, page.score());
        if (counts != null) {
            appendCounts(text, counts);
        }
        List<CompanyPage.Review> reviews =
                page.reviews().stream().limit(reviewCount).toList();
        reviews.forEach(review -> appendRecord(text, review.key(), review.value()));
        if (reviews.isEmpty()) {
            String subject = counts == null || counts.total() == 0 ? "reviews" : "matching reviews";
            String absence = (isFirstPage ? "  no %s (proven absent)\n" : "  no further %s\n").formatted(subject);
            text.append(reviewCount > 0 ? absence : "");
        } else if (page.cursor() != null || page.reviews().size() > reviews.size()) {
            text.append("  next page: --after ")
                    .append(TerminalText.escapeControls(reviews.getLast().key()))
                    .append('\n');
        }
        return text.toString();
    }

    /** Returns one line per record that led to the page. Normalised names have no control characters. */
    static String formatResolution(Resolution resolution, Map<String, String> redirects) {
        String owner = resolution.owner();
        String seller = resolution.seller();
        StringBuilder text = new StringBuilder();
        if (!owner.equals(resolution.requested())) {
            text.append("%s is an alias of %s\n".formatted(resolution.requested(), owner));
        }
        if (seller != null) {
            text.append("the URL is a page of %s, a seller on %s\n".formatted(seller, owner));
            if (!seller.equals(resolution.company())) {
                text.append("%s is an alias of %s\n".formatted(seller, resolution.company()));
            }
        } else if (Redirect.decode(redirects.get(owner)) instanceof Redirect.Marketplace) {
            text.append("%s is a marketplace; these are its own records, not its sellers'\n".formatted(owner));
        }
        return text.toString();
    }

    /** Returns the requested name if an alias or rule led away from it, for {@code --json}. */
    static @Nullable String findRedirectedName(Resolution resolution) {
        return resolution.requested().equals(resolution.company()) && resolution.seller() == null
                ? null
                : resolution.requested();
    }

    private static void appendCounts(StringBuilder text, LookupCommand.CountsLine counts) {
        text.append("  matching reviews: %d of %d\n".formatted(counts.matching(), counts.total()));
        for (int rating = counts.ratings().size(); rating >= 1; rating--) {
            text.append("%srating %d: %d\n"
                    .formatted(VALUE_INDENT, rating, counts.ratings().get(rating - 1)));
        }
        counts.languages()
                .forEach((code, count) -> text.append("%slanguage %s: %d\n".formatted(VALUE_INDENT, code, count)));
    }

    static void appendScore(StringBuilder text, @Nullable String score) {
        if (score == null) {
            text.append("  no score (proven absent)\n");
        } else {
            appendRecord(text, "score", score);
        }
    }

    static void appendRecord(StringBuilder text, String key, String value) {
        text.append("  ").append(TerminalText.escapeControls(key)).append('\n');
        splitMembers(value).stream()
                .flatMap(String::lines)
                .forEach(line -> text.append(VALUE_INDENT)
                        .append(TerminalText.escapeControls(line))
                        .append('\n'));
    }

    /** Returns {@code name: value} for each member of a JSON object, and any other value unchanged. */
    private static List<String> splitMembers(String value) {
        try {
            JsonNode json = Json.MAPPER.readTree(value);
            if (!json.isObject() || json.isEmpty()) {
                return List.of(value);
            }
            return json.propertyStream()
                    .map(member -> member.getKey() + ": "
                            + (member.getValue().isString() ? member.getValue().stringValue() : member.getValue()))
                    .toList();
        } catch (JacksonException _) {
            return List.of(value);
        }
    }
}
