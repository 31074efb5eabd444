package dev.ledgerline.core.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.Kind;
import dev.ledgerline.core.run.LongVector;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Finds the columns of a data file that an engine which opens the file itself may silently misread. Immutable. */
public final class Hazards {
    /** Rewrites a file with Ledgerline's own reader, which converts each value exactly or refuses it. */
    public static final String REMEDY = "Copy its rows with 'ledgerline append', and remove it.";

    private static final long FIRST_MODERN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();
    private static final long FIRST_MODERN_MICROS =
            TimeUnit.DAYS.toMicros(LocalDate.of(1900, 1, 1).toEpochDay());

    private final TableDefinition table;

    /** The leaves with dates or timestamps whose values come from the files. */
    private final List<Leaf> times;

    public enum Cause {
        TYPE,
        /** It harms only if the file {@link #mayHoldOldTimes}. */
        CALENDAR,
        /** It harms only a filter on the column. */
        BOUNDS
    }

    /**
     * What is wrong with one column.
     *
     * @param column its position in the table
     * @param problem the rest of a sentence that starts with the file's name
     */
    public record Hazard(int column, Cause cause, String problem) {}

    public Hazards(TableDefinition table) {
        this.table = table;
        times = table.leaves().stream()
                .filter(leaf -> holdsTimes(leaf.type())
                        && !table.partitionBy().contains(leaf.path().get(0)))
                .toList();
    }

    public List<Hazard> of(StoredFooter footer) {
        return footer.columns().map(file -> of(file, footer.origin())).orElse(List.of());
    }

    private List<Hazard> of(StoredSchema file, Origin origin) {
        List<Hazard> found = new ArrayList<>();
        for (int i = 0; i < table.schema().size(); i++) {
            int position = i;
            Field column = table.schema().get(position);
            if (table.partitionBy().contains(column.name())) {
                continue;
            }
            StoredTypes.misfit(file, column).ifPresent(how -> found.add(new Hazard(position, Cause.TYPE, how)));
            List<StoredScalar> leaves =
                    file.column(column.physicalName()).map(StoredColumn::leaves).orElse(List.of());
            if (leaves.stream().anyMatch(leaf -> leaf.isInLegacyCalendar(origin))) {
                String problem = "stores the column '%s' in Spark's legacy calendar, and its statistics do not rule out"
                        + " a date before 1582 or a timestamp before 1900";
                found.add(new Hazard(position, Cause.CALENDAR, problem.formatted(column.name())));
            }
            if (origin.misordersDecimals()
                    && leaves.stream().anyMatch(leaf -> leaf.type() instanceof DataType.Decimal)) {
                String problem = "is from Arrow before 4.0, so its footer may give the column '%s' false bounds";
                found.add(new Hazard(position, Cause.BOUNDS, problem.formatted(column.name())));
            }
        }
        return found;
    }

    /** Whether the table has a column that a calendar could matter to. */
    public boolean hasTimes() {
        return !times.isEmpty();
    }

    /** Whether a file's committed statistics leave room for a value on which the calendars differ. */
    public boolean mayHoldOldTimes(RowBatch files, int row) {
        return times.stream().anyMatch(leaf -> mayBeOld(leaf, files, row));
    }

    /** The same for one column. */
    public boolean mayHoldOldTimes(RowBatch files, int row, int column) {
        String name = table.schema().get(column).name();
        return times.stream().anyMatch(leaf -> leaf.path().get(0).equals(name) && mayBeOld(leaf, files, row));
    }

    private static boolean mayBeOld(Leaf leaf, RowBatch files, int row) {
        if (leaf.type().isScalar()) {
            LongVector minima = files.longs(StreamId.min(leaf.ordinal(), Kind.LONG));
            if (minima.isPresent(row)) {
                return minima.get(row) < (leaf.type() == Primitive.DATE ? FIRST_MODERN_DAY : FIRST_MODERN_MICROS);
            }
        }
        LongVector nulls = files.longs(StreamId.nullCount(leaf.ordinal()));
        LongVector records = files.longs(StreamId.NUM_RECORDS);
        return !(nulls.isPresent(row) && records.isPresent(row) && nulls.get(row) == records.get(row));
    }

    private static boolean holdsTimes(DataType type) {
        if (type instanceof DataType.Struct struct) {
            return struct.fields().stream().anyMatch(field -> holdsTimes(field.type()));
        } else if (type instanceof DataType.Map map) {
            return holdsTimes(map.keyType()) || holdsTimes(map.valueType());
        } else if (type instanceof DataType.Array array) {
            return holdsTimes(array.elementType());
        }
        return type == Primitive.DATE || type == Primitive.TIMESTAMP || type == Primitive.TIMESTAMP_NTZ;
    }
}
