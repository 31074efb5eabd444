package dev.ledgerline.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.store.CacheFile;
import dev.ledgerline.core.store.LocalDisk;
import dev.ledgerline.core.store.SlowReads;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Store.Span;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Some spans of an object, to the byte, in a local file that outlives the process. The file holds their bytes, then
 * each one's offset and length, their number, and a checksum of that table and the object's location. It gets its name
 * only once it is whole. Immutable.
 */
final class KeptCopy implements Store.Copy {
    private static final int MOST_SPANS = 4096;
    private static final int SPAN_BYTES = 2 * Integer.BYTES;
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private final CacheFile file;
    private final SlowReads slowReads;
    private final int[] offsets;

    /** Where each span begins in the file, and then where the last one ends. */
    private final int[] positions;

    KeptCopy(CacheFile file, List<Span> spans, SlowReads slowReads) {
        this.slowReads = slowReads;
        this.file = file;
        this.offsets = spans.stream().mapToInt(span -> (int) span.offset()).toArray();
        this.positions = new int[offsets.length + 1];
        for (int i = 0; i < offsets.length; i++) {
            positions[i + 1] = positions[i] + (int) spans.get(i).length();
        }
    }

    static boolean canDescribe(List<Span> spans) {
        return spans.size() <= MOST_SPANS
                && spans.stream().allMatch(span -> span.end() <= CachedObject.CACHEABLE_BYTES);
    }

    /** Null if there is none. One that is cut short or has a damaged table is deleted. */
    static @Nullable KeptCopy find(LocalDisk disk, String location) {
        CacheFile file = disk.findCacheFile(keyOf(location));
        KeptCopy copy = file == null ? null : open(file, location, disk.slowReads());
        if (file != null && copy == null) {
            file.delete();
        }
        return copy;
    }

    private static @Nullable KeptCopy open(CacheFile file, String location, SlowReads slowReads) {
        ByteBuffer trailer = tail(file, TRAILER_BYTES);
        int count = trailer == null ? -1 : trailer.getInt();
        ByteBuffer table = count < 0 || count > MOST_SPANS ? null : tail(file, count * SPAN_BYTES + TRAILER_BYTES);
        if (table == null) {
            return null;
        }
        Span[] spans = new Span[count];
        Arrays.setAll(spans, i -> new Span(table.getInt(), table.getInt()));
        KeptCopy copy = new KeptCopy(file, List.of(spans), slowReads);
        boolean intact = copy.table(location).equals(table.rewind()) && copy.bytes() + table.limit() == file.size();
        return intact ? copy : null;
    }

    private static @Nullable ByteBuffer tail(CacheFile file, int length) {
        byte[] bytes = new byte[length];
        return file.read(file.size() - length, bytes, 0, length) ? ByteBuffer.wrap(bytes) : null;
    }

    /** Call it once the file holds the spans' bytes. Returns false if the file is gone. */
    boolean finish(String location) {
        return file.append(table(location)) >= 0 && file.keepAs(keyOf(location));
    }

    private ByteBuffer table(String location) {
        ByteBuffer table = ByteBuffer.allocate(offsets.length * SPAN_BYTES + TRAILER_BYTES);
        for (int i = 0; i < offsets.length; i++) {
            table.putInt(offsets[i]).putInt(positions[i + 1] - positions[i]);
        }
        table.putInt(offsets.length);
        CRC32C sum = new CRC32C();
        sum.update(location.getBytes(UTF_8));
        sum.update(table.array(), 0, table.position());
        return table.putInt((int) sum.getValue()).flip();
    }

    private static String keyOf(String location) {
        return "copy1-" + UUID.nameUUIDFromBytes(location.getBytes(UTF_8));
    }

    CacheFile file() {
        return file;
    }

    long bytes() {
        return positions[offsets.length];
    }

    /** Where a range lies in the file, or -1 unless one span has all of it. */
    long positionOf(long offset, long length) {
        int found = Arrays.binarySearch(offsets, (int) Math.min(offset, Integer.MAX_VALUE));
        int span = found >= 0 ? found : -found - 2;
        long position = span < 0 ? -1 : positions[span] + offset - offsets[span];
        return position >= 0 && position + length <= positions[span + 1] ? position : -1;
    }

    @Override
    public boolean isGone() {
        return file.isGone();
    }

    @Override
    public boolean covers(long offset, long length) {
        return positionOf(offset, length) >= 0;
    }

    @Override
    public boolean read(long offset, byte[] into, int at, int length) {
        long position = positionOf(offset, length);
        if (position < 0) {
            return false;
        }
        long start = System.nanoTime();
        boolean whole = file.read(position, into, at, length);
        slowReads.note(length, System.nanoTime() - start);
        return whole;
    }
}
