package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.codec.Checks.check;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.run.codec.RunFormat;
import java.util.Arrays;

/** Where some sections lie. A length includes the section's checksum, and is zero where there is no section. */
final class Extents implements Retained {
    private long[] offsets;
    private int[] lengths;

    interface Stretches {
        void accept(long offset, long length);
    }

    Extents(int count) {
        offsets = new long[count];
        lengths = new int[count];
    }

    long offset(int index) {
        return offsets[index];
    }

    int length(int index) {
        return index < lengths.length ? lengths[index] : 0;
    }

    Extents first(int count) {
        Extents first = new Extents(0);
        first.offsets = Arrays.copyOf(offsets, count);
        first.lengths = Arrays.copyOf(lengths, count);
        return first;
    }

    /** Where the last section ends. */
    long end() {
        long end = 0;
        for (int i = 0; i < offsets.length; i++) {
            end = Math.max(end, offsets[i] + lengths[i]);
        }
        return end;
    }

    /** Visits a section, if there is one. */
    void visit(int index, Stretches visitor) {
        if (length(index) > 0) {
            visitor.accept(offsets[index], lengths[index]);
        }
    }

    /** Visits the first {@code count} sections, those that follow one another as one. */
    void forEachStretch(int count, Stretches visitor) {
        long start = 0;
        long end = 0;
        for (int i = 0; i < count; i++) {
            if (length(i) > 0) {
                if (offsets[i] != end && end > start) {
                    visitor.accept(start, end - start);
                }
                start = offsets[i] == end ? start : offsets[i];
                end = offsets[i] + lengths[i];
            }
        }
        if (end > start) {
            visitor.accept(start, end - start);
        }
    }

    void set(int index, long offset, int length) {
        if (index >= offsets.length) {
            offsets = Arrays.copyOf(offsets, index * 2 + 1);
            lengths = Arrays.copyOf(lengths, offsets.length);
        }
        offsets[index] = offset;
        lengths[index] = length;
    }

    @Override
    public long retainedBytes() {
        return 64 + 12L * offsets.length;
    }

    void writeTo(int count, ByteSink out) {
        long end = 0;
        for (int i = 0; i < count; i++) {
            out.writeVarint(length(i));
            if (length(i) > 0) {
                out.writeZigzag(offsets[i] - end);
                end = offsets[i] + lengths[i];
            }
        }
    }

    static Extents readFrom(ByteSource in, int count) {
        check(count <= in.remaining(), "a list of sections ends early");
        Extents extents = new Extents(count);
        long end = 0;
        for (int i = 0; i < count; i++) {
            int length = in.readCount(RunFormat.MAX_SECTION_BYTES);
            if (length > 0) {
                extents.set(i, end + in.readZigzag(), length);
                end = extents.offsets[i] + length;
            }
        }
        return extents;
    }
}
