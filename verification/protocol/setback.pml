/*
 * A store that is set back, or emptied, under processes that remember a tenure's records. That hits both series alike, so one
 * stands for them. The term that counts is taken over afterwards. `check` sets the switches.
 */
#ifndef FIRST_RECORD
#define FIRST_RECORD 0  /* a design that was not built: the tenure begins with a record that ends nothing */
#endif

#define LOOK_AT_LAST 1
#define COMPARE_LAST 2
#define END_BY_THE_STORE 3
#define FILL_GAPS 4
#define LAST_AFTER_NEXT 5
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define DOES(step) (WITHOUT != step)

/* A record has a bit for each of three terms, and one for being there. */
#define TERM 1
#define OTHER 2
#define THIRD 4
#define THERE 8
#define ALL 15
#define RECORDS 6
byte record[RECORDS + 1];

bit isSetBack, stored, acknowledged;
byte fence;
hidden byte noCommitIsLost, isUnreached;

inline checkFence() {
    noCommitIsLost = !fence || fence > acknowledged;
    assert(noCommitIsLost)
}

#define HAS_LAST (!next || (DOES(COMPARE_LAST) -> record[next - 1] == known : record[next - 1]) || !DOES(LOOK_AT_LAST))

/* Two requests side by side, and so in either order. */
inline look() {
    do
    :: if
       :: d_step { isLost = isLost || !HAS_LAST } found = record[next]
       :: found = record[next]; d_step { isLost = isLost || !HAS_LAST }
       fi;
       if
       :: d_step {
              found && known != ALL ->
              isLost = isLost || (!HAS_LAST && DOES(LAST_AFTER_NEXT)) || (known & ~found);
              known = found; next++; found = 0
          }
       :: d_step { !(found && known != ALL) -> found = 0 } break
       fi
    od;
    skip
}

proctype sequencer() {
    byte next = FIRST_RECORD, known = FIRST_RECORD * THERE, found;
    bit isLost;
    look();
    d_step { isSetBack -> stored = 1 }
    look();
    d_step { !isLost && !(known & TERM) -> acknowledged = 1; checkFence() }
}

/* One listing, and the newest record that it shows. */
inline list() {
    d_step {
        next = RECORDS;
        gaps = 0;
        do
        :: next && !record[next - 1] -> next--
        :: else -> break
        od;
        for (n : 0 .. next - 1) {
            gaps = gaps | ((!record[n] && (n == 0 || record[n - 1])) << n)
        }
        n = 0
    }
    isListed = 1;
    d_step { known = (next -> record[next - 1] : 0) }
}

inline create(number, content) {
    d_step { record[number] = (record[number] -> record[number] : content); found = record[number] }
}

inline end(terms) {
    do
    :: if
       :: !isListed || DOES(END_BY_THE_STORE) -> list()
       :: isListed && !DOES(END_BY_THE_STORE)
       fi;
       if
       :: next && !known
       :: gaps && DOES(FILL_GAPS) && (known || !next) ->
#ifdef REACH_GAP
          isUnreached = false;
          assert(isUnreached);
#endif
          d_step {
              do
              :: !(gaps & (1 << n)) -> n++
              :: else -> break
              od;
              skip
          }
          create(n, ALL);
          d_step { n = 0; found = 0 }
       :: (!gaps || !DOES(FILL_GAPS)) && (known & terms) == terms -> break
       :: (!gaps || !DOES(FILL_GAPS)) && (known || !next) && (known & terms) != terms ->
          create(next, THERE | known | terms);
          d_step { known = found; found = 0; next++ }
          if
          :: (known & terms) == terms -> break
          :: else
          fi
       fi
    od;
    skip
}

#define ENDING byte next, known, found, gaps, n; bit isListed

/* It may have ended any term earlier, and remembers that. */
proctype heir() {
    ENDING;
    byte last;
    if
    :: end(OTHER)
    :: end(TERM)
    :: end(ALL)
    :: skip
    fi;
    isSetBack;
    end(TERM);
    last = stored;
    d_step { fence = last + 1; checkFence() }
}

/* It can stand still across the set-back, with a write in flight. */
proctype stranger() {
    ENDING;
    end(THIRD)
}

proctype setBack() {
    byte n;
    select (n : 0 .. 2);
    d_step {
        do
        :: n <= RECORDS -> record[n] = 0; n++
        :: else -> break
        od;
        isSetBack = 1
    }
}

init {
    atomic {
        record[0] = FIRST_RECORD * THERE;
        run sequencer();
        run heir();
        run stranger();
        run setBack()
    }
}
