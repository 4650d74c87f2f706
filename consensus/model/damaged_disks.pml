/*
 * The vote gate (docs/design/consensus.md) when any number of disks are damaged.
 *
 * Every node can restart any number of times, with or without its marker, from its current disk,
 * from any older one or from an empty one. The one restriction is that some disk keeps each
 * committed entry. A late node is one that takes no step for a while.
 *
 * Each leader appends one entry, so a log is a bit set of terms. An election and a round of reports
 * are one step each; vote_gate.pml interleaves those, for one damaged disk. No node's state then names
 * another node, so sorting the nodes after each step removes the symmetric states.
 *
 * Parameters: N nodes, terms 1..MAX_TERM (at most 3). WITHOUT_WATERMARK_QUORUM is the rule of release
 * 0.4.0, which counts every report but that of a disk known to be empty; it gets one old and one empty disk.
 * WITHOUT_LAST_REPORT lets nodes without watermarks proceed while one member is absent.
 */
#define BIT(n) (1 << (n))
#define HAS(set, n) ((set) >> (n) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define LAST(log) (((log) >= 2) + ((log) >= 4) + ((log) >= 8))
#define UP_TO(log, last) ((log) & (BIT((last) + 1) - 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* term and position are the node's watermark if it has one, and otherwise what its disk shows. */
bool has_watermark[N], refilling[N];
byte term[N], position[N], entries[N];

/* acknowledged is the set of terms whose leader, still in office, counts this node's copy. */
bool leading[N];
byte acknowledged[N];

/* History: the log of each term's leader, and the longest committed log. */
byte leader_log[MAX_TERM + 1], committed;
bool old_disk_used, empty_disk_used;

/* The parameters of one step. */
byte node, others, new_term, new_position;

hidden byte i, j, swapped, count;

#define SORT_KEY(n) (((((((has_watermark[n] * 2 + refilling[n]) * 4 + term[n]) * 4 + position[n]) * 16 \
    + entries[n]) * 2 + leading[n]) * 16) + acknowledged[n])
#define SWAP(array) swapped = array[j]; array[j] = array[j - 1]; array[j - 1] = swapped

inline sort_nodes() {
    for (i : 1 .. N - 1) {
        j = i;
        do
        :: j > 0 && SORT_KEY(j - 1) > SORT_KEY(j) ->
            SWAP(has_watermark); SWAP(refilling); SWAP(term); SWAP(position);
            SWAP(entries); SWAP(leading); SWAP(acknowledged);
            j--
        :: else -> break
        od
    }
}

inline resign(n) {
    if
    :: leading[n] ->
        leading[n] = false;
        for (j : 0 .. N - 1) { acknowledged[j] = acknowledged[j] & ~BIT(term[n]) }
    :: else
    fi
}

/* Also stands for a vote for a candidate that loses. */
inline enter_term(n) {
    resign(n);
    term[n] = new_term
}

#define REPORTED_POSITION(n) MAX(position[n], LAST(entries[n]))
#define GRANTS_VOTE(n) (has_watermark[n] && term[n] < new_term && REPORTED_POSITION(n) <= LAST(entries[node]))

#ifdef WITHOUT_WATERMARK_QUORUM /* That variant must show a lost entry, not stop at a second leader. */
#define PERMITS_TERM (leader_log[new_term] == 0)
#else
#define PERMITS_TERM true
#endif

/* others is the majority that elects node. */
inline win_election() {
    count = 0;
    for (i : 0 .. N - 1) { count = count + (HAS(others, i) && GRANTS_VOTE(i)) }
    if
    :: count == N / 2 + 1 && count == COUNT(others) && HAS(others, node) && PERMITS_TERM ->
        for (i : 0 .. N - 1) {
            /* A term is used again only if nothing is left of it. */
            assert(!HAS(entries[i], new_term));
            if
            :: HAS(others, i) -> enter_term(i)
            :: else
            fi
        }
        /* No later leader lacks a committed entry. */
        assert(new_term < LAST(committed) || UP_TO(entries[node], LAST(committed)) == committed);
        entries[node] = entries[node] | BIT(new_term);
        leader_log[new_term] = entries[node];
        leading[node] = true;
        sort_nodes()
    :: else
    fi
}

