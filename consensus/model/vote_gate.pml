/*
 * Raft elections and commits with the start-up vote gate (docs/design/consensus.md).
 *
 * Node 0 can restart any number of times, each time from any earlier copy of its disk, with or
 * without its restart marker. The other nodes keep their disks and can only resign;
 * damaged_disks.pml lifts that restriction.
 *
 * Each leader appends one entry, so a log is a bit set of terms and its highest bit is its last
 * position. A call and its reply are one step, but the sender may count the reply at any later
 * time or never, which covers delayed and lost messages.
 *
 * Parameters: N nodes, terms 1..MAX_TERM. Each WITHOUT_* macro removes one rule. REDUCED makes
 * five nodes tractable: the only disk copy is the empty one, and peers report in id order (no
 * restriction for one round, because the peers are symmetric).
 */
#define BIT(n) (1 << (n))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define IS_MAJORITY(set) (COUNT(set) > N / 2)
#define LAST(log) (((log) >= 2) + ((log) >= 4) + ((log) >= 8) + ((log) >= 16))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#ifdef WITHOUT_GATE
#define WITHOUT_VOTE_TERM
#define WITHOUT_VOTE_POSITION
#define WITHOUT_APPEND_TERM
#endif

#ifdef WITHOUT_VOTE_TERM
#define PERMITS_TERM(c) true
#else
#define PERMITS_TERM(c) (term[c] > watermark_term)
#endif

#ifdef WITHOUT_VOTE_POSITION
#define PERMITS_POSITION(c) true
#else
#define PERMITS_POSITION(c) (LAST(entries[c]) >= watermark_position)
#endif

#ifdef WITHOUT_OWN_CANDIDACY
#define PERMITS_CANDIDACY true
#else
#define PERMITS_CANDIDACY (PERMITS_TERM(0) && PERMITS_POSITION(0))
#endif

#ifdef WITHOUT_APPEND_TERM
#define PERMITS_APPEND(l) true
#else
#define PERMITS_APPEND(l) (term[l] >= watermark_term)
#endif

#ifdef WITHOUT_LAST_REPORT
#define TOLERATED_ABSENT (N / 2)
#else
#define TOLERATED_ABSENT (N / 2 - 1)
#endif

#ifdef REDUCED
#define MAY_REPORT(peer) (reported == BIT(peer) - 1)
#else
#define MAY_REPORT(peer) ((reported & BIT(peer)) == 0)
#endif

mtype = { FOLLOWER, CANDIDATE, LEADER };

/* On disk. */
byte term[N], entries[N];
bool voted[N];
byte copy_term, copy_entries;
bool copy_voted;

/* In memory. replies holds a candidate's votes or a leader's acknowledgements. */
mtype role[N] = FOLLOWER;
byte replies[N];

/* Node 0's gate and marker. */
bool collecting, delay_elapsed;
byte reported, watermark_term, watermark_position, marker_term, marker_position;

/* History, for the assertions: sets of terms. */
byte elected, committed, omitted;

inline resign(node) {
    role[node] = FOLLOWER;
    replies[node] = 0
}

inline adopt_term(node, new_term) {
    if
    :: new_term > term[node] -> term[node] = new_term; voted[node] = false; resign(node)
    :: else
    fi
}

inline record_participation(node, in_term, position) {
    if
    :: node == 0 -> marker_term = MAX(marker_term, in_term); marker_position = MAX(marker_position, position)
    :: else
    fi
}

