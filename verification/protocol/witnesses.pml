/*
 * A read with --proof witnesses, as docs/witnesses.md has it. `check` sets the switches.
 * Any process may stand still for ever at any step. The tenure has one series of records, since tenures.pml covers the second.
 *
 * Witness 0 is the sequencer. Witness 1 sits with it at the start, and witness 2 may take that seat. Only one witness's clock runs.
 */
#ifndef CLOCKS
#define CLOCKS 1   /* 0: none does */
#endif
#ifndef STRANGER
#define STRANGER 1 /* the successor may reach no witness */
#endif

#define RELEASE 1
#define RECORD_BEFORE_RELEASE 2
#define VOID_LOOKS_UNDER_WAY 3
#define COUNT_FROM_BEGINNING 4
#define ASK_ALL 5
#define RELEASE_BY_NAMED 6
#define UNSEAT_BEFORE_RECORD 7
#define SEAT_AFTER_RECORD 8
#define HEED_OWN_END 9
#define ASK_AFTER_ARRIVAL 10
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define DOES(step) (WITHOUT != step)

#define FIRST 3
#define SECOND 5
#define HAS(set, who) ((set) & (1 << (who)))

/* The newest record. Each is created if absent, so it carries on what the one before says. */
byte named = FIRST;
bit isRevoked;

/* Each witness: whether it has a recent look, one under way that will count, and knows of the revocation. */
bit isRecent[3], willCount[3], knows[3];

/* The sequencer: whom it asks, and whether it has sent a resignation, a seal or an heir's fence. */
byte seated = FIRST;
bit hasSentItsEnd;

bit successorHasAnswered;

hidden byte noReadIsStale, isUnreached;

proctype witness(byte self) {
    bit found;
end:
    do
    :: willCount[self] = 1;
       found = isRevoked;
       d_step { knows[self] = knows[self] | found; isRecent[self] = isRecent[self] | willCount[self]; willCount[self] = 0; found = 0 }
    :: d_step { isRecent[self] -> isRecent[self] = 0 }
    od
}

proctype reseating() {
    if
    :: !DOES(SEAT_AFTER_RECORD) -> seated = SECOND
    :: DOES(SEAT_AFTER_RECORD) && DOES(UNSEAT_BEFORE_RECORD) -> seated = 0
    :: else
    fi;
    d_step { named = SECOND; knows[0] = knows[0] | isRevoked }
    seated = SECOND
}

inline pick(among) {
    if
    :: HAS(among, 0) -> who = 0
    :: HAS(among, 1) -> who = 1
    :: HAS(among, 2) -> who = 2
    fi
}

inline lookAgainFirst(voidsUnderWay) {
    d_step { isRecent[who] = 0; willCount[who] = willCount[who] && !voidsUnderWay }
}

proctype successor() {
    byte set, who;
    if
    :: DOES(RECORD_BEFORE_RELEASE) -> d_step { isRevoked = 1; set = named }
    :: else -> set = named
    fi;
    if
    :: true -> set = (DOES(RELEASE_BY_NAMED) -> set : 7); pick(set); lookAgainFirst(DOES(VOID_LOOKS_UNDER_WAY))
    /* A wait does the same to a witness whose clock runs. */
    :: STRANGER && CLOCKS -> pick(set); lookAgainFirst(DOES(COUNT_FROM_BEGINNING))
    :: (STRANGER && !CLOCKS) || !DOES(RELEASE)
    fi;
    isRevoked = 1;
    successorHasAnswered = 1
}

/* Such a successor needs no record. */
proctype resignation() {
    hasSentItsEnd = 1;
    successorHasAnswered = 1
}

inline ask(who) {
    if
    :: !HAS(set, who) || (who && !DOES(ASK_ALL))
    :: HAS(set, who) && isRecent[who] && !knows[who]
    fi
}

proctype reader() {
    byte set;
    bit isDue;
    isDue = successorHasAnswered;
    !hasSentItsEnd || !DOES(HEED_OWN_END);
    d_step { seated -> set = seated }
    ask(1);
    ask(2);
    ask(0);
    d_step {
        isDue = isDue || (successorHasAnswered && !DOES(ASK_AFTER_ARRIVAL));
        noReadIsStale = !isDue;
        assert(noReadIsStale);
#ifdef REACH_QUICK_READ
        isUnreached = set != SECOND;
        assert(isUnreached)
#endif
    }
}

init {
    atomic { run witness(0); run witness(1); run witness(2); run reseating(); run successor(); run resignation(); run reader() }
}
