/*
 * Terms, slots and copies, as docs/protocols.md has them. `check` sets the switches.
 * Any process may stand still for ever at any step, which covers crashes, pauses and partitions.
 */

/* What a search includes. */
#ifndef COPIES
#define COPIES 1    /* 0: a store of 0.4.0, where a milestone follows each slot */
#endif
#ifndef SLOTS
#define SLOTS 2     /* that the first term writes */
#endif
#ifndef LATER_SLOTS
#define LATER_SLOTS 0
#endif
#ifndef HEIRS
#define HEIRS 0     /* 1; 2 rivals; 3 for two in turn */
#endif
#ifndef READER
#define READER 0
#endif
#ifndef GLANCE
#define GLANCE 0    /* an heir may also take the short way */
#endif
#ifndef LOSS
#define LOSS 0
#endif
#ifndef CLEANUP
#define CLEANUP 0
#endif

/* The steps that a search can leave out, one at a time. */
#define WAIT_FOR_COPY 1
#define LOOK_AFTER_WRITE 2
#define CONFIRM_IN_ORDER 3
#define END_BEFORE_READING 4
#define HEED_COPIES 5
#define READ_AGAIN 6
#define PASS_OVER_LEFT_OUT 7
#define KEEP_LAST_COPY 8
#define HEED_FLOOR 9
#define REQUIRE_NEXT 10
#define COVER_REPEAT 11
#define LOOK_BEFORE_SERVING 12
#define HEED_STATEMENT 13
#define PUT_BACK 14
#define LIST_AGAIN 15
#define HEED_PRUNING 16
#define GLANCE_AT_REACH 17
#define STORE_BEFORE_REPEAT 18
#define STORE_BEFORE_FENCE 19
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define DOES(step) (WITHOUT != step)

#include "store.pml"
#include "liveness.pml"

/* What each sequencer knows. */
byte confirmed[TERMS];

/* For the promises alone: the last slots that clients have been told of, and that any copy states. */
byte acknowledged[TERMS];
byte served[TERMS];
byte everStated;

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define NEWEST_ACKNOWLEDGED MAX(acknowledged[0], MAX(acknowledged[1], acknowledged[2]))

/* An answer that has been given stays true. A slot that was only served may rest on one object. */
inline checkFence(before, first) {
    noCommitIsLost = first > acknowledged[before];
    assert(noCommitIsLost);
    nothingServedIsLeftOut = lost || first > served[before];
    assert(nothingServedIsLeftOut)
}

hidden byte noCommitIsLost, noSlotIsOnlyACopy, nothingServedIsLeftOut, noReadIsStale, stopsOnlyForALoss, lastSlotIsRepaired, isUnreached;
hidden byte i, t;

inline checkNextFence(ordinal, term) {
    if
    :: holder[ordinal + 1] != NOBODY -> checkFence(term, fence[holder[ordinal + 1]])
    :: else
    fi
}

inline stop() {
    d_step {
        stopsOnlyForALoss = lost != 0;
        assert(stopsOnlyForALoss);
        lastSlotIsRepaired = !COPIES || lost <= everStated || !copyAnswered[AT(lostTerm, lost)];
        assert(lastSlotIsRepaired)
    }
    goto end
}

/* Sets `kept` to whether the log has slot n of this term for good. */
inline verdict(ordinal, term, n, kept) {
    if
    :: IS_UNENDED(term) -> kept = 1
    :: d_step { !IS_UNENDED(term) && holder[ordinal + 1] != NOBODY -> kept = fence[holder[ordinal + 1]] > n }
    fi
}

proctype flight(byte ordinal; byte term; byte n) {
    bit kept;
    d_step {
        (n == fence[term] + 1 || sent[AT(term, n - 1)]) && n - confirmed[term] <= 2;
        sent[AT(term, n)] = 1;
        after[AT(term, n)] = confirmed[term];
        everStated = MAX(everStated, confirmed[term])
    }
    run objects(term, n);
    if
    :: !DOES(LOOK_AFTER_WRITE) -> verdict(ordinal, term, n, kept)
    :: else
    fi;
    slotAnswered[AT(term, n)] && (copyAnswered[AT(term, n)] || !COPIES || !DOES(WAIT_FOR_COPY));
    if
    :: DOES(LOOK_AFTER_WRITE) -> verdict(ordinal, term, n, kept)
    :: else
    fi;
    d_step {
        kept && (confirmed[term] == n - 1 || !DOES(CONFIRM_IN_ORDER));
        confirmed[term] = MAX(confirmed[term], n)
    }
    if
    :: !COPIES -> d_step { addMilestone(term, n) }
    :: else
    fi;
    d_step {
        acknowledged[term] = MAX(acknowledged[term], n);
        checkNextFence(ordinal, term)
    }
    /* Background work. */
    d_step { prunedUpTo = MAX(prunedUpTo, (DOES(KEEP_LAST_COPY) -> after[AT(term, n)] : n)) }
    d_step { addMilestone(term, n) }
    d_step { CLEANUP -> floor = MAX(floor, n) }
}

