package dev.ledgerline.core.keyset;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.core.condition.SetColumn;
import dev.ledgerline.core.condition.Staircase.Step;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A set as it is stored: a run with a row for each value. The paths give the values in order, for judging bounds, and
 * the run's key index gives their hashes in order.
 *
 * @param column the ordinal of the leaf by whose type the values were read
 * @param values null if there are none
 * @param doubles for a floating column, how many rows give the values as doubles. The rest give them as floats, since
 *     0.1 is another number before a widening than after it. Null for other columns, and before format 4
 */
public record KeySet(
        @Tag("c") int column,
        @Tag("r") @Nullable RunRef values,
        @Tag("d") @Nullable Integer doubles) {
    /** Begins the paths of floats, and sorts after all others. */
    private static final String FLOAT_MARK = "~";

    /** Under which the run keeps the hashes. */
    static final int HASH_COLUMN = 0;

    private static final HexFormat HEX = HexFormat.of();

    static String objectName(RunId id) {
        return id.objectName("key-set");
    }

    static KeySet of(SetColumn column, @Nullable RunRef values, Runs runs) {
        Integer doubles = values != null && column.isFloating()
                ? runs.open(values).lowerBound(FLOAT_MARK.getBytes(US_ASCII))
                : null;
        return new KeySet(column.ordinal(), values, doubles);
    }

    int size() {
        return values == null ? 0 : Objects.requireNonNullElse(doubles, values.rows());
    }

    static void addRows(SetColumn column, Object literal, RowBatch rows) {
        if (column.isFloating()) {
            addRow("", column.stepOf(literal, Primitive.DOUBLE), new long[0], rows);
            addRow(FLOAT_MARK, column.stepOf(literal, Primitive.FLOAT), new long[0], rows);
        } else {
            addRow("", column.stepOf(literal), column.hashOf(literal), rows);
        }
    }

    /**
     * A path has the start of the value's step, the part of its end that differs, and the hash, which tells apart values
     * that were cut alike. The size says how many bytes the two ends share.
     *
     * @param hash one, or none
     */
    private static void addRow(String mark, Step step, long[] hash, RowBatch rows) {
        byte[] from = Objects.requireNonNull(step.from());
        byte[] until = Objects.requireNonNull(step.until());
        int shared = Arrays.equals(from, until) ? from.length : Arrays.mismatch(from, until);
        String path = mark
                + HEX.formatHex(from)
                + ' '
                + HEX.formatHex(until, shared, until.length)
                + ' '
                + (hash.length > 0 ? Long.toString(hash[0], Character.MAX_RADIX) : "");
        rows.setKeys(rows.addEntry(path, shared, 0), HASH_COLUMN, hash, hash.length);
    }

    static Step stepOf(EntryCursor row) {
        String marked = new String(row.pathBytes(), 0, row.pathLength(), US_ASCII);
        String path = marked.startsWith(FLOAT_MARK) ? marked.substring(1) : marked;
        int gap = path.indexOf(' ');
        String until = path.substring(0, 2 * (int) row.size()) + path.substring(gap + 1, path.lastIndexOf(' '));
        return new Step(HEX.parseHex(path, 0, gap), HEX.parseHex(until));
    }
}
