package dev.ledgerline.bench.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** The names, order and types of the columns. The same files match a {@link Query} under every schema. */
public enum Schema {
    /** The main job's; see {@link Columns}. */
    SHIPMENTS,
    /** The queried columns come last, in reverse order, and each has another type. */
    PAYMENTS;

    private static final List<Column> QUERIED_PAYMENTS = List.of(
            new Column(0, "dt", Shape.DAY_TEXT),
            new Column(1, "created_ms", Shape.EPOCH_MILLIS),
            new Column(2, "payment_urn", Shape.NARROW_URN),
            new Column(3, "balance", Shape.NARROW_AMOUNT),
            new Column(4, "fee", Shape.FEE));

    /** What this schema has in the place of one of {@link Columns#QUERIED}, with that one's index. */
    public Column counterpart(Column queried) {
        return this == SHIPMENTS ? queried : QUERIED_PAYMENTS.get(queried.index());
    }

    List<Column> columns(int count) {
        List<Column> columns = new ArrayList<>();
        for (Column usual : Columns.first(count)) {
            Column own = usual.shape().isQueried() ? counterpart(usual) : usual;
            columns.add(this == SHIPMENTS ? own : new Column(count - 1 - own.index(), own.name(), own.shape()));
        }
        columns.sort(Comparator.comparingInt(Column::index));
        return columns;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
