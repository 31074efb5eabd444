package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Crc32c;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.CharIterator;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RunContainer;

/**
 * Asks a bitmap where it is stored, with small reads. The store has one checksum for the whole object, so this
 * remembers one for each slice of an object that has been read whole and found sound, and where each container of
 * 65,536 rows lies. That takes a hundredth of a dense bitmap's memory. Thread-safe.
 */
final class BitmapSlices implements SavedRows {
    static final int SLICE_BYTES = 512;

    /** Reading a slice for each of more rows costs as much as reading their whole container. */
    private static final int FEW_ROWS = 4;

    /** A smaller bitmap is in slices only where memory is short. */
    private static final int LARGE_BYTES = 1 << 20;

    /** The stored object, or a copy of it. */
    interface Source {
        /** Fills {@code into}, or returns false. */
        boolean read(int offset, byte[] into);
    }

    /** The three ways in which Roaring's portable format stores a container. */
    private enum Kind {
        BITS,
        RUNS,
        VALUES
    }

    private final Source source;
    private final int objectBytes;
    private final int[] sums;
    private final char[] keys;
    private final Kind[] kinds;
    private final int[] counts;

    /** Where each container begins, and then where the last one ends. */
    private final int[] offsets;

    /**
     * The rows of a large bitmap that were last asked about, since the files without a statistic are in every plan on its
     * column. By a hash of the row: one more than the row, negated if it is dead. A race only loses an entry.
     */
    private final int[] known;

    private BitmapSlices(byte[] object, RoaringBitmap rows, Source source) {
        this.source = source;
        this.objectBytes = object.length;
        this.sums = new int[(object.length + SLICE_BYTES - 1) / SLICE_BYTES];
        Arrays.setAll(sums, slice -> checksum(object, slice * SLICE_BYTES));
        this.known = new int[object.length < LARGE_BYTES ? 0 : 2 * sums.length];
        int containers = rows.getContainerCount();
        this.keys = new char[containers];
        this.kinds = new Kind[containers];
        this.counts = new int[containers];
        this.offsets = new int[containers + 1];
        ContainerPointer at = rows.getContainerPointer();
        for (int i = 0; i < containers; i++, at.advance()) {
            keys[i] = at.key();
            kinds[i] = at.isBitmapContainer() ? Kind.BITS : at.isRunContainer() ? Kind.RUNS : Kind.VALUES;
            counts[i] = at.getCardinality();
            offsets[i + 1] = offsets[i] + at.getContainer().getArraySizeInBytes();
        }
        // The containers come last, before the envelope's checksum.
        int start = object.length - Integer.BYTES - offsets[containers];
        Arrays.setAll(offsets, i -> start + offsets[i]);
    }

    /**
     * Returns null unless each container is found where it is expected.
     *
     * @param object a sound envelope, which holds {@code rows}
     */
    static @Nullable BitmapSlices of(byte[] object, RoaringBitmap rows, Source source) {
        BitmapSlices slices = new BitmapSlices(object, rows, source);
        ContainerPointer at = rows.getContainerPointer();
        for (int i = 0; i < slices.keys.length; i++, at.advance()) {
            ByteBuffer stored = ByteBuffer.wrap(object, slices.offsets[i], slices.storedBytes(i));
            if (!slices.decode(i, stored).equals(at.getContainer())) {
                return null;
            }
        }
        return slices;
    }

    @Override
    public @Nullable RoaringBitmap among(RoaringBitmap rows) {
        RoaringBitmap dead = new RoaringBitmap();
        for (ContainerPointer asked = rows.getContainerPointer(); asked.getContainer() != null; asked.advance()) {
            int i = Arrays.binarySearch(keys, asked.key());
            if (i >= 0) {
                Container found = among(i, asked.getContainer());
                if (found == null) {
                    return null;
                } else if (!found.isEmpty()) {
                    dead.append(asked.key(), found);
                }
            }
        }
        return dead;
    }

    private @Nullable Container among(int i, Container asked) {
        if (kinds[i] != Kind.BITS || asked.getCardinality() > FEW_ROWS) {
            ByteBuffer stored = read(offsets[i], storedBytes(i));
            return stored == null ? null : decode(i, stored).and(asked);
        }
        Container found = new ArrayContainer();
        for (CharIterator each = asked.getCharIterator(); each.hasNext(); ) {
            char row = each.next();
            Boolean isDead = isDead(i, row);
            if (isDead == null) {
                return null;
            } else if (isDead) {
                found = found.add(row);
            }
        }
        return found;
    }

    private @Nullable Boolean isDead(int container, char row) {
        int tag = (keys[container] << Character.SIZE | row) + 1;
        int slot = (int) ((Integer.toUnsignedLong(tag * 0x9E3779B9) * known.length) >>> Integer.SIZE);
        int entry = known.length == 0 ? 0 : known[slot];
        if (Math.abs(entry) == tag) {
            return entry < 0;
        }
        ByteBuffer stored = read(offsets[container] + row / Byte.SIZE, 1);
        if (stored == null) {
            return null;
        }
        boolean isDead = (stored.get() >> (row % Byte.SIZE) & 1) != 0;
        if (known.length > 0) {
            known[slot] = isDead ? -tag : tag;
        }
        return isDead;
    }

    private int storedBytes(int i) {
        return offsets[i + 1] - offsets[i];
    }

    private Container decode(int i, ByteBuffer stored) {
        stored.order(ByteOrder.LITTLE_ENDIAN);
        if (kinds[i] == Kind.BITS) {
            long[] words = new long[stored.remaining() / Long.BYTES];
            stored.asLongBuffer().get(words);
            return new BitmapContainer(words, counts[i]);
        }
        if (kinds[i] == Kind.RUNS) {
            // Their number, which the length gives too.
            stored.position(stored.position() + Character.BYTES);
        }
        char[] values = new char[stored.remaining() / Character.BYTES];
        stored.asCharBuffer().get(values);
        return kinds[i] == Kind.RUNS ? new RunContainer(values, values.length / 2) : new ArrayContainer(values);
    }

    /** Reads the slices that hold a range. Returns null unless all their sums match. */
    private @Nullable ByteBuffer read(int offset, int length) {
        int first = offset / SLICE_BYTES;
        int last = (offset + length - 1) / SLICE_BYTES;
        int start = first * SLICE_BYTES;
        byte[] bytes = new byte[Math.min(objectBytes, (last + 1) * SLICE_BYTES) - start];
        try {
            if (!source.read(start, bytes)) {
                return null;
            }
        } catch (CorruptException missingOrShort) {
            return null;
        }
        for (int slice = first; slice <= last; slice++) {
            if (sums[slice] != checksum(bytes, (slice - first) * SLICE_BYTES)) {
                return null;
            }
        }
        return ByteBuffer.wrap(bytes, offset - start, length);
    }

    private static int checksum(byte[] bytes, int start) {
        return Crc32c.of(bytes, start, Math.min(SLICE_BYTES, bytes.length - start));
    }

    @Override
    public long retainedBytes() {
        return 512 + 4L * (sums.length + known.length) + 14L * keys.length;
    }
}
