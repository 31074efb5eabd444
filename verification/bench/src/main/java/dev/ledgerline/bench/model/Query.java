package dev.ledgerline.bench.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A condition of the benchmark: a range of one queried column, within a range of days. Bounds are inclusive and in
 * the model's units (see {@link Shape}).
 *
 * @param columnIndex with {@code event_date} here, only the days count
 * @param step if not 0, only the values at this distance from one another count, from {@code low} on
 */
public record Query(int columnIndex, long low, long high, long firstDay, long lastDay, long step) {
    /** An upper bound that leaves a range open. */
    public static final long OPEN = 1L << 60;

    public static final Query ALL = new Query(Columns.EVENT_DATE.index(), 0, OPEN, 0, OPEN);

    public Query(int columnIndex, long low, long high, long firstDay, long lastDay) {
        this(columnIndex, low, high, firstDay, lastDay, 0);
    }

    public static Query list(Column column, long first, long step, int values) {
        return new Query(column.index(), first, first + step * (values - 1), 0, OPEN, step);
    }

    public static Query range(Column column, long low, long high) {
        return new Query(column.index(), low, high, 0, OPEN);
    }

    public Query onDays(long first, long last) {
        return new Query(columnIndex, low, high, first, last, step);
    }

    public Column column() {
        return Columns.QUERIED.get(columnIndex);
    }

    /** The condition in SQL; empty for {@link #ALL}. */
    public String sql() {
        return sql(Schema.SHIPMENTS);
    }

    public String sql(Schema schema) {
        List<String> terms = new ArrayList<>();
        if (lastDay != OPEN) {
            terms.add(term(schema.counterpart(Columns.EVENT_DATE), firstDay, lastDay));
        }
        if (step != 0) {
            Column listed = schema.counterpart(column());
            terms.add(values().mapToObj(value -> literal(listed.shape(), value))
                    .collect(Collectors.joining(", ", listed.name() + " IN (", ")")));
        } else if (column().shape() != Shape.EVENT_DATE) {
            terms.add(term(schema.counterpart(column()), low, high));
        }
        return String.join(" AND ", terms);
    }

    /** Whether this asks for one scattered id, so that a plan holds fewer files than their bounds allow. */
    public boolean isByKey(Shipments table) {
        return low == high && table.isScattered(column());
    }

    /** Whether the bounds of the file at {@code entry} allow a match. */
    public boolean mayMatch(FileEntry entry) {
        if (entry.day() < firstDay || entry.day() > lastDay) {
            return false;
        }
        entry.select(column());
        if (!entry.hasBounds()) {
            return true;
        }
        long least = Math.max(low, entry.minimum());
        return least + (step == 0 ? 0 : Math.floorMod(low - least, step)) <= Math.min(high, entry.maximum());
    }

    private LongStream values() {
        return LongStream.iterate(low, value -> value <= high, value -> value + step);
    }

    /** Visits, once each, the positions below {@code limit} that a plan must hold if they are live, in time close to their number. */
    public void forEachMatch(Shipments table, long limit, LongConsumer visitor) {
        FileEntry entry = new FileEntry(table);
        LongConsumer ifMatching = position -> {
            if (mayMatch(entry.moveTo(position))) {
                visitor.accept(position);
            }
        };
        if (column().shape() == Shape.EVENT_DATE) {
            table.arrivals().forEachNear(startMillis(), endMillis(), limit, ifMatching);
            return;
        }
        if (isByKey(table)) {
            table.journeys().holding(low).filter(position -> position < limit).forEach(ifMatching);
            return;
        }
        Sprinkle missing = table.missing(column());
        missing.forEach(0, limit, ifMatching);
        forEachNear(table, limit, position -> {
            if (!missing.marks(position)) {
                ifMatching.accept(position);
            }
        });
    }

    private void forEachNear(Shipments table, long limit, LongConsumer visitor) {
        Arrivals arrivals = table.arrivals();
        if (step != 0) {
            LongStream.Builder near = LongStream.builder();
            values().forEach(value -> range(column(), value, value).forEachNear(table, limit, near));
            near.build().distinct().forEach(visitor);
        } else if (column().shape() == Shape.EVENT_TIME) {
            arrivals.forEachNear(Math.max(low, startMillis()), Math.min(high, endMillis()), limit, visitor);
        } else if (column().shape() != Shape.WEIGHT) {
            table.narrowValues(column()).forEachNear(low, high, limit, visitor);
        } else if (low >= Shipments.USUAL_WEIGHT_LIMIT) {
            table.outliers().forEach(arrivals.positionAt(startMillis()), limit, visitor);
        } else {
            arrivals.forEachNear(startMillis(), endMillis(), limit, visitor);
        }
    }

    private long startMillis() {
        return Math.max(firstDay * Arrivals.DAY_MILLIS, Arrivals.START_MILLIS - Arrivals.LONGEST_LAG_MILLIS);
    }

    private long endMillis() {
        return lastDay == OPEN ? OPEN : (lastDay + 1) * Arrivals.DAY_MILLIS - 1;
    }

    private static String term(Column column, long low, long high) {
        Shape shape = column.shape();
        String name = column.name();
        if (shape.spread() == Shape.WEIGHT) {
            // Halfway between two stored values, so that the answer does not hang on how a double rounds.
            String above = name + " > " + shape.text(low - 1) + "5";
            return high == OPEN ? above : above + " AND " + name + " < " + shape.text(high) + "5";
        }
        if (low == high || high == OPEN) {
            return name + (low == high ? " = " : " >= ") + literal(shape, low);
        }
        int freeDigits = Long.numberOfTrailingZeros(high - low + 1) / 4;
        if (shape == Shape.NARROW_CODE && high - low + 1 == 1L << (4 * freeDigits) && low % (high - low + 1) == 0) {
            String code = shape.text(low);
            return name + " LIKE '" + code.substring(0, code.length() - freeDigits) + "%'";
        }
        if (shape.spread() == Shape.EVENT_TIME) {
            return name + " >= " + literal(shape, low) + " AND " + name + " < " + literal(shape, high + 1);
        }
        return name + " BETWEEN " + literal(shape, low) + " AND " + literal(shape, high);
    }

    private static String literal(Shape shape, long value) {
        String text = shape.text(value);
        return switch (shape) {
            case EVENT_DATE -> "DATE '" + text + "'";
            case EVENT_TIME -> "TIMESTAMP '" + text.replace('T', ' ').replace("Z", "") + "'";
            case NARROW_CODE, NARROW_URN, DAY_TEXT -> "'" + text + "'";
            default -> text;
        };
    }
}
