/*
 * How a term ends, and how anyone tells that it has not. Nothing else in the model touches `ended`.
 * tenures.pml shows that a series of records, which several tables share, behaves like this.
 */
#define IS_UNENDED(term) (!ended[term])

inline endTerm(term) {
    ended[term] = 1
}
