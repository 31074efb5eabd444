/*
 * How a term ends, and how anyone tells that it has not. Nothing else in the model touches `ended`.
 * For tenures, let several terms share one record here.
 */
#define IS_UNENDED(term) (!ended[term])

inline endTerm(term) {
    ended[term] = 1
}