inline lead(ordinal, term, slots) {
    atomic {
        confirmed[term] = fence[term];
        i = 0;
        do
        :: i < slots -> i++; run flight(ordinal, term, fence[term] + i)
        :: else -> break
        od
    }
}

/* Reads a term to its first absent slot, from the floor's root, and again if cleanup has passed that meanwhile. */
/* A copy stands in for its slot until this process has stored that. The store may also get it sooner, as a late landing. */
#define SEES(term, n) (slot[AT(term, n)] || standIns & (1 << (n)))

inline storeStandIns(term) {
    d_step {
        n = 0;
        do
        :: standIns >> n ->
           slot[AT(term, n)] = slot[AT(term, n)] || standIns & (1 << n);
           n++
        :: else -> break
        od;
        n = 0; standIns = 0
    }
}

inline readToEnd(term, last) {
    do
    :: d_step { from = MAX(floor, fence[term]); last = from }
       do
       :: d_step { SEES(term, last + 1) -> last++ }
       :: !SEES(term, last + 1) -> break
       od;
       if
       :: floor <= from || !DOES(HEED_FLOOR) -> from = 0; break
       :: else
       fi
    od
}

#define PASSED(n) (DOES(HEED_FLOOR) && floor > (n))
#define IS_LEFT_OUT(n) (holder[ordinal + 1] != NOBODY && fence[holder[ordinal + 1]] <= (n))

/* One listing: the highest slot that is stated as confirmed, and this term's last copies, one bit each. */
inline listReach(term) {
    d_step {
        stated = 0; statedTerm = 0; copies = 0;
        for (t : 0 .. TERMS - 1) {
            for (i : 1 .. NUMBERS - 1) {
                if
                :: copy[AT(t, i)] && (DOES(PASS_OVER_LEFT_OUT) -> after[AT(t, i)] : i) > stated ->
                   stated = (DOES(PASS_OVER_LEFT_OUT) -> after[AT(t, i)] : i); statedTerm = t
                :: else
                fi
            }
        }
        for (i : 1 .. NUMBERS - 1) {
            copies = copies | ((copy[AT(term, i)] && i > stated && DOES(HEED_COPIES)) << i)
        }
        if
        :: milestone > stated -> stated = milestone; statedTerm = milestoneTerm
        :: else
        fi
    }
}

/* Puts slot n back, if the log lacks it. A copy that has been pruned meanwhile was of a confirmed slot. */
inline mend(term, n) {
    if
    :: !slot[AT(term, n)] && !IS_LEFT_OUT(n) && !PASSED(n) ->
       if
       :: HOLDS(term, after[AT(term, n)]) || PASSED(after[AT(term, n)])
       :: else -> stop()
       fi;
       if
       :: copy[AT(term, n)] && DOES(PUT_BACK) -> standIns = standIns | (1 << n); further = further || n == last + 1
       :: atomic { !copy[AT(term, n)] && !slot[AT(term, n)] && !IS_LEFT_OUT(n) && !PASSED(n) && DOES(HEED_PRUNING) -> stop() }
       :: else
       fi
    :: else
    fi
}

/* Stops unless the log has all that may have been acknowledged. Sets `further` if that lies behind `last`. */
inline corroborate(term, last) {
    listReach(term);
    n = last + 1;
    do
    :: copies & (1 << n) -> further = further || (n == last + 1 && DOES(READ_AGAIN)); mend(term, n); n++
    :: d_step { !(copies & (1 << n)) && copies >> n -> n++ }
    :: else -> break
    od;
    if
    :: DOES(HEED_STATEMENT) && !HOLDS(statedTerm, stated) && !PASSED(stated) -> require(statedTerm, stated)
    :: else
    fi;
    if
    :: DOES(HEED_STATEMENT) && stated > last ->
       further = 1;
       if
       :: DOES(REQUIRE_NEXT) && !SEES(term, last + 1) && !IS_LEFT_OUT(last + 1) && !PASSED(last + 1) ->
          require(term, last + 1)
       :: else
       fi
    :: else
    fi;
    d_step { stated = 0; statedTerm = 0; copies = 0; n = 0 }
}