proctype Node(byte self) {
end:
    do
    :: d_step {
        role[self] != LEADER && term[self] < MAX_TERM && (self != 0 || !collecting);
        adopt_term(self, term[self] + 1);
        voted[self] = true;
        if
        :: self != 0 || PERMITS_CANDIDACY ->
            role[self] = CANDIDATE;
            replies[self] = BIT(self);
            record_participation(self, term[self], 0)
        :: else
        fi
    }
    :: d_step {
        role[self] == CANDIDATE && IS_MAJORITY(replies[self]);
#ifndef WITHOUT_GATE /* That variant must show a lost entry, not stop at a second leader. */
        assert((elected & BIT(term[self])) == 0); /* One leader per term. */
#endif
        elected = elected | BIT(term[self]);
        omitted = omitted | ((BIT(term[self]) - 2) & ~entries[self]);
        assert((committed & omitted) == 0); /* No later leader lacks a committed entry. */
        entries[self] = entries[self] | BIT(term[self]);
        role[self] = LEADER;
        replies[self] = BIT(self)
    }
    :: d_step {
        role[self] == LEADER && IS_MAJORITY(replies[self]);
        committed = committed | BIT(term[self]);
        assert((committed & omitted) == 0)
    }
    :: d_step { role[self] != FOLLOWER; resign(self) }
    od
}

proctype Link(byte sender; byte receiver) {
end:
    do
    :: d_step { /* Any message with a higher term. */
        term[sender] > term[receiver] && (receiver != 0 || !collecting);
        adopt_term(receiver, term[sender])
    }
    :: d_step { /* A granted vote. */
        role[sender] == CANDIDATE && term[sender] == term[receiver] && !voted[receiver] &&
            LAST(entries[sender]) >= LAST(entries[receiver]) &&
            (receiver != 0 || !collecting && PERMITS_TERM(sender) && PERMITS_POSITION(sender));
        voted[receiver] = true;
        record_participation(receiver, term[sender], 0);
        replies[sender] = replies[sender] | BIT(receiver)
    }
    :: d_step { /* An acknowledged append. */
        role[sender] == LEADER && term[sender] == term[receiver] &&
            (receiver != 0 || !collecting && PERMITS_APPEND(sender));
        resign(receiver);
        entries[receiver] = entries[sender];
        record_participation(receiver, term[sender], term[sender]);
#ifndef WITHOUT_LEADER_MARKER
        record_participation(sender, term[sender], term[sender]);
#endif
        replies[sender] = replies[sender] | BIT(receiver)
    }
    :: d_step { /* A log report. */
        receiver == 0 && collecting && MAY_REPORT(sender);
        reported = reported | BIT(sender);
        watermark_term = MAX(watermark_term, term[sender]);
        watermark_position = MAX(watermark_position, LAST(entries[sender]))
    }
    od
}

inline restore_disk() {
    resign(0);
    term[0] = copy_term;
    entries[0] = copy_entries;
    voted[0] = copy_voted
}

proctype Restarts() {
    byte peer;
end:
    do
#ifndef REDUCED
    :: d_step { copy_term = term[0]; copy_entries = entries[0]; copy_voted = voted[0] }
#endif
    :: d_step { /* The marker survives. */
        !collecting;
        restore_disk();
        watermark_term = marker_term;
        watermark_position = marker_position
    }
    :: d_step { /* The marker is lost. */
        restore_disk();
        marker_term = 0;
        marker_position = 0;
        watermark_term = term[0];
        watermark_position = LAST(entries[0]);
        reported = BIT(0);
        delay_elapsed = false;
        collecting = true
    }
    :: d_step { /* The delay elapses before the first report, and node 0's earlier replies expire. */
        collecting && reported == BIT(0);
        delay_elapsed = true;
#ifndef WITHOUT_EXPIRY
        for (peer : 1 .. N - 1) { replies[peer] = replies[peer] & ~BIT(0) }
#endif
        peer = 0
    }
    :: d_step {
        collecting && (COUNT(reported) == N || delay_elapsed && COUNT(reported) >= N - TOLERATED_ABSENT);
        collecting = false;
        delay_elapsed = false;
        reported = 0;
        record_participation(0, watermark_term, watermark_position)
    }
    od
}

init {
    byte first, second;
    atomic {
        run Restarts();
        for (first : 0 .. N - 1) {
            run Node(first);
            for (second : 0 .. N - 1) {
                if
                :: first != second -> run Link(first, second)
                :: else
                fi
            }
        }
    }
}
