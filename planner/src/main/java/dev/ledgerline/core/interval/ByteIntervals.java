package dev.ledgerline.core.interval;

import dev.ledgerline.core.condition.SortKeys;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Int128Vector;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.ShortBytes;
import dev.ledgerline.core.run.codec.Vector;
import java.util.Arrays;

/** Intervals of byte keys, end after end in one array. Each end starts with a tag, which orders the open ones. */
final class ByteIntervals extends Intervals {
    static final byte OPEN_LOW = 0;
    static final byte KEY = 1;
    static final byte OPEN_HIGH = 2;

    byte[] data = {};
    int[] starts = {0};

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only warm the cache.
    private int touched;

    @Override
    public long retainedBytes() {
        return 96L + data.length + (long) starts.length * Integer.BYTES;
    }

    @Override
    void addRows(Vector lows, Vector highs, int count, Coverage coverage) {
        makeRoom(count);
        for (int row = 0; row < count; row++) {
            if (lows instanceof BytesVector lowTexts && highs instanceof BytesVector highTexts) {
                row = addShortTexts(lowTexts, highTexts, row, count);
                if (row == count) {
                    return;
                }
            }
            put(2 * size, lows, row, OPEN_LOW, Coverage.EXACT);
            put(2 * size + 1, highs, row, OPEN_HIGH, coverage);
            size++;
        }
    }

    /**
     * The usual case on its own: adds rows while both ends are there, and too short to be cut. Returns the next row.
     */
    private int addShortTexts(BytesVector lows, BytesVector highs, int from, int to) {
        int row = from;
        int at = usedBytes();
        for (int end = 2 * size; row < to && lows.isPresent(row) && highs.isPresent(row); row++, end += 2) {
            int lowLength = lows.length(row);
            int highLength = highs.length(row);
            if (highLength >= Coverage.CUT_CHARACTERS || at + lowLength + highLength + 2 > data.length) {
                break;
            }
            data[at] = KEY;
            ShortBytes.append(lows.data(), lows.start(row), data, at + 1, lowLength);
            at += 1 + lowLength;
            starts[end + 1] = at;
            data[at] = KEY;
            ShortBytes.append(highs.data(), highs.start(row), data, at + 1, highLength);
            at += 1 + highLength;
            starts[end + 2] = at;
        }
        size += row - from;
        return row;
    }

    private void put(int end, Vector values, int row, byte open, Coverage coverage) {
        if (!values.isPresent(row)) {
            int at = claim(end, 1);
            data[at] = open;
        } else if (values instanceof BytesVector text) {
            putText(end, text.data(), text.start(row), text.length(row), coverage);
        } else if (values instanceof Int128Vector wide) {
            putNumber(end, wide.highs()[row], wide.lows()[row]);
        } else {
            long number = coverage.widen(((LongVector) values).get(row));
            putNumber(end, number >> (Long.SIZE - 1), number);
        }
    }

    private void putText(int end, byte[] text, int start, int length, Coverage coverage) {
        int covering = coverage.coveringBytes(text, start, length);
        int at = claim(end, 1 + (covering < 0 ? length : covering + 1));
        data[at] = KEY;
        ShortBytes.append(text, start, data, at + 1, covering < 0 ? length : covering);
        if (covering >= 0) {
            data[at + 1 + covering] = SortKeys.ABOVE_ALL_TEXT;
        }
    }

    private void putNumber(int end, long high, long low) {
        int at = claim(end, 1 + SortKeys.NUMBER_BYTES);
        data[at] = KEY;
        SortKeys.putNumber(high, low, data, at + 1);
    }

    @Override
    public void addRange(Intervals source, int from, int to) {
        ByteIntervals that = (ByteIntervals) source;
        makeRoom(to - from);
        int bytes = that.starts[2 * to] - that.starts[2 * from];
        int at = usedBytes();
        makeRoomForBytes(at + bytes);
        System.arraycopy(that.data, that.starts[2 * from], data, at, bytes);
        int distance = at - that.starts[2 * from];
        for (int end = 1; end <= 2 * (to - from); end++) {
            starts[2 * size + end] = that.starts[2 * from + end] + distance;
        }
        size += to - from;
    }

    /** In loops this short the cache misses overlap. One loop that did everything would suffer them one by one. */
    @Override
    public void addChosen(Intervals source, int[] chosen, int from, int to) {
        ByteIntervals that = (ByteIntervals) source;
        makeRoom(to - from);
        for (int i = from, end = 2 * size; i < to; i++, end += 2) {
            starts[end + 1] = starts[end] + that.length(2 * chosen[i]);
            starts[end + 2] = starts[end + 1] + that.length(2 * chosen[i] + 1);
        }
        makeRoomForBytes(starts[2 * (size + to - from)]);
        int bits = 0;
        for (int i = from; i < to; i++) {
            bits |= that.data[that.starts[2 * chosen[i]]] | that.data[that.starts[2 * chosen[i] + 2] - 1];
        }
        touched = bits;
        for (int i = from, end = 2 * size; i < to; i++, end += 2) {
            ShortBytes.copy(that.data, that.starts[2 * chosen[i]], data, starts[end], starts[end + 2] - starts[end]);
        }
        size += to - from;
    }

    @Override
    public void addHull(Intervals source) {
        ByteIntervals that = (ByteIntervals) source;
        makeRoom(1);
        copy(2 * size, that, that.extreme(0, -1));
        copy(2 * size + 1, that, that.extreme(1, 1));
        size++;
    }

