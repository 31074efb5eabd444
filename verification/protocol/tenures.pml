/*
 * Two tables whose first terms share a tenure, as docs/protocols.md has it. `check` sets the switches.
 * Any process may stand still for ever at any step. A request takes effect in one step, at any time. Copies are in terms.pml.
 *
 * Slot 0 of each table is the first term's fence. That term writes a commit as slot 1, and on table 0 may resign as slot 2,
 * or write an heir's fence.
 */
#ifndef ENDS_ALL
#define ENDS_ALL 0  /* the heir of table 1 ends the tenure, and not only its term */
#endif
#ifndef RESIGN
#define RESIGN 0
#endif
#ifndef HANDOVER
#define HANDOVER 0
#endif
#ifndef READERS
#define READERS 0   /* of table 0: one probes the store, and one takes the sequencer's word. Table 1 is then idle */
#endif
#ifndef DROP
#define DROP 0      /* a rival takes table 0 over and drops it, and somebody removes its folder */
#endif
#ifndef LOSS
#define LOSS 0      /* the store loses one record, and table 1 takes no commit. Otherwise the second series is left out */
#endif

#define END_BEFORE_READING 1
#define LOOK_AFTER_WRITE 2
#define CREATE_IF_ABSENT 3
#define CARRY_REVOKED 4
#define READ_WINNER 5
#define LOOK_FURTHER 6
#define LOOK_AT_RECORD 7
#define LOOK_AT_FENCE 8
#define LOOK_FOR_READ 9
#define LOOK_BEFORE_SERVING 10
#define END_BEFORE_SERVING 11
#define END_UNLESS_RESIGNED 12
#define DRAIN 13
#define WRITE_MIRROR 14
#define MIRROR_AFTER_WRITE 15
#define MIRROR_FOR_READ 16
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define DOES(step) (WITHOUT != step)

/* The tenure's two series of records, with one bit for each table's term. They are created if absent, so a second landing changes nothing. */
#define RECORDS 4
#define ALL 3
byte records[2 * (RECORDS + 1)];
#define RECORD(series, n) records[(series) * (RECORDS + 1) + (n)]

/* What each process knows of them, for all its tables. */
#define SEQUENCER 0
#define HEIRS 1
#define STRANGER 2
byte nexts[6], knowns[6];
#define NEXT(who, series) nexts[2 * (who) + (series)]
#define KNOWN(who, series) knowns[2 * (who) + (series)]
#define HOLDS_IN(who, series, table) (!(KNOWN(who, series) & (1 << (table))))
#define HOLDS(who, table) (HOLDS_IN(who, 0, table) && HOLDS_IN(who, 1, table))

/* The first term's last stored slot, and the slot of the next term's fence, or 0. */
byte stored[2], fence[2];
bit hasSuccessor, isRemoved;

/* The sequencer's memory, and for the promises alone, the last slots that clients have been told of. */
byte confirmed[2];
bit isAmidWrites;
byte acknowledged[2], served;
bit heirHasAcknowledged;

hidden byte noCommitIsLost, nothingServedIsLeftOut, noReadIsStale, aDroppedTableTakesNoCommit, isUnreached;

inline checkFence(table) {
    noCommitIsLost = !fence[table] || (isRemoved && table == 0) || fence[table] > acknowledged[table];
    assert(noCommitIsLost);
    nothingServedIsLeftOut = !fence[0] || isRemoved || fence[0] > served;
    assert(nothingServedIsLeftOut)
}

inline learn(who, series, n) {
    if
    :: n >= NEXT(who, series) && KNOWN(who, series) != ALL -> KNOWN(who, series) = RECORD(series, n); NEXT(who, series) = n + 1
    :: else
    fi
}

/* Reads the next record until there is none, or lists them and reads the newest. */
inline lookIn(who, series) {
    do
    :: d_step { !RECORD(series, NEXT(who, series)) || KNOWN(who, series) == ALL -> skip } break
    :: d_step { RECORD(series, NEXT(who, series)) && KNOWN(who, series) != ALL -> n = NEXT(who, series); learn(who, series, n); n = 0 }
       if
       :: DOES(LOOK_FURTHER)
       :: else -> break
       fi
    :: d_step {
           RECORD(series, NEXT(who, series)) && KNOWN(who, series) != ALL ->
           n = RECORDS;
           do
           :: !RECORD(series, n) -> n--
           :: else -> break
           od;
           learn(who, series, n);
           n = 0
       }
       break
    od;
    skip
}

inline endIn(who, series, table, all) {
    do
    :: d_step {
           HOLDS_IN(who, series, table) ->
           n = NEXT(who, series);
           wanted = (all -> ALL : (1 << table) | (DOES(CARRY_REVOKED) -> KNOWN(who, series) : 0))
       }
       d_step {
           if
           :: !RECORD(series, n) || !DOES(CREATE_IF_ABSENT) -> RECORD(series, n) = wanted
           :: else
           fi
       }
       d_step { learn(who, series, n); n = 0; wanted = 0 }
       if
       :: DOES(READ_WINNER)
       :: else -> break
       fi
    :: !HOLDS_IN(who, series, table) -> break
    od;
    skip
}

/* The two series are asked and written side by side, which is modelled as either order. */
inline look(who, asksMirror) {
    if
    :: LOSS && asksMirror -> lookIn(who, 0); lookIn(who, 1)
    :: LOSS && asksMirror -> lookIn(who, 1); lookIn(who, 0)
    :: else -> lookIn(who, 0)
    fi
}

