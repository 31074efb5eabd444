package dev.ledgerline.parquet;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.parquet.PageNumbers.Deltas;
import dev.ledgerline.parquet.PageNumbers.Runs;
import dev.ledgerline.parquet.Pages.Page;
import dev.ledgerline.parquet.StoredScalar.Form;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;

/** Hashes the values of one chunk, page by page. Damage may throw any unchecked exception. Not thread-safe. */
final class ChunkKeys {
    private static final Set<DataType> WHOLE =
            Set.of(Primitive.BYTE, Primitive.SHORT, Primitive.INTEGER, Primitive.LONG);

    private final StoredChunk chunk;
    private final Type type;
    private final boolean isNumber;
    private final boolean isUnsigned;
    private final LongConsumer hashes;

    private long[] dictionary = {};

    /** A dictionary may hold entries that no row uses. */
    private boolean[] used = {};

    /** @param hashes gets each value's hash at least once */
    ChunkKeys(StoredChunk chunk, LongConsumer hashes) {
        this.chunk = chunk;
        this.type = chunk.metadata().getType();
        this.isNumber = isNumber(chunk.leaf());
        this.isUnsigned = isNumber && chunk.leaf().form() == Form.WIDENED;
        this.hashes = hashes;
    }

    /** Whether a leaf's values hash as those do that a query gets from it for a column of the type {@code wanted}. */
    static boolean serves(StoredScalar leaf, DataType wanted) {
        if (leaf.form() == Form.NULLS) {
            return true;
        } else if (WHOLE.contains(wanted)) {
            return isNumber(leaf) && (WHOLE.contains(leaf.type()) || leaf.form() == Form.WIDENED);
        }
        return !isNumber(leaf)
                && (leaf.type() == Primitive.STRING || leaf.type() == Primitive.BINARY)
                && (leaf.form() == Form.PLAIN || leaf.isJson());
    }

    private static boolean isNumber(StoredScalar leaf) {
        return leaf.element().getType() == Type.INT32 || leaf.element().getType() == Type.INT64;
    }

    void add(Page page) {
        ByteBuffer values = page.values();
        if (page.isDictionary()) {
            // Each entry takes a byte at least.
            dictionary = new long[Objects.checkIndex(page.count(), values.remaining() + 1)];
            used = new boolean[dictionary.length];
            Arrays.setAll(dictionary, entry -> nextPlain(values));
            return;
        }

        int count = PageValues.presentIn(page, chunk);
        if (count == 0) {
            return;
        }
        if (Pages.OF_DICTIONARY.contains(page.encoding())) {
            addEntries(new Runs(values, values.get()), count);
            return;
        }
        LongSupplier next = hashesOf(page.encoding(), values, count);
        for (int i = 0; i < count; i++) {
            hashes.accept(next.getAsLong());
        }
    }

    private void addEntries(Runs entries, int count) {
        for (int i = 0; i < count; i++) {
            int entry = (int) entries.getAsLong();
            if (!used[entry]) {
                used[entry] = true;
                hashes.accept(dictionary[entry]);
            }
        }
    }

    private LongSupplier hashesOf(Encoding encoding, ByteBuffer values, int count) {
        if (encoding == Encoding.PLAIN) {
            return () -> nextPlain(values);
        } else if (encoding == Encoding.BYTE_STREAM_SPLIT) {
            ByteBuffer plain = PageValues.joinStreams(values, count);
            return () -> nextPlain(plain);
        } else if (encoding == Encoding.DELTA_BINARY_PACKED && isNumber) {
            Deltas numbers = new Deltas(values);
            return () -> ofNumber(numbers.getAsLong());
        } else if (!isNumber) {
            Supplier<byte[]> arrays = PageValues.byteArrays(encoding, values, count);
            return () -> KeyHash.of(arrays.get());
        }
        throw PageValues.unsupported(encoding);
    }

    private long nextPlain(ByteBuffer values) {
        if (isNumber) {
            return ofNumber(type == Type.INT32 ? values.getInt() : values.getLong());
        }
        int length = type == Type.BYTE_ARRAY
                ? values.getInt()
                : chunk.leaf().element().getType_length();
        return KeyHash.of(PageValues.take(values, length));
    }

    private long ofNumber(long bits) {
        long number = type == Type.INT64 ? bits : isUnsigned ? bits & 0xFFFF_FFFFL : (int) bits;
        if (isUnsigned && number < 0) {
            throw new IllegalArgumentException("it holds " + Long.toUnsignedString(number) + ", which no long can");
        }
        return KeyHash.of(number);
    }
}
