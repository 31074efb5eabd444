/*
 * Two heirs want one fence, and the store loses the first that lands. The term before them has slot 1 in flight. Any process may
 * stand still for ever at any step. `check` sets the switches.
 */
#ifndef READS
#define READS 1
#endif

#define LIST_AFTER_FENCE 1
#define LIST_BEFORE_READS 2
#define FENCE_AFTER_COPY 3
#define STATE_VERDICT 4
#define FENCE_AFTER_VERDICT 5
#define LIST_AFTER_VERDICT 6
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define DOES(step) (WITHOUT != step)

bit stored, ended;

/* The heir whose fence the store has, and the slot at which each one's begins. */
byte holder, fence[3];

/* What the catalog states to be confirmed: the first term's slot 1 for index 0, and otherwise that heir's fence. */
bit stated[3];

/* For the promises alone, by the same index. */
bit acknowledged[3];
hidden byte noCommitIsLost, noReadIsStale, isUnreached;

#define LACKS(own, what) (what[3 - own] || (what[0] && fence[own] == 1))

inline checkAnswers() {
    noCommitIsLost = !(acknowledged[1] && LACKS(1, acknowledged)) && !(acknowledged[2] && LACKS(2, acknowledged));
    assert(noCommitIsLost)
}

proctype sequencer() {
    byte judge;
    stored = 1;
    if
    :: !ended
    :: d_step { ended && holder -> judge = holder }
       fence[judge] > 1;
       !LACKS(judge, stated) || !DOES(LIST_AFTER_VERDICT);
       stated[0] = DOES(STATE_VERDICT);
       holder == judge || !DOES(FENCE_AFTER_VERDICT)
    fi;
    d_step { acknowledged[0] = 1; checkAnswers() }
}

inline read(own) {
    d_step { isDue = LACKS(own, acknowledged) }
    d_step { holder == own -> noReadIsStale = !isDue; assert(noReadIsStale) }
}

proctype heir(byte own) {
    bit isDue;
    ended = 1;
    fence[own] = stored + 1;
    !LACKS(own, stated);
    d_step { !holder -> holder = own }
    if
    :: !DOES(LIST_BEFORE_READS) -> read(own)
    :: else
    fi;
#ifdef REACH_LATE_FENCE
    isUnreached = !acknowledged[3 - own];
    assert(isUnreached);
#endif
    !LACKS(own, stated) || !DOES(LIST_AFTER_FENCE);
    if
    :: READS -> read(own)
    :: /* Its first commit, whose copy states the fence. */
       holder == own;
       stated[own] = 1;
       holder == own || !DOES(FENCE_AFTER_COPY);
       d_step { acknowledged[own] = 1; checkAnswers() }
    fi
}

proctype loss() {
    d_step { holder -> holder = 0 }
}

init {
    atomic {
        run sequencer();
        run heir(1);
        run heir(2);
        run loss()
    }
}
