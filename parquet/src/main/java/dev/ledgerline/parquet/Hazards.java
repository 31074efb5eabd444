package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.parquet.Hazard.Cause;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Finds the columns of a data file that an engine which opens the file itself is not known to read rightly. The Iceberg
 * catalog, the export and {@code verify --data} all go by it. Immutable.
 */
public final class Hazards {
    /** Rewrites a file with Ledgerline's own reader, which converts each value exactly or refuses it. */
    public static final String REMEDY = "Copy its rows with 'ledgerline append', and remove it.";

    /** From these on, Spark's legacy calendar agrees with every other engine's. */
    public static final long FIRST_MODERN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();

    public static final long FIRST_MODERN_MICROS = microsAt(1900, 1, 1);
    private static final long FIRST_NANOSECOND_MICROS = microsAt(1677, 9, 22);
    private static final long LAST_NANOSECOND_MICROS = microsAt(2262, 4, 11);

    private final TableDefinition table;
    private final ChangedColumns changed;

    /** The leaves with dates or timestamps. */
    private final List<Leaf> times;

    public Hazards(TableDefinition table) {
        this.table = table;
        changed = ChangedColumns.of(table);
        times = table.leaves().stream().filter(leaf -> holdsTimes(leaf.type())).toList();
    }

    /** Whether an INT96 timestamp survives its conversion to nanoseconds. */
    public static boolean fitsNanoseconds(long micros) {
        return FIRST_NANOSECOND_MICROS <= micros && micros <= LAST_NANOSECOND_MICROS;
    }

    public List<Hazard> of(StoredFooter footer) {
        return footer.columns().map(file -> of(file, footer.origin())).orElse(List.of());
    }

    /** Those of any file with this footer, whatever its values are. */
    public List<Hazard> of(StoredSchema file, Origin origin) {
        List<Hazard> found = new ArrayList<>();
        for (int i = 0; i < table.schema().size(); i++) {
            int position = i;
            Field column = table.schema().get(position);
            boolean isPartition = table.partitionBy().contains(column.name());
            changed.misnaming(file, column.physicalName())
                    .ifPresent(problem -> found.add(new Hazard(position, isPartition, Cause.SPELLING, problem)));
            inspect(file, origin, column, (cause, problem) -> {
                // Under another spelling, a partition column merely counts as absent.
                if (!isPartition || cause != Cause.SPELLING) {
                    found.add(new Hazard(position, isPartition, cause, problem));
                }
            });
        }
        return found;
    }

    private static void inspect(StoredSchema file, Origin origin, Field column, BiConsumer<Cause, String> found) {
        StoredColumn stored = file.column(column.physicalName()).orElse(null);
        if (stored == null) {
            return;
        }
        String stores = "stores the column '" + column.name() + "' ";
        StoredTypes.misfit(file, column).ifPresent(problem -> found.accept(Cause.TYPE, problem));
        StoredTypes.misspelling(file, column).ifPresent(problem -> found.accept(Cause.SPELLING, problem));
        StoredTypes.formOutsideIceberg(file, column).ifPresent(problem -> found.accept(Cause.FORM, problem));
        if (file.hasBareList(stored)) {
            found.accept(Cause.BARE_LIST, stores + "with a repeated field that is not marked as a list");
        }
        if (stored.leaves().stream().anyMatch(leaf -> leaf.isInLegacyCalendar(origin))) {
            found.accept(
                    Cause.CALENDAR,
                    stores + "in Spark's legacy calendar, and its statistics do not rule out a date before 1582 or a"
                            + " timestamp before 1900");
        }
        if (stored.leaves().stream().anyMatch(leaf -> leaf.form() == StoredScalar.Form.INT96)) {
            found.accept(Cause.FAR_INT96, stores + "as INT96, and may hold a time before 1677 or after 2262");
        }
        if (origin.mayMisorderDecimals() && stored.leaves().stream().anyMatch(StoredScalar::isDecimalInBytes)) {
            found.accept(
                    Cause.BOUNDS, stores + "as bytes, for which its writer may have put false bounds in the footer");
        }
    }

    /** Those that one file's committed statistics, from which contradictions were removed, do not rule out. */
    public List<Hazard> standing(List<Hazard> hazards, RowBatch files, int row) {
        return hazards.stream()
                .filter(hazard -> !hazard.dependsOnValues() || mayHarm(hazard, files, row))
                .toList();
    }

    private boolean mayHarm(Hazard hazard, RowBatch files, int row) {
        String name = table.schema().get(hazard.column()).name();
        int partition = table.partitionBy().indexOf(name);
        for (Leaf leaf : times) {
            if (!leaf.path().get(0).equals(name)
                    || (hazard.cause() == Cause.FAR_INT96 && leaf.type() == Primitive.DATE)) {
                continue;
            }
            if (partition >= 0) {
                LongVector values = files.longs(StreamId.partition(partition, Kind.LONG));
                return values.isPresent(row) && !isWithinSafeRange(hazard.cause(), leaf, values, values, row);
            }
            boolean isBounded = leaf.type().isScalar()
                    && isWithinSafeRange(
                            hazard.cause(),
                            leaf,
                            files.longs(StreamId.min(leaf.ordinal(), Kind.LONG)),
                            files.longs(StreamId.max(leaf.ordinal(), Kind.LONG)),
                            row);
            if (!isBounded && !holdsOnlyNulls(leaf, files, row)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isWithinSafeRange(Cause cause, Leaf leaf, LongVector minima, LongVector maxima, int row) {
        if (!minima.isPresent(row)) {
            return false;
        }
        return cause == Cause.CALENDAR
                ? minima.get(row) >= (leaf.type() == Primitive.DATE ? FIRST_MODERN_DAY : FIRST_MODERN_MICROS)
                : fitsNanoseconds(minima.get(row)) && maxima.isPresent(row) && fitsNanoseconds(maxima.get(row));
    }

    private static boolean holdsOnlyNulls(Leaf leaf, RowBatch files, int row) {
        LongVector nulls = files.longs(StreamId.nullCount(leaf.ordinal()));
        LongVector records = files.longs(StreamId.NUM_RECORDS);
        return nulls.isPresent(row) && records.isPresent(row) && nulls.get(row) == records.get(row);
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

    private static long microsAt(int year, int month, int day) {
        return TimeUnit.DAYS.toMicros(LocalDate.of(year, month, day).toEpochDay());
    }
}
