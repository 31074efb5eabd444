package dev.ledgerline.check.history;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** One day or {@link #ANY_DAY}, and terms of which {@code any} one has to hold, or else all. */
public record Condition(int day, List<Term> terms, boolean any) {
    public static final int ANY_DAY = -1;
    private static final Term ALWAYS = new Term(Column.SHIPMENT_ID, 0, Long.MAX_VALUE);
    public static final Condition EVERYTHING = wholeDay(ANY_DAY);

    /** A range with both ends included. */
    public record Term(Column column, long first, long last) {
        boolean mayMatch(DataFile file) {
            Optional<List<Long>> keys = first == last ? column.keys(file) : Optional.empty();
            if (keys.isPresent()) {
                return keys.get().contains(first);
            }
            return !file.hasStatistics() || (column.minimum(file) <= last && column.maximum(file) >= first);
        }

        String sql() {
            return first == last
                    ? column.field() + " = " + column.sql(first)
                    : column.field() + " BETWEEN " + column.sql(first) + " AND " + column.sql(last);
        }
    }

    public static Condition wholeDay(int day) {
        return of(day, ALWAYS);
    }

    public static Condition of(int day, Term term) {
        return new Condition(day, List.of(term), false);
    }

    /** Whether it asks for less than whole days. */
    public boolean narrow() {
        return !terms.contains(ALWAYS);
    }

    public boolean mayMatch(DataFile file) {
        if (day != ANY_DAY && day != file.day()) {
            return false;
        }

        for (Term term : terms) {
            if (term.mayMatch(file) == any) {
                return any;
            }
        }
        return !any;
    }

    public String sql() {
        return day == ANY_DAY ? termsSql() : "event_date = DATE '" + DataFile.date(day) + "' AND " + termsSql();
    }

    private String termsSql() {
        Column column = terms.get(0).column();
        if (any && terms.stream().allMatch(term -> term.column() == column && term.first() == term.last())) {
            return terms.stream()
                    .map(term -> column.sql(term.first()))
                    .collect(Collectors.joining(", ", column.field() + " IN (", ")"));
        }
        return terms.stream().map(Term::sql).collect(Collectors.joining(any ? " OR " : " AND ", "(", ")"));
    }
}
