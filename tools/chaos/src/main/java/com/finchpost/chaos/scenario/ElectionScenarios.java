package com.finchpost.chaos.scenario;

import com.finchpost.chaos.fault.Breakpoint;
import com.finchpost.chaos.fault.Breakpoint.Location;
import com.finchpost.chaos.fault.LinkMode;
import com.finchpost.chaos.fault.PeerLinks;
import com.finchpost.consensus.LogStatus;
import com.finchpost.origin.OriginStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Directed interleavings of elections, each of which gives a version two roots unless one guard holds. The nodes form
 * two minorities, the leader's and the challenger's, and a <i>voter</i> that completes a majority with either.
 */
final class ElectionScenarios {
    /** A follower refuses votes for this long after a heartbeat; its leader resigns after twice as long. */
    private static final Duration MIN_ELECTION_TIMEOUT = Duration.ofMillis(500);

    private final ScenarioRun run;
    private final PeerLinks links;
    private final List<String> origins;
    private final String leader;
    private final String voter;
    private final String challenger;
    private final List<String> leaderMajority;
    private final List<String> challengerMajority;
    private final Breakpoint proposals;
    private final Breakpoint seals;

    /** Stalls the leader's proposals, so that all logs become equal and any node can be elected. */
    ElectionScenarios(ScenarioRun run) throws IOException, InterruptedException {
        this.run = run;
        links = run.injector.getLinks();
        origins = run.declareFaulty(run.selectOrigins(run.injector.listOrigins().size(), true));
        leader = origins.getFirst();
        voter = origins.get(run.getMinoritySize());
        challenger = origins.getLast();
        leaderMajority = origins.subList(0, run.getMinoritySize() + 1);
        challengerMajority = origins.subList(run.getMinoritySize(), origins.size());
        proposals = run.setBreakpoint(leader, Location.PROPOSAL);
        run.waiter.awaitBreakpoint(proposals);
        // Queued seals would later commit at once, and no client would see the roots that conflict with the
        // challenger's.
        seals = run.setBreakpoint(leader, Location.SEAL);
        run.sleepSeconds(1, 2);
    }

    /** The voter elects the challenger in the middle of an append, and then answers the old leader. */
    static void voteDuringAppend(ScenarioRun run) throws IOException, InterruptedException {
        // Without writes, the appended entry is a seal.
        try (var _ = run.workload.getWriters().pauseAllWriters()) {
            new ElectionScenarios(run).interleaveVoteAndAppend();
        }
    }

    /** The voter's disk forgets a vote, and another candidate asks for one in the same term. */
    void forgetVote() throws IOException, InterruptedException {
        isolateAllNodes();
        releaseProposals();
        copyVoterDisk();
        Breakpoint firstWinner = stallWinner(leader, leaderMajority);
        restoreVoterDisk();
        electChallenger(challengerMajority);
        isolateAllNodes();
        reconnectLeader();
        firstWinner.releaseThreads();
        finishScenario();
    }

    /** An election's winner stalls until a later term has another leader, and it is a candidate again. */
    void promoteStaleWinner() throws IOException, InterruptedException {
        isolateAllNodes();
        releaseProposals();
        Breakpoint staleWinner = stallWinner(leader, leaderMajority);
        // A vote request must depose it: an append would wait for the stalled thread, and suspend the election timer.
        electChallenger(origins);
        electChallenger(challengerMajority);
        isolateAllNodes();
        reconnectLeader();
        staleWinner.releaseThreads();
        finishScenario();
        run.waiter.superviseNodes(List.of(leader));
    }

    /** The voter's disk forgets a whole term, and the leader of the term before has not resigned. */
    void resumeDeposedLeader() throws IOException, InterruptedException {
        Breakpoint resignation = stallResignation();
        commitAndForgetTerm();
        reconnectLeader();
        resignation.releaseThreads();
        releaseProposals();
        finishScenario();
    }

    /** The voter's disk forgets a whole term, and the voter asks the nodes that missed it for their votes. */
    void nominateOldDisk() throws IOException, InterruptedException {
        commitAndForgetTerm();
        releaseProposals();
        links.connectOnly(voter, leaderMajority);
        run.sleepSeconds(4, 5);
        finishScenario();
    }

    /**
     * The voter cannot store the challenger's term, receives its entries and restarts. The deposed leader overwrites them,
     * and seeks election with a node that voted for the challenger but received nothing. Needs five nodes.
     */
    void failTermWrite() throws IOException, InterruptedException {
        Breakpoint resignation = stallResignation();
        run.setBreakpoint(voter, Location.LOG_APPLY);
        try (var _ = run.injector.getDisk(voter).failTermWrites()) {
            Breakpoint winner = stallWinner(challenger, run.listOtherOrigins(List.of(leader, voter)));
            links.connectOnly(challenger, challengerMajority);
            winner.releaseThreads();
            run.sleepSeconds(5, 6);
            run.killNodes(List.of(voter));
        }
        links.connectOnly(leader, List.of(voter));
        startVoter();
        run.sleepSeconds(2, 3);
        releaseProposals();
        run.sleepSeconds(2, 3);
        resignation.releaseThreads();
        reconnectLeader();
        finishScenario();
    }

