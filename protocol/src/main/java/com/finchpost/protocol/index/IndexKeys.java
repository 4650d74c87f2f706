package com.finchpost.protocol.index;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.tree.RecordKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sort keys of derived records.
 *
 * <pre>
 * summary = "r" 0xFF "c"                        the value is an {@link IndexSummary}
 * entry   = "r" 0xFF "i" facets review_id       the value is empty
 * facets  = u8 rating language[2]               zeros for an absent component
 * </pre>
 *
 * Writers' keys are UTF-8, which never contains 0xFF, so no writer of any release can have used these. They sort between
 * the reviews and the score, which leaves the score's proof unchanged. Other third bytes are reserved.
 */
public final class IndexKeys {
    /** The lowest derived key. */
    public static final Bytes DERIVED_START = Bytes.wrap(new byte[] {'r', (byte) 0xFF});
    /** The lowest key above all derived ones. */
    public static final Bytes DERIVED_END = Bytes.ofUtf8("s");

    private static final Bytes SUMMARY = DERIVED_START.appendByte('c');
    private static final Bytes ENTRY_START = DERIVED_START.appendByte('i');
    private static final Bytes REVIEW_START = Bytes.ofUtf8(CompanyKeys.REVIEW_PREFIX);
    private static final String NO_LANGUAGE = "\0\0";
    /** Not above the length of {@link #REVIEW_START}, so that every review's entry has a legal key. */
    private static final int ENTRY_PREFIX_BYTES = 6;

    private IndexKeys() {}

    public static boolean isDerived(Bytes sortKey) {
        return hasPrefix(sortKey, DERIVED_START);
    }

    public static boolean isReview(Bytes sortKey) {
        return hasPrefix(sortKey, REVIEW_START);
    }

    public static RecordKey createSummaryKey(Hash company) {
        return new RecordKey(company, SUMMARY);
    }

    /** Returns the sort key of a review's entry in the index of {@code filter}. The entries have their reviews' order. */
    public static Bytes createEntryKey(ReviewFacets filter, Bytes reviewKey) {
        ByteWriter writer = new ByteWriter(reviewKey.length()).writeBytes(ENTRY_START.array());
        writeFacets(writer, filter.rating(), filter.language());
        return appendSuffix(writer, reviewKey, REVIEW_START.length());
    }

    /** Returns the sort key of the review that an entry names. */
    public static Bytes extractReviewKey(Bytes entryKey) {
        return appendSuffix(new ByteWriter().writeBytes(REVIEW_START.array()), entryKey, ENTRY_PREFIX_BYTES);
    }

    /** Returns the entries of {@code filter} for a range of reviews. */
    public static KeyRange createEntryRange(ReviewFilter filter, KeyRange reviews) {
        ReviewFacets facets = new ReviewFacets(filter.rating(), filter.language());
        return new KeyRange(
                reviews.partitionHash(),
                createEntryKey(facets, reviews.low()),
                createEntryKey(facets, reviews.high()),
                reviews.limit());
    }

    static ByteWriter writeFacets(ByteWriter writer, @Nullable Integer rating, @Nullable String language) {
        String code = requireNonNullElse(language, NO_LANGUAGE);
        return writer.writeU8(requireNonNullElse(rating, 0))
                .writeU8(code.charAt(0))
                .writeU8(code.charAt(1));
    }

    static ReviewFacets readFacets(ByteReader reader) throws VerificationException {
        int rating = reader.readVarint(ReviewFacets.MAX_RATING);
        String language = Bytes.wrap(reader.readBytes(NO_LANGUAGE.length())).toUtf8();
        return new ReviewFacets(rating == 0 ? null : rating, language.equals(NO_LANGUAGE) ? null : language);
    }

    private static Bytes appendSuffix(ByteWriter writer, Bytes key, int offset) {
        return Bytes.wrap(
                writer.writeBytes(key.array(), offset, key.length() - offset).toByteArray());
    }

    private static boolean hasPrefix(Bytes key, Bytes prefix) {
        return key.length() >= prefix.length()
                && Arrays.equals(key.array(), 0, prefix.length(), prefix.array(), 0, prefix.length());
    }
}
