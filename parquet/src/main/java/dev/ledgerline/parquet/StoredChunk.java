package dev.ledgerline.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Int128Vector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * What a footer says of one leaf in one row group.
 *
 * @param levels how many of the two kinds, of repetition and of definition, its pages have
 * @param definedLevel the definition level of a value that is not null
 * @param nans negative if unknown
 */
public record StoredChunk(StoredScalar leaf, int levels, int definedLevel, ColumnMetaData metadata, long nans) {
    /** No writer cuts a bound shorter. */
    private static final int SHORTEST_CUT_BYTES = 16;

    /** The column of the file that it lies in. */
    public String column() {
        return metadata.getPath_in_schema().get(0);
    }

    public boolean holdsOnlyNulls() {
        return metadata.getNum_values() == nulls() && !hasBoundedNulls(metadata);
    }

    /** Whether it has a floating-point number as its maximum, and no count of NaN. */
    public boolean mayHideNan() {
        byte[] maximum = bound(true);
        if (maximum == null || nans >= 0) {
            return false;
        }
        ByteBuffer bytes = ByteBuffer.wrap(maximum).order(LITTLE_ENDIAN);
        return switch (metadata.getType()) {
            case FLOAT -> maximum.length == Float.BYTES && !Float.isNaN(bytes.getFloat());
            case DOUBLE -> maximum.length == Double.BYTES && !Double.isNaN(bytes.getDouble());
            default -> false;
        };
    }

    /** Whether a chunk is said to hold only nulls, and yet has bounds. Polars counts each null once for every page. */
    private static boolean hasBoundedNulls(ColumnMetaData chunk) {
        return countsOnlyNulls(chunk) && hasBounds(chunk);
    }

    static boolean countsOnlyNulls(ColumnMetaData chunk) {
        Statistics statistics = chunk.getStatistics();
        return statistics != null && chunk.getNum_values() > 0 && statistics.getNull_count() == chunk.getNum_values();
    }

    static boolean hasBounds(ColumnMetaData chunk) {
        Statistics statistics = chunk.getStatistics();
        return statistics != null && (statistics.isSetMin_value() || statistics.isSetMax_value());
    }

    static InputStream pagesIn(FileBytes file, ColumnMetaData chunk) {
        return new RangeStream(file, startOf(chunk), Math.toIntExact(chunk.getTotal_compressed_size()));
    }

    static long startOf(ColumnMetaData chunk) {
        return chunk.getDictionary_page_offset() > 0
                ? Math.min(chunk.getDictionary_page_offset(), chunk.getData_page_offset())
                : chunk.getData_page_offset();
    }

    /** Orders the least value against a committed one. Empty if the footer has none of that kind. */
    public OptionalInt compareMinimum(Vector values, int row) {
        return compare(bound(false), values, row);
    }

    public OptionalInt compareMaximum(Vector values, int row) {
        return compare(bound(true), values, row);
    }

    /** The least or the greatest value of a decimal, without its point. */
    public @Nullable BigInteger unscaledBound(boolean isMaximum) {
        byte[] bound = bound(isMaximum);
        return bound == null ? null : whole(bound);
    }

    /** Whether the statistics show a value other than this partition value, which may be null. */
    public boolean contradicts(Vector values, int row) {
        if (!values.isPresent(row)) {
            return nulls() < metadata.getNum_values() && (nulls() >= 0 || bound(false) != null);
        }
        OptionalInt low = compareMinimum(values, row);
        OptionalInt high = compareMaximum(values, row);
        return nulls() > 0
                || (low.isPresent()
                        && high.isPresent()
                        && !areBoundsAt(values, row)
                        && !(high.getAsInt() >= 0 && areCutFrom(values, row)));
    }

    /** Whether the statistics show that each value is this partition value. Writers keep NaN out of their bounds. */
    public boolean confirms(Vector values, int row) {
        if (!values.isPresent(row) || metadata.getNum_values() == 0) {
            return holdsOnlyNulls();
        }
        return (nulls() == 0 || levels == 0) && !(values instanceof DoubleVector) && areBoundsAt(values, row);
    }

