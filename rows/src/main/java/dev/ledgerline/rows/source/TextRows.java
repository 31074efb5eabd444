package dev.ledgerline.rows.source;

import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;

/** Converts rows of one text file to a table's types, and appends them to a DuckDB table. Thread-safe. */
final class TextRows {
    private final TextFile file;
    private final List<Field> schema;
    private final List<TextValues> values;
    private final @Nullable List<Field> keys;
    private final BitSet textPartitions = new BitSet();

    /**
     * A row as it was read.
     *
     * @param number its place among the rows of all files
     * @param cells by the table's columns, with null for one that the row leaves out
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared, and there is one for every row.
    record Row(long number, long line, @Nullable Object[] cells) {}

    /** @param keys those of a merge, or null for an append */
    TextRows(TextFile file, TableDefinition table, @Nullable List<Field> keys) {
        this.file = file;
        this.keys = keys;
        schema = table.schema();
        table.partitionColumns().stream()
                .filter(column -> column.type() == Primitive.STRING || column.type() == Primitive.BINARY)
                .forEach(column -> textPartitions.set(schema.indexOf(column)));
        NumberText numbers = new NumberText(file.options);
        TimeText times = new TimeText(file.options.dateFormat());
        MarksInUse marks = MarksInUse.of(file, table);
        values = IntStream.range(0, schema.size())
                .mapToObj(column -> new TextValues(numbers, times, marks.in(column)))
                .toList();
    }

    /** Appends each row's number, its values and, for a merge, its {@link GivenFields}. */
    void appendTo(DuckDBAppender appender, List<Row> rows) throws SQLException {
        for (Row row : rows) {
            appender.beginRow().append(row.number());
            for (int column = 0; column < schema.size(); column++) {
                try {
                    append(appender, convert(row.cells(), column));
                } catch (BadValue e) {
                    throw file.refusal(
                            row.line(),
                            String.valueOf(e.in(schema.get(column).name()).getMessage()));
                }
            }
            if (keys != null) {
                appender.append(GivenFields.mask(schema, row.cells()));
            }
            appender.endRow();
        }
    }

    /** Leaves the JSON in a CSV field parsed among the cells. */
    private @Nullable Object convert(@Nullable Object[] cells, int position) {
        Field column = schema.get(position);
        if (!column.type().isScalar() && cells[position] instanceof String json && !json.isBlank()) {
            cells[position] = JsonFile.parse(json);
        }
        Object cell = cells[position];
        if (cell == null && keys != null) {
            if (keys.contains(column)) {
                throw new BadValue("the row leaves its key out.");
            }
            return null;
        }
        Object value = cell == null ? null : values.get(position).convert(cell, column.type());
        if (value == null && !column.nullable()) {
            throw new BadValue("the value may not be null.");
        }
        if (value != null
                && textPartitions.get(position)
                && String.valueOf(cell).isEmpty()) {
            throw new BadValue("the value is empty, and a partition would keep it as null. Leave it out for null.");
        }
        return value;
    }

    private static void append(DuckDBAppender appender, @Nullable Object value) throws SQLException {
        if (value == null) {
            appender.appendNull();
        } else if (value instanceof String text) {
            appender.append(text);
        } else if (value instanceof Number number) {
            appendNumber(appender, number);
        } else if (value instanceof LocalDate date) {
            appender.appendEpochDays((int) date.toEpochDay());
        } else if (value instanceof LocalDateTime time) {
            appender.appendEpochMicros(
                    time.toEpochSecond(ZoneOffset.UTC) * 1_000_000 + time.get(ChronoField.MICRO_OF_SECOND));
        } else if (value instanceof Boolean truth) {
            appender.append(truth);
        } else {
            appender.append((byte[]) value);
        }
    }

    private static void appendNumber(DuckDBAppender appender, Number number) throws SQLException {
        if (number instanceof Long) {
            appender.append(number.longValue());
        } else if (number instanceof Double) {
            appender.append(number.doubleValue());
        } else if (number instanceof BigDecimal decimal) {
            appender.append(decimal);
        } else if (number instanceof Integer) {
            appender.append(number.intValue());
        } else if (number instanceof Float) {
            appender.append(number.floatValue());
        } else if (number instanceof Short) {
            appender.append(number.shortValue());
        } else {
            appender.append(number.byteValue());
        }
    }
}
