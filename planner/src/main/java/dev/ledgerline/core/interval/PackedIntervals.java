package dev.ledgerline.core.interval;

import dev.ledgerline.core.run.codec.ByteSource;

/** What {@link Intervals#pack} wrote, ready to be tested. Threads may share it while none calls {@link #open}. */
public abstract sealed class PackedIntervals permits PackedIntervals.OfLongs, PackedByteIntervals {
    /** The keys, or numbers that stand for them. */
    final LongIntervals numbers = new LongIntervals();

    public static PackedIntervals create(boolean byteKeys) {
        return byteKeys ? new PackedByteIntervals() : new OfLongs();
    }

    /** Replaces the content. The source's bytes must not change while that is in use. */
    public abstract PackedIntervals open(ByteSource in, int count);

    /** Like {@link Sieve#select}. */
    public abstract int select(Sieve sieve, int[] passed);

    /** Only the steps that an interval inside this one can pass. A long list often shrinks to one value. */
    public abstract Sieve within(int number, Sieve sieve);

    /** Adds the intervals whose numbers are at {@code chosen[0, count)}. */
    public abstract void copyTo(Intervals into, int[] chosen, int count);

    public final int size() {
        return numbers.size;
    }

    /** Without the source's bytes. */
    public final long retainedBytes() {
        return 128 + numbers.retainedBytes();
    }

    static final class OfLongs extends PackedIntervals {
        @Override
        public PackedIntervals open(ByteSource in, int count) {
            numbers.unpack(in, count);
            return this;
        }

        @Override
        public int select(Sieve sieve, int[] passed) {
            return sieve.select(numbers, passed);
        }

        @Override
        public Sieve within(int number, Sieve sieve) {
            return ((LongSieve) sieve).within(numbers, number);
        }

        @Override
        public void copyTo(Intervals into, int[] chosen, int count) {
            into.addChosen(numbers, chosen, 0, count);
        }
    }
}
