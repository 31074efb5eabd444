package dev.ledgerline.parquet;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.parquet.Pages.Page;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import org.apache.parquet.format.Type;

/**
 * Reads whether a chunk holds one committed value in every row. Parquet's own decoders allocate whatever a damaged page
 * asks for, which a coordinator cannot allow.
 */
final class ConstantChunk {
    private final StoredChunk chunk;
    private final Vector committed;
    private final int row;

    /** The entries of the dictionary that are that value. It may hold others that no row uses. */
    private final BitSet entries = new BitSet();

    private long rows;

    private ConstantChunk(StoredChunk chunk, Vector committed, int row) {
        this.chunk = chunk;
        this.committed = committed;
        this.row = row;
    }

    /** Empty if its pages are damaged, too large, or in an encoding or a compression that is not read here. */
    static Optional<Boolean> holdsOnly(Pages pages, StoredChunk chunk, Vector committed, int row) {
        ConstantChunk reader = new ConstantChunk(chunk, committed, row);
        try {
            if (!pages.allMatch(chunk, Set.of(), reader::matches)) {
                return Optional.of(false);
            }
            return reader.rows == chunk.metadata().getNum_values() ? Optional.of(true) : Optional.empty();
        } catch (LedgerlineException e) {
            if (e instanceof CorruptException || e.code() == ErrorCode.TOO_LARGE) {
                return Optional.empty();
            }
            throw e;
        } catch (IOException | RuntimeException unread) {
            return Optional.empty();
        }
    }

    private boolean matches(Page page) {
        ByteBuffer values = page.values();
        boolean isPresent = committed.isPresent(row);
        if (page.isDictionary()) {
            for (int i = 0; isPresent && i < page.count(); i++) {
                entries.set(i, nextIsCommitted(values));
            }
            return true;
        }
        rows += page.count();
        int width = Integer.SIZE - Integer.numberOfLeadingZeros(chunk.definedLevel());
        boolean nullsAgree = chunk.levels() == 0
                ? isPresent
                : allOfRuns(
                        page.definitions(), width, page.count(), level -> (level == chunk.definedLevel()) == isPresent);
        if (!nullsAgree || !isPresent || page.count() == 0) {
            return nullsAgree;
        }
        return switch (page.encoding()) {
            case PLAIN_DICTIONARY, RLE_DICTIONARY -> allOfRuns(values, values.get(), page.count(), entries::get);
            case PLAIN -> allAreCommitted(values, page.count());
            case BYTE_STREAM_SPLIT ->
                all(page.count(), i -> {
                    byte[] value = new byte[values.remaining() / page.count()];
                    for (int stream = 0; stream < value.length; stream++) {
                        value[stream] = values.get(values.position() + stream * page.count() + i);
                    }
                    return chunk.isValue(value, committed, row);
                });
            default -> throw new UnsupportedOperationException(page.encoding().name());
        };
    }

    /** Nearly always the first value's bytes recur, which one comparison shows. Zeros and NaNs have several forms. */
    private boolean allAreCommitted(ByteBuffer plain, int count) {
        ByteBuffer page = plain.slice();
        if (!nextIsCommitted(plain)) {
            return false;
        }
        return repeats(page, page.remaining() - plain.remaining(), count)
                || all(count - 1, i -> nextIsCommitted(plain));
    }

    /** Whether the buffer starts with the same {@code length} bytes that many times. */
    private static boolean repeats(ByteBuffer bytes, int length, int times) {
        if ((long) length * times > bytes.limit()) {
            return false;
        }
        int rest = length * (times - 1);
        return bytes.slice(0, rest).equals(bytes.slice(length, rest));
    }

    private boolean nextIsCommitted(ByteBuffer plain) {
        Type type = chunk.metadata().getType();
        ByteBuffer next = Pages.take(
                plain,
                switch (type) {
                    case INT32, FLOAT -> Integer.BYTES;
                    case INT64, DOUBLE -> Long.BYTES;
                    case INT96 -> Int96Pages.VALUE_BYTES;
                    case BYTE_ARRAY -> plain.getInt();
                    case FIXED_LEN_BYTE_ARRAY -> chunk.leaf().element().getType_length();
                    default -> throw new UnsupportedOperationException(type.name());
                });
        byte[] value = new byte[next.remaining()];
        next.get(value);
        return chunk.isValue(value, committed, row);
    }

    private static boolean all(int count, IntPredicate test) {
        for (int i = 0; i < count; i++) {
            if (!test.test(i)) {
                return false;
            }
        }
        return true;
    }

    /** Tests the numbers of Parquet's mix of repeated and bit-packed runs. */
    private static boolean allOfRuns(ByteBuffer runs, int width, int count, IntPredicate test) {
        for (long left = count; left > 0; ) {
            long header = PageNumbers.varint(runs);
            boolean isPacked = (header & 1) == 1;
            int groups = Math.toIntExact(header >>> 1);
            int length = (int) Math.min(left, isPacked ? (long) groups * Byte.SIZE : groups);
            ByteBuffer run = Pages.take(
                    runs, isPacked ? Math.min(runs.remaining(), groups * width) : (width + Byte.SIZE - 1) / Byte.SIZE);
            int numbers = isPacked && width > 0 ? length : Math.min(length, 1);
            int whole = numbers / Byte.SIZE;
            // Eight numbers fill whole bytes, so groups that equal the last whole one need no test.
            int skipped = whole > 1 && repeats(run, width, whole) ? (whole - 1) * Byte.SIZE : 0;
            if (!all(numbers - skipped, i -> test.test((int) PageNumbers.unpack(run, skipped + i, width)))) {
                return false;
            }
            left -= length;
        }
        return true;
    }
}