inline endTerm(who, table, all) {
    if
    :: LOSS && DOES(WRITE_MIRROR) -> endIn(who, 0, table, all); endIn(who, 1, table, all)
    :: LOSS && DOES(WRITE_MIRROR) -> endIn(who, 1, table, all); endIn(who, 0, table, all)
    :: else -> endIn(who, 0, table, all)
    fi
}

proctype loss() {
    if
    :: d_step { RECORD(0, 0) -> RECORD(0, 0) = 0 }
    :: d_step { RECORD(0, 1) -> RECORD(0, 1) = 0 }
    :: d_step { RECORD(1, 0) -> RECORD(1, 0) = 0 }
    :: d_step { RECORD(1, 1) -> RECORD(1, 1) = 0 }
    fi
}

/* Sets `kept` to whether the log has this slot for good, by a look that has been made. */
inline verdict(who, table, slot) {
    if
    :: HOLDS(who, table) -> kept = 1
    :: d_step { !HOLDS(who, table) && fence[table] -> kept = fence[table] > slot }
    fi
}

proctype sequencer(byte table) {
    byte n;
    bit kept;
    /* The check beside the write, at its earliest. */
    !fence[table] && !(table == 0 && hasSuccessor);
    if
    :: !DOES(LOOK_AFTER_WRITE) -> look(SEQUENCER, DOES(MIRROR_AFTER_WRITE)); verdict(SEQUENCER, table, 1)
    :: else
    fi;
    d_step { isAmidWrites = isAmidWrites || (READERS && table == 0) }
    stored[table] = 1;
    if
    :: DOES(LOOK_AFTER_WRITE) -> look(SEQUENCER, DOES(MIRROR_AFTER_WRITE)); verdict(SEQUENCER, table, 1)
    :: else
    fi;
    d_step { kept -> isAmidWrites = 0; confirmed[table] = 1; acknowledged[table] = 1; checkFence(table) }
    RESIGN && table == 0;
    stored[table] = 2
}

inline follow(who, table, all) {
    if
    :: !DOES(END_BEFORE_READING) -> last = stored[table]; endTerm(who, table, all)
    :: else ->
       /* A term that has resigned writes no more. */
       if
       :: stored[table] == 2 || !DOES(END_UNLESS_RESIGNED)
       :: else -> endTerm(who, table, all)
       fi;
       last = stored[table]
    fi;
    d_step { !fence[table] -> fence[table] = last + 1; last = 0; checkFence(table) }
}

proctype heir(byte who; byte table; bit all) {
    byte n, wanted, last;
    bit isLate;
    follow(who, table, all);
#ifdef REACH_ONE_RECORD
    isUnreached = !(fence[0] && fence[1] && !RECORD(0, 1));
    assert(isUnreached);
#endif
#ifdef REACH_NO_RECORD
    isUnreached = table != 0 || RECORD(0, 0);
    assert(isUnreached);
#endif
    /* A commit arrives. The heir's own tenure is sound, so only the checks beside the write can refuse it. */
    d_step { table == 0 -> isLate = hasSuccessor }
    !hasSuccessor || !DOES(LOOK_AT_RECORD);
    d_step {
        heirHasAcknowledged = 1;
        aDroppedTableTakesNoCommit = !isLate;
        assert(aDroppedTableTakesNoCommit)
    }
}

/* The sequencer of table 0 stores no record, and its heir then takes commits. */
proctype abdication() {
    byte last;
    d_step { confirmed[0] || !DOES(DRAIN) -> last = confirmed[0] }
    d_step { !fence[0] -> fence[0] = last + 1; checkFence(0) }
    !hasSuccessor;
    heirHasAcknowledged = 1
}

proctype dropper() {
    byte n, wanted, last;
    follow(STRANGER, 0, 0);
    hasSuccessor = 1;
    d_step { isRemoved = 1; stored[0] = 0; fence[0] = 0 }
}

/* Serves the last stored commit, which its sequencer may not have seen yet. */
proctype prober() {
    byte n, wanted;
    bit kept;
    stored[0] && !hasSuccessor;
    if
    :: DOES(LOOK_BEFORE_SERVING) -> look(STRANGER, 1); verdict(STRANGER, 0, 1)
    :: else -> kept = 1
    fi;
    if
    :: kept && (confirmed[0] || !DOES(END_BEFORE_SERVING))
    :: kept -> endTerm(STRANGER, 0, 0)
    fi;
    d_step { served = 1; checkFence(0) }
}

/* Slot 3 stands for whatever an heir has acknowledged. */
proctype reader() {
    byte n, due, word;
    bit skipsFence;
    d_step { due = (heirHasAcknowledged || hasSuccessor -> 3 : acknowledged[0] | served) }
    word = confirmed[0];
    skipsFence = isAmidWrites;
    if
    :: DOES(LOOK_FOR_READ) -> look(SEQUENCER, DOES(MIRROR_FOR_READ)); HOLDS(SEQUENCER, 0)
    :: else
    fi;
    !fence[0] || skipsFence || !DOES(LOOK_AT_FENCE);
    !hasSuccessor;
    d_step { noReadIsStale = word >= due; assert(noReadIsStale) }
}

init {
    atomic {
        run sequencer(0);
        if
        :: !READERS && !LOSS -> run sequencer(1)
        :: else
        fi;
        run heir(HEIRS, 0, 0);
        if
        :: !READERS -> run heir(HEIRS, 1, ENDS_ALL)
        :: !(READERS && LOSS) -> run heir(STRANGER, 1, ENDS_ALL)
        :: else
        fi;
        if
        :: READERS -> run prober(); run reader()
        :: else
        fi;
        if
        :: LOSS -> run loss()
        :: else
        fi;
        if
        :: HANDOVER -> run abdication()
        :: else
        fi;
        if
        :: DROP -> run dropper()
        :: else
        fi
    }
}
