package com.finchpost.harness.load;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients of one generator. A new client replaces a random old one. Confined to the scheduling thread. */
final class ClientPopulation implements Closeable {
    private static final int MAX_DRAWS = 64;

    /** A client, with state that its lookups update from any thread. It is {@code warmingUp} during a cold or new lookup. */
    record Member(
            SimulatedClient client, AtomicInteger pendingCount, AtomicBoolean warmingUp, AtomicLong highestVersion) {
        boolean isIdle() {
            return pendingCount.get() == 0;
        }
    }

    /** The client of one lookup, and its actual class. */
    record Selection(Member member, ClientClass clientClass) {}

    private final SimulatedClient.Factory factory;
    private final LoadRecorder recorder;
    private final List<Member> members = new ArrayList<>();
    private final List<Member> replacedMembers = new ArrayList<>();
    private final ExecutorService closingThreads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile @Nullable IOException closeFailure;
    private int resumedIndex;

    ClientPopulation(SimulatedClient.Factory factory, LoadRecorder recorder) {
        this.factory = factory;
        this.recorder = recorder;
    }

    /** Returns a client of {@code clientClass}. New clients enlarge the population until it has {@code maxSize}. */
    Selection selectClient(ClientClass clientClass, int maxSize, RandomGenerator random) throws IOException {
        if (members.isEmpty() || (clientClass == ClientClass.NEW && members.size() < maxSize)) {
            members.add(createMember(members.size()));
            return new Selection(members.getLast(), ClientClass.NEW);
        }
        return switch (clientClass) {
            case WARM -> selectWarmClient(random);
            case COLD -> disconnectClient(random);
            case NEW -> replaceClient(random);
        };
    }

    /**
     * Returns the next idle client in turn, after {@code gap} has passed for it. The turns leave each client the longest
     * real time for its background requests. The population must not be empty.
     */
    Selection resumeClient(Duration gap, RandomGenerator random) {
        for (int count = 0; count < members.size(); count++) {
            resumedIndex = (resumedIndex + 1) % members.size();
            Member member = members.get(resumedIndex);
            if (member.isIdle()) {
                return new Selection(member, member.client().idleTime().skipIdleTime(gap));
            }
        }
        return selectWarmClient(random);
    }

    int getSize() {
        return members.size();
    }

    @Override
    public void close() throws IOException {
        replacedMembers.addAll(members);
        replacedMembers.forEach(this::startClosing);
        closingThreads.close();
        if (closeFailure != null) {
            throw closeFailure;
        }
    }

    /** Closing waits for a client's background requests, which must not delay the arrivals. */
    private void startClosing(Member member) {
        closingThreads.execute(() -> {
            try {
                member.client().resources().close();
            } catch (IOException e) {
                closeFailure = e;
            }
        });
    }

    /** Draws clients with pending warm lookups too: skipping them would hide the clients that wait longest. */
    private Selection selectWarmClient(RandomGenerator random) {
        return new Selection(
                drawMember(member -> !member.warmingUp().get(), random)
                        .orElseGet(() -> members.get(random.nextInt(members.size()))),
                ClientClass.WARM);
    }

    /** Falls back to a warm client if all are busy, because disconnecting one would fail its pending lookups. */
    private Selection disconnectClient(RandomGenerator random) {
        Optional<Member> idle = drawMember(Member::isIdle, random);
        if (idle.isEmpty()) {
            return selectWarmClient(random);
        }
        idle.get().warmingUp().set(true);
        idle.get().client().closeConnections().run();
        return new Selection(idle.get(), ClientClass.COLD);
    }

    private Optional<Member> drawMember(Predicate<Member> isEligible, RandomGenerator random) {
        return Stream.generate(() -> members.get(random.nextInt(members.size())))
                .limit(MAX_DRAWS)
                .filter(isEligible)
                .findFirst();
    }

    private Selection replaceClient(RandomGenerator random) throws IOException {
        int index = random.nextInt(members.size());
        replacedMembers.add(members.set(index, createMember(index)));
        for (Member replaced : replacedMembers.stream().filter(Member::isIdle).toList()) {
            replacedMembers.remove(replaced);
            startClosing(replaced);
        }
        return new Selection(members.get(index), ClientClass.NEW);
    }

    private Member createMember(int index) throws IOException {
        return new Member(
                factory.createClient(index, recorder), new AtomicInteger(), new AtomicBoolean(true), new AtomicLong());
    }
}
