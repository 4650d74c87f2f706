package com.finchpost.replica.feed;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Names the mirrors that the origin feeds. It is a function of the signed directory and the time, so the origin and the
 * mirrors agree without messages, and no behaviour gains or keeps a slot. Each slot passes through the topic's online
 * holders in turn. The holders are ordered by region and the slots are evenly spaced, so they lie in different regions.
 * Immutable.
 */
public final class SlotSchedule {
    public static final int SLOTS_PER_TOPIC = 6;

    /** The terms of a topic's slots are staggered: one slot changes its holder every 2 s. */
    static final long TERM_MILLIS = 12_000;

    /** One slot's current holder and the origin node that serves it. */
    public record Slot(String mirrorId, DirectoryEntry origin) {}

    private static final Comparator<DirectoryEntry> DIRECTORY_ORDER =
            Comparator.comparing(DirectoryEntry::region).thenComparing(DirectoryEntry::id);

    /** With 20% of the holders offline, all probes fail for one slot in 10^11. */
    private static final int MAX_PROBES = 16;

    /** Includes offline mirrors, so that a change of status moves no other mirror's slot. */
    private final Map<Integer, List<DirectoryEntry>> holdersByTopic = new HashMap<>();

    private final List<DirectoryEntry> origins;

    public SlotSchedule(List<DirectoryEntry> mirrors, List<DirectoryEntry> origins) {
        this.origins = origins.stream().sorted(DIRECTORY_ORDER).toList();
        mirrors.stream().sorted(DIRECTORY_ORDER).forEachOrdered(mirror -> {
            addHolder(Topics.GLOBAL, mirror);
            mirror.shards().forEach(shard -> addHolder(Topics.ofShard(shard), mirror));
        });
    }

    public int getHolderCount(int topic) {
        return holdersByTopic.getOrDefault(topic, List.of()).size();
    }

    /** Returns the slots of {@code topic} at cluster time {@code timeMillis}. */
    public List<Slot> getSlots(int topic, long timeMillis) {
        List<DirectoryEntry> holders = holdersByTopic.get(topic);
        if (holders == null || origins.isEmpty()) {
            return List.of();
        }
        List<Slot> slots = new ArrayList<>(SLOTS_PER_TOPIC);
        for (int index = 0; index < SLOTS_PER_TOPIC; index++) {
            long term = (timeMillis + index * TERM_MILLIS / SLOTS_PER_TOPIC) / TERM_MILLIS;
            int holderIndex = Math.floorMod(term + (long) index * holders.size() / SLOTS_PER_TOPIC, holders.size());
            DirectoryEntry holder = holders.get(holderIndex);
            // Pseudorandom, because the next online mirror would inherit every term of a lost region.
            for (int probe = 1; probe < MAX_PROBES && !isOnline(holder); probe++) {
                long probeNumber = (term * SLOTS_PER_TOPIC + index) * MAX_PROBES + probe;
                holder = holders.get(Math.floorMod(
                        Hashing.farmHashFingerprint64().hashLong(probeNumber).asLong(), holders.size()));
            }
            if (isOnline(holder)) {
                slots.add(new Slot(holder.id(), origins.get(index % origins.size())));
            }
        }
        return slots;
    }

    private void addHolder(int topic, DirectoryEntry mirror) {
        holdersByTopic.computeIfAbsent(topic, _ -> new ArrayList<>()).add(mirror);
    }

    private static boolean isOnline(DirectoryEntry mirror) {
        return mirror.status() == DirectoryEntry.Status.ONLINE;
    }
}
