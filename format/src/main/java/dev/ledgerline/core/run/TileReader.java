package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.MalformedException;
import dev.ledgerline.core.run.codec.PackedNumbers;
import dev.ledgerline.core.run.codec.TileDecoder;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.run.codec.VectorDecoder;
import dev.ledgerline.core.run.codec.VectorEncoder;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decodes the statistics of parts that have tiles. Its caller handles {@link MalformedException}. Not thread-safe. */
public final class TileReader {
    /** Enough for a usual strip, so that the streams of a band share one read. */
    private static final int MOST_READ_BYTES = 192 << 10;

    private final SectionReader sections = new SectionReader(0);
    private final TileDecoder decoder = new TileDecoder();
    private final VectorDecoder ranges = new VectorDecoder();
    private final Vector[] decoded = Kind.newVectors();

    /** A bit for each tile of the last read whose sum has been checked. */
    private long checkedTiles;

    // The open tile, and the last vector that was passed in it.
    private ByteSource tile = new ByteSource();
    private final ByteSource vector = new ByteSource();
    private long code;

    /** Makes {@code into} hold the run's rows {@code [from, to)}. */
    void read(Part part, StreamId stream, int from, int to, Vector into) {
        into.clear();
        into.extendTo(to - from);
        int wanted = stream.code();

        for (int row = from; row < to; ) {
            Strip strip = part.strip(Band.numberOf(stream), row);
            int end = Math.min(to, strip.endRow());
            int last = strip.tileBytes() == 0 ? -1 : strip.tileOf(end - 1);
            for (int number = strip.tileOf(row); number <= last; number++) {
                open(part, strip, number, last);
                if (moveTo(wanted)) {
                    int start = strip.firstRowOf(number);
                    int first = Math.max(row, start);
                    int rows = strip.rowsIn(number);
                    decode(rows, first - start, Math.min(rows, end - start), into, first - from);
                }
            }
            row = end;
        }
    }

    /** Puts the open vector's rows {@code [from, to)} at {@code at}. Whole numbers without gaps go straight there. */
    private void decode(int rows, int from, int to, Vector into, int at) {
        if (into instanceof LongVector numbers && vector.bytes[vector.position] == VectorEncoder.ALL_PRESENT) {
            vector.skip(1);
            PackedNumbers.readFrom(vector, rows).unpack(from, to, numbers.values, at);
            Arrays.fill(into.present, at, at + to - from, true);
        } else {
            Vector values = decoded[into.kind().code()];
            ranges.read(vector, rows, from, to, values);
            into.copyAll(at, values);
        }
    }

    /** See {@link BlockReader#gather}. */
    boolean gather(BlockSlice slice, Band band, int[] rows, int[] targets, long mostTextBytes) {
        Strip strip = null;
        for (int from = slice.from(), to; from < slice.to(); from = to) {
            if (strip == null || rows[from] >= strip.endRow()) {
                strip = slice.part().strip(band.number, rows[from]);
            }
            int number = strip.tileOf(rows[from]);
            int start = strip.firstRowOf(number);
            int count = strip.rowsIn(number);
            decoder.startTile(count);
            for (to = from; to < slice.to() && rows[to] < start + count; to++) {
                decoder.choose(rows[to] - start, targets[to]);
            }
            if (strip.tileBytes() == 0) {
                continue;
            }
            boolean isHeld = holds(slice.part(), strip, number);
            open(slice.part(), strip, number, isHeld ? number : lastNear(strip, rows, to - 1, slice.to()));
            for (int stream = 0; stream < band.codes.length; stream++) {
                if (moveTo(band.codes[stream])) {
                    decoder.read(vector, band.vectors[stream]);
                }
            }
            if (mostTextBytes < Long.MAX_VALUE && band.textBytes() > mostTextBytes) {
                return false;
            }
        }
        return true;
    }

    /** See {@link BlockReader#mayOverlap}. */
    boolean mayOverlap(Part part, StreamId low, StreamId high, int block, long floor, long ceiling) {
        int end = part.blockFirstRow(block) + part.blockRows(block);
        for (int row = part.blockFirstRow(block); row < end; ) {
            Strip strip = part.strip(Band.numberOf(low), row);
            if (strip.tileBytes() == 0) {
                return true;
            }
            for (int number = 0, last = strip.tiles() - 1; number <= last; number++) {
                open(part, strip, number, last);
                int rows = strip.rowsIn(number);
                PackedNumbers lows = BlockReader.allPresent(find(low), rows);
                PackedNumbers highs = BlockReader.allPresent(find(high), rows);
                if (lows == null || highs == null || PackedNumbers.mayOverlap(lows, highs, rows, floor, ceiling)) {
                    return true;
                }
            }
            row = strip.endRow();
        }
        return false;
    }

    /** Passes on each tile as it is stored, once its sum is checked. */
    void forEachTile(Part part, Strip strip, Consumer<ByteSource> reader) {
        for (int number = 0, last = strip.tiles() - 1; number <= last && strip.tileBytes() > 0; number++) {
            open(part, strip, number, last);
            reader.accept(tile);
        }
    }

    /** The last wanted tile that is worth reading along with that of {@code rows[from]}. */
    private static int lastNear(Strip strip, int[] rows, int from, int to) {
        int last = strip.tileOf(rows[from]);
        int reach = 1 + SectionReader.SHORT_STEP_BYTES / strip.tileBytes();
        for (int i = from + 1; i < to && rows[i] < strip.endRow() && strip.tileOf(rows[i]) <= last + reach; i++) {
            last = strip.tileOf(rows[i]);
        }
        return last;
    }

    private boolean holds(Part part, Strip strip, int number) {
        return sections.holds(part.object, strip.offsetOf(number), strip.tileBytes());
    }

    /** @param last up to which tile to read, if this one needs a read */
    private void open(Part part, Strip strip, int number, int last) {
        int bytes = strip.tileBytes();
        if (!holds(part, strip, number)) {
            checkedTiles = 0;
            int count = Math.max(1, Math.min(last + 1 - number, MOST_READ_BYTES / bytes));
            sections.fill(part.object, strip.offsetOf(number), count * bytes);
        }
        tile = (checkedTiles >>> number & 1) == 0
                ? sections.open(part.object, strip.offsetOf(number), bytes)
                : sections.reopen(strip.offsetOf(number), bytes);
        checkedTiles |= 1L << number;
        code = -1;
    }

    private @Nullable ByteSource find(StreamId stream) {
        return moveTo(stream.code()) ? vector : null;
    }

    /** Moves forward to a stream's vector. False if the tile has none. */
    private boolean moveTo(int wanted) {
        while (code < wanted) {
            int distance = tile.remaining() == 0 ? 0 : tile.readCount(Integer.MAX_VALUE);
            if (distance == 0) {
                code = Long.MAX_VALUE;
            } else {
                code += distance;
                int start = tile.skip(tile.readVarint());
                vector.wrap(tile.bytes, start, tile.position);
            }
        }
        return code == wanted;
    }
}
