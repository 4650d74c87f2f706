package com.finchpost.harness.load;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** The clients of one generator. A new client replaces a random old one. Confined to the scheduling thread. */
final class ClientPopulation implements Closeable {
    private static final int MAX_IDLE_DRAWS = 64;

    /** A client, with counters that its lookups update from any thread. */
    record Member(SimulatedClient client, AtomicInteger pendingCount, AtomicLong highestVersion) {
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

    ClientPopulation(SimulatedClient.Factory factory, LoadRecorder recorder) {
        this.factory = factory;
        this.recorder = recorder;
    }

    /** Returns a client of {@code clientClass}, or a new one while there are fewer than {@code targetSize}. */
    Selection selectClient(ClientClass clientClass, int targetSize, RandomGenerator random) throws IOException {
        if (members.size() < targetSize) {
            members.add(createMember(members.size()));
            return new Selection(members.getLast(), ClientClass.NEW);
        }
        return switch (clientClass) {
            // Busy clients are drawn too: skipping them would hide the clients that wait longest.
            case WARM -> new Selection(members.get(random.nextInt(members.size())), ClientClass.WARM);
            case COLD -> disconnectClient(random);
            case NEW -> replaceClient(random);
        };
    }

    @Override
    public void close() throws IOException {
        replacedMembers.addAll(members);
        for (Member member : replacedMembers) {
            member.client().resources().close();
        }
    }

    private Selection disconnectClient(RandomGenerator random) {
        for (int draw = 0; draw < MAX_IDLE_DRAWS; draw++) {
            Member member = members.get(random.nextInt(members.size()));
            if (member.isIdle()) {
                member.client().transport().closeConnections();
                return new Selection(member, ClientClass.COLD);
            }
        }
        // Every client is busy, as in an overload. Disconnecting one would fail its pending lookups.
        return new Selection(members.get(random.nextInt(members.size())), ClientClass.WARM);
    }

    private Selection replaceClient(RandomGenerator random) throws IOException {
        int index = random.nextInt(members.size());
        replacedMembers.add(members.set(index, createMember(index)));
        for (Member replaced : replacedMembers.stream().filter(Member::isIdle).toList()) {
            replacedMembers.remove(replaced);
            replaced.client().resources().close();
        }
        return new Selection(members.get(index), ClientClass.NEW);
    }

    private Member createMember(int index) throws IOException {
        return new Member(factory.createClient(index, recorder), new AtomicInteger(), new AtomicLong());
    }
}
