package com.finchpost.harness.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import java.time.LocalDate;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * A seeded review dataset with random access: any record is computed without the others, so a load generator can check
 * answers against 60M records that it does not store.
 *
 * <p>Companies are numbered by popularity rank from 0. A tenth of the records are scores. Reviews per company follow a
 * power law of the rank, and their sizes are log-normal, for a mean of 1.3 KB per record.
 */
public record Dataset(long seed, long recordCount) {
    /** None, because {@link #getEdit} may correct a review that an earlier edit took down. */
    public static final Set<Guard> EDIT_GUARDS = Set.of();

    private static final int RECORDS_PER_COMPANY = 10;

    /** Review counts fall as rank^-0.85: at 60M records, the first company has about a million reviews. */
    private static final double CUMULATIVE_EXPONENT = 0.15;

    private static final double MEDIAN_TEXT_LENGTH = 1130;
    private static final double TEXT_LENGTH_SIGMA = 0.6;
    private static final int MAX_TEXT_LENGTH = 20_000;

    /** Imported reviews count up from this id, and newer ones count down. */
    private static final long FIRST_REVIEW_ID = 5_000_000_000L;

    private static final LocalDate LATEST_REVIEW_DATE = LocalDate.of(2026, 12, 31);

    private enum Field {
        NAME,
        SCORE,
        REVIEW,
        EDIT
    }

    public Dataset {
        checkArgument(
                recordCount >= 1 && recordCount <= Integer.MAX_VALUE,
                "record count is %s; expected 1 to 2^31 - 1",
                recordCount);
    }

    public int getCompanyCount() {
        return (int) Math.ceilDiv(recordCount, RECORDS_PER_COMPANY);
    }

    /** Draws a company as reads do: Zipf 1.0 over the ranks. */
    public int sampleRank(RandomGenerator random) {
        return Zipf.sampleRank(random, getCompanyCount());
    }

    public String getCompany(int rank) {
        return getName(rank) + "-" + rank + ".example";
    }

    /** Returns a company that has no records, before or after any edit. */
    public String getAbsentCompany(int rank) {
        return getName(rank) + "-" + rank + "-absent.example";
    }

    /** Returns the number of imported reviews. */
    public int getReviewCount(int rank) {
        return (int) (countRecordsBefore(rank + 1) - countRecordsBefore(rank) - 1);
    }

    /** Returns the key of a company's imported review; index 0 is the newest. */
    public static String getReviewKey(long reviewIndex) {
        return CompanyKeys.REVIEW_PREFIX + (FIRST_REVIEW_ID + reviewIndex);
    }

    public String getScore(int rank) {
        return formatScore(rank, createRandom(Field.SCORE, rank));
    }

    public String getReview(int rank, int reviewIndex) {
        return formatReview(createRandom(Field.REVIEW, ((long) rank << Integer.SIZE) + reviewIndex), reviewIndex);
    }

    /** Returns a record by its index in company order. */
    public CompanyRecord getRecord(long recordIndex) {
        int rank = findRank(recordIndex);
        int reviewIndex = (int) (recordIndex - countRecordsBefore(rank) - 1);
        return reviewIndex < 0
                ? new CompanyRecord(getCompany(rank), CompanyKeys.SCORE, getScore(rank))
                : new CompanyRecord(getCompany(rank), getReviewKey(reviewIndex), getReview(rank, reviewIndex));
    }

    /**
     * Returns an edit of the endless edit stream: 45% new reviews, 35% score updates, 12% corrections and 8% takedowns.
     * A company is edited in proportion to its records.
     */
    public Operation getEdit(long editIndex) {
        RandomGenerator random = createRandom(Field.EDIT, editIndex);
        int rank = drawEditedRank(random);
        String company = getCompany(rank);
        int reviewIndex = random.nextInt(Math.max(1, getReviewCount(rank)));
        int percentile = random.nextInt(100);
        if (percentile < 45) {
            return Operation.ofPut(company, getReviewKey(-1 - editIndex), formatReview(random, 0));
        }
        if (percentile < 80) {
            return Operation.ofPut(company, CompanyKeys.SCORE, formatScore(rank, random));
        }
        String key = getReviewKey(reviewIndex);
        return percentile < 92
                ? Operation.ofPut(company, key, formatReview(random, reviewIndex))
                : Operation.ofDelete(company, key);
    }

    /** Returns the company rank of {@link #getEdit} without generating its value. */
    public int getEditedRank(long editIndex) {
        return drawEditedRank(createRandom(Field.EDIT, editIndex));
    }

    private int drawEditedRank(RandomGenerator random) {
        return findRank(random.nextLong(recordCount));
    }

    private long countRecordsBefore(int rank) {
        double fraction = integrateRanks(rank) / integrateRanks(getCompanyCount());
        return rank + Math.round((recordCount - getCompanyCount()) * fraction);
    }

    private static double integrateRanks(int rankCount) {
        // StrictMath: every machine must compute the same dataset.
        return StrictMath.pow(2.0 * rankCount + 1, CUMULATIVE_EXPONENT) - 1;
    }

    private int findRank(long recordIndex) {
        int low = 0;
        int high = getCompanyCount();
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (countRecordsBefore(middle) <= recordIndex) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private String getName(int rank) {
        return ProseGenerator.generateWord(createRandom(Field.NAME, rank));
    }

    private String formatScore(int rank, RandomGenerator random) {
        return ProseGenerator.appendCapitalized(new StringBuilder("{\"name\":\""), getName(rank))
                + "\",\"rating\":" + random.nextInt(100, 501) / 100.0
                + ",\"review_count\":" + getReviewCount(rank) + "}";
    }

    private static String formatReview(RandomGenerator random, int reviewIndex) {
        int textLength = (int) Math.min(
                MAX_TEXT_LENGTH, MEDIAN_TEXT_LENGTH * StrictMath.exp(TEXT_LENGTH_SIGMA * random.nextGaussian()));
        StringBuilder json = new StringBuilder(textLength + 200).append("{\"author\":\"");
        ProseGenerator.appendCapitalized(json, ProseGenerator.generateWord(random));
        json.append("\",\"rating\":").append(random.nextInt(1, 6));
        json.append(",\"date\":\"").append(LATEST_REVIEW_DATE.minusDays((long) (4 * Math.sqrt(reviewIndex))));
        ProseGenerator.appendProse(json.append("\",\"title\":\""), random, 24);
        ProseGenerator.appendProse(json.append("\",\"text\":\""), random, textLength);
        return json.append("\"}").toString();
    }

    private RandomGenerator createRandom(Field field, long index) {
        long fieldSeed = new SplittableRandom(seed ^ ((long) field.name().hashCode() << Integer.SIZE)).nextLong();
        return new SplittableRandom(new SplittableRandom(fieldSeed + index).nextLong());
    }
}
