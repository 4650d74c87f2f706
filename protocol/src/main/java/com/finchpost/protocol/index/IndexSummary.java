package com.finchpost.protocol.index;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyKeys;
import com.google.common.collect.ImmutableMultiset;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The record that says which of a company's reviews are indexed, and counts those. A company without it has no entries.
 *
 * <pre>
 * summary = u8 format (1) || u8 length || backfill_key || (facets || varint count)...     by ascending facets
 * </pre>
 *
 * At most 4,062 combinations of facets exist, so the value is always within its limit.
 *
 * @param backfillKey only the reviews below this sort key are indexed so far; null if all are
 */
public record IndexSummary(ReviewCounts counts, @Nullable Bytes backfillKey) {
    /** A company needs no index unless its reviews fill a range with this limit, as the usual first page has. */
    public static final int SCAN_LIMIT = 20;

    private static final int SCAN_BYTES = 160 * 1024;
    private static final int FORMAT = 1;
    private static final Comparator<ReviewFacets> ORDER = comparing(
                    (ReviewFacets facets) -> requireNonNullElse(facets.rating(), 0))
            .thenComparing(facets -> requireNonNullElse(facets.language(), ""));

    public static boolean needsIndex(long reviewCount, long valueBytes) {
        return reviewCount >= SCAN_LIMIT || valueBytes >= SCAN_BYTES;
    }

    public static IndexSummary decode(Bytes encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded.array());
        reader.expectFormat("index summary", FORMAT);
        Bytes backfillKey = reader.readU8Prefixed();
        ImmutableMultiset.Builder<ReviewFacets> facets = ImmutableMultiset.builder();
        while (reader.getRemaining() > 0) {
            facets.addCopies(IndexKeys.readFacets(reader), reader.readVarint(Integer.MAX_VALUE));
        }
        return new IndexSummary(new ReviewCounts(facets.build()), backfillKey.length() == 0 ? null : backfillKey);
    }

    public boolean isComplete() {
        return backfillKey == null;
    }

    /** Returns false if no review can be counted by facets that only {@link ReviewFacets#parseLiterally} gives it. */
    public boolean mayHaveLiteralFacets() {
        return counts.facets().elementSet().stream()
                .anyMatch(facets -> facets.rating() == null || facets.hasDeprecatedLanguage());
    }

    /** No filter selects a deprecated language code, so an index that still has one is incomplete for a client. */
    public IndexSummary excludeDeprecatedIndex() {
        return counts.facets().elementSet().stream().anyMatch(ReviewFacets::hasDeprecatedLanguage)
                ? new IndexSummary(ReviewCounts.of(List.of()), Bytes.ofUtf8(CompanyKeys.REVIEW_PREFIX))
                : this;
    }

    public boolean coversReview(Bytes reviewKey) {
        return backfillKey == null || reviewKey.compareTo(backfillKey) < 0;
    }

    public Bytes encode() {
        ByteWriter writer =
                new ByteWriter().writeU8(FORMAT).writeU8Prefixed(requireNonNullElse(backfillKey, Bytes.EMPTY));
        counts.facets().elementSet().stream()
                .sorted(ORDER)
                .forEach(facets -> IndexKeys.writeFacets(writer, facets.rating(), facets.language())
                        .writeVarint(counts.facets().count(facets)));
        return Bytes.wrap(writer.toByteArray());
    }
}