/* For a confirmed slot that was absent. A copy puts it back, unless a later copy has taken over from that. */
inline require(wantedTerm, wanted) {
    if
    :: d_step { copy[AT(wantedTerm, wanted)] && wanted > everStated && DOES(PUT_BACK) -> slot[AT(wantedTerm, wanted)] = 1 }
    :: atomic { !(copy[AT(wantedTerm, wanted)] && wanted > everStated && DOES(PUT_BACK)) -> stop() }
    fi
}

#define READING byte from, last, stated, statedTerm, copies, n, standIns; bit further

/* A reader reads once more at most. An heir goes on until a listing shows nothing behind the end that it has read. */
inline readWhole(term, isHeir) {
    readToEnd(term, last);
    do
    :: corroborate(term, last);
       if
       :: further ->
          readToEnd(term, n);
          atomic { n > last || !isHeir; last = MAX(last, n); n = 0; further = 0 }
          if
          :: isHeir && DOES(LIST_AGAIN)
          :: else -> break
          fi
       :: else -> break
       fi
    od;
    skip
}

/* An heir's one round of listings, here with the catalog's first. It goes no further unless they plainly agree. */
inline glance(term) {
    listReach(term);
    last = fence[term];
    do
    :: d_step { slot[AT(term, last + 1)] -> last++ }
    :: !slot[AT(term, last + 1)] -> break
    od;
    skip;
    d_step {
        (stated <= last && !(copies >> (last + 1))) || !DOES(GLANCE_AT_REACH);
        stated = 0; statedTerm = 0; copies = 0
    }
}

/* Follows the term with this ordinal. */
proctype heir(byte ordinal; byte own) {
    READING;
    byte before;
    d_step { holder[ordinal] != NOBODY -> before = holder[ordinal] }
    if
    :: DOES(END_BEFORE_READING) -> endTerm(before); readWhole(before, true)
    :: DOES(END_BEFORE_READING) && GLANCE -> endTerm(before); glance(before)
    :: else -> readWhole(before, true); endTerm(before)
    fi;
    if
    :: DOES(STORE_BEFORE_FENCE) -> storeStandIns(before)
    :: else
    fi;
    d_step {
        holder[ordinal + 1] == NOBODY;
        holder[ordinal + 1] = own;
        fence[own] = last + 1;
        checkFence(before, last + 1);
        noSlotIsOnlyACopy = lost || CLEANUP || HOLDS(before, last);
        assert(noSlotIsOnlyACopy);
#ifdef REACH_LEFT_OUT_COPY
        isUnreached = !copy[AT(before, last + 1)];
        assert(isUnreached);
#endif
#ifdef REACH_REPAIR
        isUnreached = !(lost && lost == last && acknowledged[before] == last);
        assert(isUnreached);
#endif
    }
    d_step { addMilestone(own, fence[own]) }
    lead(ordinal + 1, own, LATER_SLOTS);
end:
    skip
}

/* Probes the store, serves what it found, and answers a repeat of the last commit from that. */
proctype reader() {
    READING;
    byte due, ordinal, term;
    bit kept;
    d_step { due = NEWEST_ACKNOWLEDGED }
    d_step {
        ordinal = (holder[2] != NOBODY -> 2 : (holder[1] != NOBODY -> 1 : 0));
        term = holder[ordinal]
    }
    readWhole(term, false);
    if
    :: last == fence[term] || !DOES(LOOK_BEFORE_SERVING) -> kept = 1
    :: else -> verdict(ordinal, term, last, kept)
    fi;
    d_step {
        kept;
        noReadIsStale = last >= due;
        assert(noReadIsStale);
        due = 0;
        served[term] = last;
        checkNextFence(ordinal, term)
    }
    /* If the slot is lost before its second record is stored, no answer can be kept. */
    if
    :: DOES(STORE_BEFORE_REPEAT) -> storeStandIns(term)
    :: else
    fi;
    listReach(term);
    n = stated;
    do
    :: d_step { copies & (1 << (n + 1)) -> n++ }
    :: else -> break
    od;
    if
    :: n < last && DOES(COVER_REPEAT) -> d_step { addMilestone(term, last) }
    :: else
    fi;
    d_step {
        !lost;
        noSlotIsOnlyACopy = CLEANUP || HOLDS(term, last);
        assert(noSlotIsOnlyACopy);
        acknowledged[term] = MAX(acknowledged[term], last);
        checkNextFence(ordinal, term)
    }
end:
    skip
}

init {
    atomic {
        lead(0, 0, SLOTS);
        if
        :: HEIRS >= 1 -> run heir(0, 1)
        :: else
        fi;
        if
        :: HEIRS >= 2 -> run heir(HEIRS - 2, 2)
        :: else
        fi;
        if
        :: READER -> run reader()
        :: else
        fi
    }
}