    /** Among every other end from {@code first} on, the greatest if {@code sign} is 1, and the least if it is -1. */
    private int extreme(int first, int sign) {
        int prefix = sharedByEveryOther(first);
        long flip = sign >> 1;
        int best = first;
        long bestHead = head(best, prefix) ^ flip;
        for (int end = first + 2; end < 2 * size; end += 2) {
            long head = head(end, prefix) ^ flip;
            if (head >= bestHead && (head > bestHead || sign * compareEnds(end, best) > 0)) {
                best = end;
                bestHead = head;
            }
        }
        return best;
    }

    private int sharedByEveryOther(int first) {
        int shared = length(first);
        for (int end = first + 2; end < 2 * size; end += 2) {
            if (!startsLike(end, this, first, shared)) {
                shared = sharedBytes(end, first);
            }
        }
        return shared;
    }

    /** Whether two ends share their first bytes, of which the model has enough. */
    private boolean startsLike(int end, ByteIntervals other, int model, int bytes) {
        return length(end) >= bytes
                && (bytes <= Long.BYTES
                        ? ShortBytes.head(data, starts[end], bytes)
                                == ShortBytes.head(other.data, other.starts[model], bytes)
                        : ShortBytes.sharedPrefix(data, starts[end], bytes, other.data, other.starts[model], bytes)
                                == bytes);
    }

    private long head(int end, int skippedBytes) {
        return ShortBytes.head(data, starts[end] + skippedBytes, length(end) - skippedBytes);
    }

    private void copy(int end, ByteIntervals source, int sourceEnd) {
        int length = source.length(sourceEnd);
        int at = claim(end, length);
        ShortBytes.append(source.data, source.starts[sourceEnd], data, at, length);
    }

    @Override
    public void addUnbounded() {
        makeRoom(1);
        int at = claim(2 * size, 1);
        claim(2 * size + 1, 1);
        data[at] = OPEN_LOW;
        data[at + 1] = OPEN_HIGH;
        size++;
    }

    @Override
    public boolean isUnbounded(int number) {
        return isOpen(2 * number) && isOpen(2 * number + 1);
    }

    boolean isOpen(int end) {
        return data[starts[end]] != KEY;
    }

    @Override
    public int compareEnds(int end, Intervals other, int otherEnd) {
        ByteIntervals that = (ByteIntervals) other;
        return ShortBytes.compare(
                data, starts[end], length(end), that.data, that.starts[otherEnd], that.length(otherEnd));
    }

    /** What all ends that are not open start with, their tag included. */
    byte[] sharedByAllKeys() {
        int first = 0;
        while (first < 2 * size && isOpen(first)) {
            first++;
        }
        if (first == 2 * size) {
            return new byte[] {KEY};
        }
        int shared = length(first);
        for (int end = first + 1; end < 2 * size; end++) {
            if (!startsLike(end, this, first, shared) && !isOpen(end)) {
                shared = sharedBytes(end, first);
            }
        }
        return Arrays.copyOfRange(data, starts[first], starts[first] + shared);
    }

    int compare(int end, byte[] taggedKey) {
        return ShortBytes.compare(data, starts[end], length(end), taggedKey, 0, taggedKey.length);
    }

    /** The eight bytes after the prefix that the two ends share. */
    @Override
    public Abbreviations abbreviations(int lowEnd, int highEnd) {
        int prefix = sharedBytes(lowEnd, highEnd);
        return new Abbreviations() {
            @Override
            public long of(Intervals source, int end) {
                ByteIntervals keys = (ByteIntervals) source;
                if (keys.startsLike(end, ByteIntervals.this, lowEnd, prefix)) {
                    return keys.head(end, prefix);
                }
                return compareEnds(lowEnd, keys, end) > 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
            }

            @Override
            public void fill(Intervals source, int from, int count, long[] lows, long[] highs) {
                for (int i = 0; i < count; i++) {
                    lows[i] = of(source, 2 * (from + i));
                    highs[i] = of(source, 2 * (from + i) + 1);
                }
            }
        };
    }

    @Override
    public void write(int number, ByteSink out) {
        int bytes = starts[2 * number + 2] - starts[2 * number];
        out.writeInt(length(2 * number) << Short.SIZE | bytes);
        out.write(data, starts[2 * number], bytes);
    }

    @Override
    public int addWritten(byte[] bytes, int start) {
        int lengths = LittleEndian.getInt(bytes, start);
        int lowBytes = lengths >>> Short.SIZE;
        int bothBytes = lengths & 0xFFFF;
        makeRoom(1);
        int at = claim(2 * size, lowBytes);
        claim(2 * size + 1, bothBytes - lowBytes);
        ShortBytes.append(bytes, start + Integer.BYTES, data, at, bothBytes);
        size++;
        return start + Integer.BYTES + bothBytes;
    }

    @Override
    public void pack(ByteSink out) {
        PackedByteIntervals.write(this, out);
    }

    private int sharedBytes(int end, int otherEnd) {
        return ShortBytes.sharedPrefix(data, starts[end], length(end), data, starts[otherEnd], length(otherEnd));
    }

    int length(int end) {
        return starts[end + 1] - starts[end];
    }

    private int usedBytes() {
        return starts[2 * size];
    }

    /** Gives the next end its length and returns where it starts. It may replace {@code data}. */
    int claim(int end, int length) {
        int start = starts[end];
        starts[end + 1] = start + length;
        makeRoomForBytes(start + length);
        return start;
    }

    private void makeRoomForBytes(int total) {
        if (total > data.length) {
            data = Arrays.copyOf(data, Math.max(total + 256, data.length + (data.length >> 1)));
        }
    }

    @Override
    public void makeRoom(int more) {
        if (2 * (size + more) >= starts.length) {
            starts = Arrays.copyOf(starts, Math.max(2 * (size + more) + 1, starts.length + (starts.length >> 1)));
        }
    }
}
