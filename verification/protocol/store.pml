/*
 * One table's objects, and what the store may do to them. A term is named by its sequencer: 0 leads at the start.
 * Its fence has a slot's number, and its other slots follow. A request takes effect in one step, at any time.
 */
#define TERMS 3
#define NUMBERS 7
#define AT(term, n) ((term) * NUMBERS + (n))
#define NOBODY 3

bit slot[TERMS * NUMBERS];
bit copy[TERMS * NUMBERS];
bit ended[TERMS];

/* Which term has each ordinal, and each term's first slot. A fence is created if absent, and never deleted. */
byte holder[TERMS + 1] = { 0, NOBODY, NOBODY, NOBODY };
byte fence[TERMS];

/* Only the highest milestone and the highest floor count. */
byte milestone, milestoneTerm;
byte floor;

/* A write that has been sent may land at any time, and any number of times. A copy states the slot `after` as confirmed. */
bit sent[TERMS * NUMBERS];
byte after[TERMS * NUMBERS];
bit slotAnswered[TERMS * NUMBERS];
bit copyAnswered[TERMS * NUMBERS];

/* Likewise a delete of the copies up to this number. */
byte prunedUpTo;

/* The one slot that the store has lost, if any. */
byte lost, lostTerm;

#define HOLDS(term, n) ((n) == fence[term] || slot[AT(term, n)])

/* All that can happen to one slot and its copy, once they are sent. */
proctype objects(byte term; byte n) {
end:
    do
    :: d_step { !slot[AT(term, n)] -> slot[AT(term, n)] = 1; slotAnswered[AT(term, n)] = 1 }
    :: d_step { slot[AT(term, n)] && !slotAnswered[AT(term, n)] -> slotAnswered[AT(term, n)] = 1 }
    :: d_step { COPIES && !copy[AT(term, n)] -> copy[AT(term, n)] = 1; copyAnswered[AT(term, n)] = 1 }
    :: d_step { copy[AT(term, n)] && n <= prunedUpTo -> copy[AT(term, n)] = 0 }
    :: d_step { slot[AT(term, n)] && n < floor -> slot[AT(term, n)] = 0 }
    :: d_step { LOSS && !lost && slot[AT(term, n)] -> slot[AT(term, n)] = 0; lost = n; lostTerm = term }
    od
}

inline addMilestone(term, n) {
    if
    :: n > milestone -> milestone = n; milestoneTerm = term
    :: else
    fi
}