    /** Whether a value in Parquet's plain form, without its length, is a committed one. */
    boolean isValue(byte @Nullable [] stored, Vector values, int row) {
        return compare(stored, values, row).orElse(1) == 0;
    }

    private boolean areBoundsAt(Vector values, int row) {
        return isValue(bound(false), values, row) && isValue(bound(true), values, row);
    }

    /** A cut maximum ends in a higher character, which takes up to four bytes. */
    private boolean areCutFrom(Vector values, int row) {
        byte[] low = bound(false);
        byte[] high = bound(true);
        if (!(values instanceof BytesVector texts) || low == null || high == null) {
            return false;
        }
        return low.length >= SHORTEST_CUT_BYTES
                && Arrays.mismatch(low, texts.get(row)) == low.length
                && Arrays.mismatch(low, high) >= low.length - Integer.BYTES;
    }

    /** Negative if unknown. */
    long nulls() {
        if (metadata.getNum_values() == 0) {
            return 0;
        }
        return metadata.isSetStatistics() && metadata.getStatistics().isSetNull_count()
                ? metadata.getStatistics().getNull_count()
                : -1;
    }

    /** Never a deprecated bound, which orders bytes as signed. */
    byte @Nullable [] orderedBound(boolean isMaximum) {
        return hasBounds(metadata) ? bound(isMaximum) : null;
    }

    private byte @Nullable [] bound(boolean isMaximum) {
        Statistics statistics = metadata.getStatistics();
        if (statistics == null) {
            return null;
        }
        if (statistics.isSetMin_value() || statistics.isSetMax_value()) {
            return isMaximum ? statistics.getMax_value() : statistics.getMin_value();
        }
        return isMaximum ? statistics.getMax() : statistics.getMin();
    }

    private OptionalInt compare(byte @Nullable [] bound, Vector values, int row) {
        if (bound == null) {
            return OptionalInt.empty();
        }
        Type stored = metadata.getType();
        if (values instanceof BytesVector texts) {
            return OptionalInt.of(Arrays.compareUnsigned(bound, texts.get(row)));
        }
        if (values instanceof DoubleVector numbers) {
            ByteBuffer bytes = ByteBuffer.wrap(bound).order(LITTLE_ENDIAN);
            if (bound.length != (stored == Type.FLOAT ? Float.BYTES : Double.BYTES)) {
                return OptionalInt.empty();
            }
            // Adding zero makes the two zeros alike.
            double number = stored == Type.FLOAT ? bytes.getFloat() : bytes.getDouble();
            return OptionalInt.of(Double.compare(number + 0.0, numbers.get(row) + 0.0));
        }
        BigInteger number = whole(bound);
        BigInteger committed = values instanceof Int128Vector wide
                ? wide.get(row)
                : BigInteger.valueOf(((LongVector) values).get(row));
        return number == null ? OptionalInt.empty() : OptionalInt.of(number.compareTo(committed));
    }

    /** As a table keeps it: a timestamp in microseconds, and a decimal without its point. */
    @Nullable
    BigInteger whole(byte[] bound) {
        if (leaf.isDecimalInBytes()) {
            return bound.length == 0 ? null : new BigInteger(bound);
        }
        ByteBuffer bytes = ByteBuffer.wrap(bound).order(LITTLE_ENDIAN);
        Long number =
                switch (metadata.getType()) {
                    case BOOLEAN -> bound.length == 1 ? Long.valueOf(bound[0]) : null;
                    case INT32 -> bound.length == Integer.BYTES ? Long.valueOf(bytes.getInt()) : null;
                    case INT64 -> bound.length == Long.BYTES ? Long.valueOf(bytes.getLong()) : null;
                    case INT96 ->
                        bound.length == Int96Pages.VALUE_BYTES ? Long.valueOf(Int96Pages.nextMicros(bytes)) : null;
                    default -> null;
                };
        if (number == null) {
            return null;
        }
        return BigInteger.valueOf(leaf.isInMilliseconds() ? TimeUnit.MILLISECONDS.toMicros(number) : number);
    }
}
