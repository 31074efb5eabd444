package dev.ledgerline.peers;

import dev.ledgerline.bench.model.Column;
import dev.ledgerline.bench.model.Columns;
import dev.ledgerline.bench.model.Query;
import java.util.ArrayList;
import java.util.List;

/** One term of a query, with inclusive bounds in the peers' units: days, microseconds or plain numbers. */
record Range(Column column, long low, long high) {
    static List<Range> of(Query query) {
        List<Range> ranges = new ArrayList<>();
        if (query.lastDay() != Query.OPEN) {
            ranges.add(new Range(Columns.EVENT_DATE, query.firstDay(), query.lastDay()));
        }
        if (query.column().equals(Columns.EVENT_TIME)) {
            ranges.add(new Range(Columns.EVENT_TIME, query.low() * 1_000, query.high() * 1_000 + 999));
        } else if (!query.column().equals(Columns.EVENT_DATE)) {
            ranges.add(new Range(query.column(), query.low(), query.high()));
        }
        return ranges;
    }
}
