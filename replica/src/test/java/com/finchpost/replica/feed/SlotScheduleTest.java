package com.finchpost.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlotScheduleTest {
    private static final List<DirectoryEntry> MIRRORS = FeedFixtures.createEntries("mirror", 512);
    private static final List<DirectoryEntry> ORIGINS = FeedFixtures.createEntries("origin", 5);

    private final SlotSchedule schedule = new SlotSchedule(MIRRORS, ORIGINS);

    @Test
    void everyHolderOfAShardGetsTheSameSlotTime() {
        Multiset<String> slotSeconds = HashMultiset.create();
        for (long timeMillis = 0; timeMillis < 32 * SlotSchedule.TERM_MILLIS; timeMillis += 1_000) {
            schedule.getSlots(Topics.ofShard(3), timeMillis).forEach(slot -> slotSeconds.add(slot.mirrorId()));
        }

        assertThat(slotSeconds.elementSet())
                .containsExactlyInAnyOrderElementsOf(MIRRORS.stream()
                        .filter(mirror -> mirror.shards().contains(3))
                        .map(DirectoryEntry::id)
                        .toList());
        assertThat(slotSeconds.entrySet()).extracting(Multiset.Entry::getCount).containsOnly(72);
    }

    @Test
    void lostRegionMovesOnlyItsOwnSlotsAndSpreadsThem() {
        var degraded = new SlotSchedule(
                FeedFixtures.setStatus(
                        MIRRORS,
                        DirectoryEntry.Status.OFFLINE,
                        mirror -> mirror.region().equals("region-0")),
                ORIGINS);
        Map<String, DirectoryEntry> mirrorsById = Maps.uniqueIndex(MIRRORS, DirectoryEntry::id);
        Multiset<String> substitutes = HashMultiset.create();
        for (long timeMillis = 0;
                timeMillis < MIRRORS.size() * SlotSchedule.TERM_MILLIS;
                timeMillis += SlotSchedule.TERM_MILLIS) {
            String before =
                    schedule.getSlots(Topics.GLOBAL, timeMillis).getFirst().mirrorId();
            String after =
                    degraded.getSlots(Topics.GLOBAL, timeMillis).getFirst().mirrorId();
            assertThat(after.equals(before))
                    .isNotEqualTo(mirrorsById.get(before).region().equals("region-0"));
            substitutes.add(after, after.equals(before) ? 0 : 1);
        }

        assertThat(substitutes).hasSize(64);
        assertThat(substitutes.elementSet()).hasSizeGreaterThan(50);
    }

    @Test
    void onlyOnlineHolderGetsEverySlot() {
        var degraded = new SlotSchedule(
                FeedFixtures.setStatus(
                        MIRRORS,
                        DirectoryEntry.Status.OFFLINE,
                        mirror -> !mirror.id().equals("mirror-7")),
                ORIGINS);

        assertThat(degraded.getSlots(Topics.GLOBAL, 1_234_567))
                .extracting(SlotSchedule.Slot::mirrorId)
                .hasSize(6)
                .containsOnly("mirror-7");
        assertThat(degraded.getSlots(Topics.ofShard(3), 1_234_567)).isEmpty();
    }

    @Test
    void slotsSpanRegionsAndOriginNodesWhateverTheListOrder() {
        Map<String, DirectoryEntry> mirrorsById = Maps.uniqueIndex(MIRRORS, DirectoryEntry::id);
        List<SlotSchedule.Slot> slots = schedule.getSlots(Topics.GLOBAL, 1_234_567);

        assertThat(slots)
                .extracting(slot -> mirrorsById.get(slot.mirrorId()).region())
                .hasSize(6)
                .doesNotHaveDuplicates();
        assertThat(slots).extracting(SlotSchedule.Slot::origin).containsAll(ORIGINS);
        assertThat(new SlotSchedule(MIRRORS.reversed(), ORIGINS.reversed()).getSlots(Topics.GLOBAL, 1_234_567))
                .isEqualTo(slots);
    }
}