/* others is the follower's index. The leader commits as soon as it counts a majority. */
inline append_entries() {
    new_term = term[node];
    if
    :: others != node && has_watermark[others] && term[others] <= new_term ->
        enter_term(others);
        entries[others] = entries[node];
        position[others] = new_term;
        position[node] = new_term;
        refilling[others] = false;
        acknowledged[others] = acknowledged[others] | BIT(new_term);
        count = 1;
        for (i : 0 .. N - 1) { count = count + HAS(acknowledged[i], new_term) }
        if
        :: count > N / 2 ->
            /* Of any two committed logs, one is a prefix of the other. */
            assert(UP_TO(entries[node], LAST(committed)) == UP_TO(committed, new_term));
            committed = committed | entries[node]
        :: else
        fi;
        sort_nodes()
    :: else
    fi
}

#ifdef WITHOUT_WATERMARK_QUORUM
#define COUNTS_TOWARD_QUORUM(n) (has_watermark[n] || !refilling[n])
#define IS_EMPTY_DISK (others == 2)
#define IS_OLD_DISK (!IS_EMPTY_DISK && (new_term < term[node] || leader_log[new_position] != entries[node]))
#else
#define COUNTS_TOWARD_QUORUM(n) has_watermark[n]
#define IS_EMPTY_DISK false /* Knowing that a disk is empty only makes the gate wait longer. */
#define IS_OLD_DISK false
#endif

#ifdef WITHOUT_LAST_REPORT
#define ALL_REPORTED (COUNT(others) >= N - 2)
#else
#define ALL_REPORTED (COUNT(others) == N - 1)
#endif

/* others is the set of peers that report. */
inline collect_reports() {
    count = 0;
    for (i : 0 .. N - 1) { count = count + (HAS(others, i) && COUNTS_TOWARD_QUORUM(i)) }
    if
    :: !HAS(others, node) && (count > N / 2 || ALL_REPORTED) ->
        for (i : 0 .. N - 1) {
            if
            :: HAS(others, i) ->
                term[node] = MAX(term[node], term[i]);
                position[node] = MAX(position[node], REPORTED_POSITION(i))
            :: else
            fi
        }
        has_watermark[node] = true;
        /* With an absent peer, the node has waited until its earlier acknowledgements expired. */
        acknowledged[node] = (COUNT(others) == N - 1 -> acknowledged[node] : 0);
        sort_nodes()
    :: else
    fi
}

/*
 * node restarts from a disk with new_term and the log of new_position's leader. others is 0 if the marker
 * survives, 1 if it is lost, and 2 if the disk is also known to be empty.
 */
inline restart_node() {
    count = 0;
    for (i : 0 .. N - 1) {
        count = count + (((i == node -> leader_log[new_position] : entries[i]) & committed) == committed)
    }
    if
    :: count > 0 && (new_position == 0 || leader_log[new_position] != 0) && !(old_disk_used && IS_OLD_DISK) &&
            (others == 0 && has_watermark[node] || others == 1 || IS_EMPTY_DISK && new_term == 0 && !empty_disk_used) ->
        old_disk_used = old_disk_used || IS_OLD_DISK;
        empty_disk_used = empty_disk_used || IS_EMPTY_DISK;
        refilling[node] = refilling[node] || IS_EMPTY_DISK;
        resign(node);
        entries[node] = leader_log[new_position];
        if
        :: others > 0 -> has_watermark[node] = false; term[node] = new_term; position[node] = new_position
        :: else
        fi;
        /* Once every node has forgotten a term, no disk with its entry returns. */
        count = 0;
        for (i : 0 .. N - 1) { count = MAX(count, term[i]) }
        for (i : count + 1 .. MAX_TERM) { leader_log[i] = 0 }
        sort_nodes()
    :: else
    fi
}

#define STEP(action) skip; d_step { action; node = 0; others = 0; new_term = 0; new_position = 0 }

active proctype Group() {
end:
    do
    :: atomic {
        select (node : 0 .. N - 1);
        if
        :: node > 0 && SORT_KEY(node - 1) == SORT_KEY(node) -> STEP(skip)
        :: else ->
            if
            :: has_watermark[node] && term[node] < MAX_TERM ->
                select (new_term : term[node] + 1 .. MAX_TERM);
                if
                :: STEP(enter_term(node); sort_nodes())
                :: GRANTS_VOTE(node) -> select (others : 0 .. BIT(N) - 1); STEP(win_election())
                fi
            :: leading[node] -> select (others : 0 .. N - 1); STEP(append_entries())
            :: !has_watermark[node] -> select (others : 0 .. BIT(N) - 1); STEP(collect_reports())
            :: select (new_position : 0 .. LAST(entries[node]));
                select (new_term : new_position .. term[node]);
                select (others : 0 .. 2);
                STEP(restart_node())
            fi
        fi
    }
    od
}