    /**
     * Only the voter acknowledges the leader's entries. Its disk forgets them, and it passes the vote gate without a report
     * from the leader. After the challenger's election, a second node acknowledges those entries. Needs five nodes.
     */
    void forgetAcknowledgement() throws IOException, InterruptedException {
        Breakpoint resignation = stallResignation();
        copyVoterDisk();
        links.connectOnly(leader, List.of(voter));
        releaseProposals();
        run.sleepSeconds(4, 5);
        stopVoter();
        run.injector.getDisk(voter).deleteRuntimeDirectory();
        restoreVoterDisk();
        // As a candidate, the voter would raise the term of the leader's minority.
        Breakpoint candidacy = run.setBreakpoint(voter, Location.ELECTION_START);
        links.connectOnly(voter, run.listOtherOrigins(List.of(leader)));
        run.waiter.awaitStep(() -> run.injector
                        .fetchStatus(voter)
                        .filter(status -> status.log().gateState() != LogStatus.GateState.AWAITING_PEERS)
                        .isPresent()
                ? null
                : "the voter still awaits its peers' reports");
        links.blockAllLinks();
        candidacy.releaseThreads();
        electChallenger(challengerMajority);
        reconnectLeader();
        resignation.releaseThreads();
        finishScenario();
    }

    private void interleaveVoteAndAppend() throws IOException, InterruptedException {
        Breakpoint election = run.setBreakpoint(challenger, Location.ELECTION_START);
        Breakpoint winner = run.setBreakpoint(challenger, Location.ELECTION_WON);
        Breakpoint append = run.setBreakpoint(voter, Location.LOG_APPEND);
        links.connectOnly(leader, leaderMajority);
        links.setMode(List.of(challenger), challengerMajority, LinkMode.OPEN);
        run.waiter.awaitBreakpoint(election);
        releaseProposals();
        run.waiter.awaitBreakpoint(append);
        links.setMode(List.of(leader), List.of(voter), LinkMode.REQUESTS_BLOCKED);
        Thread.sleep(MIN_ELECTION_TIMEOUT);
        election.releaseThreads();
        // A voter that makes the vote wait for the append elects nobody meanwhile.
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(5).toNanos();
        while (!winner.isReached() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(10);
        }
        append.releaseThreads();
        run.sleepSeconds(1, 1);
        winner.releaseThreads();
        finishScenario();
    }

    private void releaseProposals() {
        proposals.releaseThreads();
        seals.releaseThreads();
    }

    private Breakpoint stallWinner(String candidate, List<String> voters) throws IOException, InterruptedException {
        Breakpoint winner = run.setBreakpoint(candidate, Location.ELECTION_WON);
        links.connectOnly(candidate, voters);
        run.waiter.awaitBreakpoint(winner);
        return winner;
    }

    private Breakpoint stallResignation() throws IOException, InterruptedException {
        Breakpoint resignation = run.setBreakpoint(leader, Location.LEADER_EVENT);
        run.waiter.awaitBreakpoint(resignation);
        return resignation;
    }

    private void commitAndForgetTerm() throws IOException, InterruptedException {
        copyVoterDisk();
        electChallenger(challengerMajority);
        restoreVoterDisk();
    }

    /** Returns when the challenger has had time to release roots. */
    private void electChallenger(List<String> voters) throws IOException, InterruptedException {
        links.connectOnly(challenger, voters);
        run.waiter.awaitStep(() -> run.injector
                        .fetchStatus(challenger)
                        .filter(OriginStatus::leader)
                        .isPresent()
                ? null
                : "the challenger is not elected");
        run.sleepSeconds(4, 5);
    }

    /** Returns when every node has given up its leader. */
    private void isolateAllNodes() throws InterruptedException {
        links.blockAllLinks();
        run.sleepSeconds(3, 4);
    }

    private void reconnectLeader() throws InterruptedException {
        links.connectOnly(leader, leaderMajority);
        run.sleepSeconds(3, 4);
    }

    private void copyVoterDisk() throws IOException, InterruptedException {
        stopVoter();
        run.injector.getDisk(voter).saveCopy();
        startVoter();
    }

    private void restoreVoterDisk() throws IOException, InterruptedException {
        stopVoter();
        run.cluster.wipeNode(voter);
        run.injector.getDisk(voter).restoreCopy();
        startVoter();
    }

    private void stopVoter() throws IOException {
        links.blockAllLinks();
        run.killNodes(List.of(voter));
    }

    private void startVoter() throws IOException, InterruptedException {
        run.injector.startNodes(List.of(voter));
        run.waiter.awaitStart(voter);
    }

    /** First lets an illegitimate leader release roots. */
    private void finishScenario() throws IOException, InterruptedException {
        run.sleepSeconds(5, 6);
        links.healLinks(true);
    }
}
