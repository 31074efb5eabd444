package dev.ledgerline.core.interval;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.ShortBytes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Byte keys that are searched as numbers are. A key is cut in three: the prefix that all keys of the page share, a head
 * of seven bytes, and a {@linkplain KeyTails tail}. Heads are numbers in the keys' order, so only equal ones need their tails.
 */
final class PackedByteIntervals extends PackedIntervals {
    private static final int HEAD_BYTES = 7;

    /** A head's lowest bits count its bytes, and one more if a tail follows. */
    private static final int LENGTH_BITS = 4;

    private byte[] page = {};
    private int prefixStart;
    private int prefixBytes;
    private @Nullable KeyTails tails;

    static void write(ByteIntervals keys, ByteSink out) {
        byte[] prefix = keys.sharedByAllKeys();
        out.writeVarint(prefix.length);
        out.write(prefix, 0, prefix.length);
        LongIntervals heads = new LongIntervals();
        heads.makeRoom(keys.size);
        for (int low = 0; low < 2 * keys.size; low += 2) {
            heads.add(
                    headOf(keys.data, keys.starts[low], keys.length(low), prefix.length),
                    headOf(keys.data, keys.starts[low + 1], keys.length(low + 1), prefix.length));
        }
        heads.pack(out);
        KeyTails.write(keys, prefix.length + HEAD_BYTES, out);
    }

    /** Of an open end, or of a tagged key that has the prefix. */
    private static long headOf(byte[] bytes, int start, int length, int prefixBytes) {
        if (bytes[start] != ByteIntervals.KEY) {
            return bytes[start] == ByteIntervals.OPEN_LOW ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        int rest = length - prefixBytes;
        long word = ShortBytes.head(bytes, start + prefixBytes, rest) ^ Long.MIN_VALUE;
        return word >>> Byte.SIZE << LENGTH_BITS | Math.min(rest, HEAD_BYTES + 1);
    }

    /** A key that lacks the prefix lies between all that have it and an open end. */
    private long headOf(byte[] key) {
        int order = key[0] != ByteIntervals.KEY
                ? 0
                : ShortBytes.compare(key, 0, Math.min(key.length, prefixBytes), page, prefixStart, prefixBytes);
        if (order != 0) {
            return order < 0 ? Long.MIN_VALUE + 1 : Long.MAX_VALUE - 1;
        }
        return headOf(key, 0, key.length, prefixBytes);
    }

    @Override
    public PackedIntervals open(ByteSource in, int count) {
        page = in.bytes;
        prefixBytes = in.readCount(in.remaining());
        prefixStart = in.skip(prefixBytes);
        numbers.unpack(in, count);
        tails = KeyTails.readFrom(in, count);
        return this;
    }

    @Override
    public int select(Sieve sieve, int[] passed) {
        ByteSieve steps = (ByteSieve) sieve;
        long[] floors = new long[steps.steps()];
        long[] ceilings = new long[floors.length];
        for (int step = 0; step < floors.length; step++) {
            floors[step] = headOf(steps.from(step));
            ceilings[step] = headOf(steps.until(step));
        }
        int candidates = new LongSieve(floors, ceilings, 0, floors.length).select(numbers, passed);
        int count = 0;
        for (int i = 0; i < candidates; i++) {
            int number = passed[i];
            int step = BranchFree.firstNotBelow(ceilings, 0, ceilings.length, numbers.lows[number]);
            boolean tied = ceilings[step] == numbers.lows[number] || floors[step] == numbers.highs[number];
            if (!tied || passes(number, steps)) {
                passed[count++] = number;
            }
        }
        return count;
    }

    private boolean passes(int number, ByteSieve steps) {
        int step = firstAbove(2 * number, steps);
        return step < steps.steps() && compare(2 * number + 1, steps.from(step)) >= 0;
    }

    @Override
    public Sieve within(int number, Sieve sieve) {
        if (sieve.steps() == 1) {
            return sieve;
        }
        ByteSieve steps = (ByteSieve) sieve;
        int from = firstAbove(2 * number, steps);
        return steps.slice(from, Math.max(from, firstAbove(2 * number + 1, steps)));
    }

    @Override
    public void copyTo(Intervals into, int[] chosen, int count) {
        ByteIntervals keys = (ByteIntervals) into;
        keys.makeRoom(count);
        for (int i = 0; i < count; i++, keys.size++) {
            copyEnd(2 * chosen[i], keys, 2 * keys.size);
            copyEnd(2 * chosen[i] + 1, keys, 2 * keys.size + 1);
        }
    }

    private void copyEnd(int end, ByteIntervals keys, int targetEnd) {
        long head = numbers.key(end);
        if (head == Long.MIN_VALUE || head == Long.MAX_VALUE) {
            int at = keys.claim(targetEnd, 1);
            keys.data[at] = head < 0 ? ByteIntervals.OPEN_LOW : ByteIntervals.OPEN_HIGH;
            return;
        }
        int counted = (int) head & ((1 << LENGTH_BITS) - 1);
        int headBytes = Math.min(counted, HEAD_BYTES);
        KeyTails tail = counted > HEAD_BYTES ? Objects.requireNonNull(tails) : null;
        int at = keys.claim(targetEnd, prefixBytes + headBytes + (tail == null ? 0 : tail.length(end)));
        ShortBytes.append(page, prefixStart, keys.data, at, prefixBytes);
        at += prefixBytes;
        for (int i = 0; i < headBytes; i++) {
            keys.data[at + i] = (byte) (head >>> (LENGTH_BITS + (HEAD_BYTES - 1 - i) * Byte.SIZE));
        }
        if (tail != null) {
            tail.copy(end, keys.data, at + headBytes);
        }
    }

    /** The first step that ends above a low end, or that starts above a high end. */
    private int firstAbove(int end, ByteSieve steps) {
        int low = 0;
        int high = steps.steps();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compare(end, (end & 1) == 0 ? steps.until(middle) : steps.from(middle)) < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private int compare(int end, byte[] key) {
        long head = numbers.key(end);
        int order = Long.compare(head, headOf(key));
        return order != 0 || (head & ((1 << LENGTH_BITS) - 1)) <= HEAD_BYTES
                ? order
                : Objects.requireNonNull(tails).compare(end, key, prefixBytes + HEAD_BYTES);
    }
}
