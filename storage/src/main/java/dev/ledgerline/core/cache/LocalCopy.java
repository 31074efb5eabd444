package dev.ledgerline.core.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.store.Span;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Some extents of an object in one local file, which may be evicted at any moment. They lie in the order of their arrival,
 * because a sparse file would count at its full length against the cap. Immutable, but for the file's content.
 *
 * <p>A copy that is kept for the next process ends with each extent's offset and length, their number, and a checksum of
 * that table and the object's location. It gets its name only once it is whole.
 */
final class LocalCopy {
    /** Later bytes of an object are not cached. */
    static final long CACHEABLE_BYTES = 1 << 30;

    private static final int MOST_KEPT_EXTENTS = 4096;
    private static final int EXTENT_BYTES = 2 * Integer.BYTES;
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private final CacheFile file;

    // The extents, ascending and apart: where each begins in the object, where it ends, and where it lies in the file.
    private final int[] offsets;
    private final int[] ends;
    private final long[] positions;

    private LocalCopy(CacheFile file, int[] offsets, int[] ends, long[] positions) {
        this.file = file;
        this.offsets = offsets;
        this.ends = ends;
        this.positions = positions;
    }

    /** The spans lie in {@code file} one after another, from its start. */
    static LocalCopy of(CacheFile file, List<Span> spans) {
        long[] positions = new long[spans.size()];
        Arrays.setAll(
                positions, i -> i == 0 ? 0 : positions[i - 1] + spans.get(i - 1).length());
        return new LocalCopy(
                file,
                spans.stream().mapToInt(span -> (int) span.offset()).toArray(),
                spans.stream().mapToInt(span -> (int) span.end()).toArray(),
                positions);
    }

    static boolean canKeep(List<Span> spans) {
        return spans.size() <= MOST_KEPT_EXTENTS && spans.stream().allMatch(span -> span.end() <= CACHEABLE_BYTES);
    }

    static boolean isCacheable(Span span) {
        return span.offset() >= 0 && span.length() > 0 && span.offset() <= CACHEABLE_BYTES - span.length();
    }

    /** With one more extent, which must not overlap another. */
    LocalCopy with(Span span, long position) {
        int at = extentAtOrBefore(span.offset()) + 1;
        LocalCopy more = new LocalCopy(
                file,
                Arrays.copyOf(offsets, offsets.length + 1),
                Arrays.copyOf(ends, offsets.length + 1),
                Arrays.copyOf(positions, offsets.length + 1));
        System.arraycopy(offsets, at, more.offsets, at + 1, offsets.length - at);
        System.arraycopy(ends, at, more.ends, at + 1, offsets.length - at);
        System.arraycopy(positions, at, more.positions, at + 1, offsets.length - at);
        more.offsets[at] = (int) span.offset();
        more.ends[at] = (int) span.end();
        more.positions[at] = position;
        return more;
    }

    List<Span> spans() {
        return IntStream.range(0, offsets.length)
                .mapToObj(i -> new Span(offsets[i], ends[i] - offsets[i]))
                .toList();
    }

    List<Span> spansWith(List<Span> more) {
        return Span.joined(Stream.concat(spans().stream(), more.stream()).toList(), 0);
    }

    CacheFile file() {
        return file;
    }

    /** How many bytes from {@code offset} on lie in one extent. */
    long bytesFrom(long offset) {
        int i = extentAtOrBefore(offset);
        return i < 0 ? 0 : Math.max(0, ends[i] - offset);
    }

    boolean covers(long offset, long length) {
        long reached = offset;
        for (int i = extentAtOrBefore(offset); reached < offset + length; i++) {
            if (i < 0 || i == offsets.length || offsets[i] > reached || ends[i] <= reached) {
                return false;
            }
            reached = ends[i];
        }
        return !file.isGone();
    }

    /** Returns false if any of the range is not here. */
    boolean read(long offset, byte[] into, int at, int length) {
        int done = 0;
        for (int i = extentAtOrBefore(offset); done < length; i++) {
            long from = offset + done;
            if (i < 0 || i == offsets.length || offsets[i] > from || ends[i] <= from) {
                return false;
            }
            int count = (int) Math.min(length - done, ends[i] - from);
            if (!file.read(positions[i] + from - offsets[i], into, at + done, count)) {
                return false;
            }
            done += count;
        }
        return true;
    }

    /** Writes those of the object's bytes that fall in an extent. If that fails, the file is gone. */
    void write(long offset, ByteBuffer bytes) {
        int length = bytes.remaining();
        for (int i = Math.max(0, extentAtOrBefore(offset)); i < offsets.length && offsets[i] < offset + length; i++) {
            long from = Math.max(offset, offsets[i]);
            int count = (int) (Math.min(offset + length, ends[i]) - from);
            if (count > 0) {
                file.write(
                        positions[i] + from - offsets[i], bytes.slice(bytes.position() + (int) (from - offset), count));
            }
        }
    }

    private int extentAtOrBefore(long offset) {
        int found = Arrays.binarySearch(offsets, (int) Math.min(offset, Integer.MAX_VALUE));
        return found >= 0 ? found : -found - 2;
    }

    /** Lets {@link #findKept} find a copy made by {@link #of}, once it is filled. Returns false if the file is gone. */
    boolean keepFor(String location) {
        return file.append(table(location)) >= 0 && file.keepAs(keyOf(location));
    }

    /** Null if there is none. One that is cut short or has a damaged table is deleted. */
    static @Nullable LocalCopy findKept(LocalDisk disk, String location) {
        CacheFile file = disk.findCacheFile(keyOf(location));
        LocalCopy copy = file == null ? null : open(file, location);
        if (file != null && copy == null) {
            file.delete();
        }
        return copy;
    }

    private static @Nullable LocalCopy open(CacheFile file, String location) {
        ByteBuffer trailer = tail(file, TRAILER_BYTES);
        int count = trailer == null ? -1 : trailer.getInt();
        ByteBuffer table =
                count < 0 || count > MOST_KEPT_EXTENTS ? null : tail(file, count * EXTENT_BYTES + TRAILER_BYTES);
        if (table == null) {
            return null;
        }
        List<Span> spans = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            spans.add(new Span(table.getInt(), table.getInt()));
        }
        LocalCopy copy = of(file, spans);
        long bytes = spans.stream().mapToLong(Span::length).sum();
        return copy.table(location).equals(table.rewind()) && bytes + table.limit() == file.size() ? copy : null;
    }

    private static @Nullable ByteBuffer tail(CacheFile file, int length) {
        byte[] bytes = new byte[length];
        return file.read(file.size() - length, bytes, 0, length) ? ByteBuffer.wrap(bytes) : null;
    }

    private ByteBuffer table(String location) {
        ByteBuffer table = ByteBuffer.allocate(offsets.length * EXTENT_BYTES + TRAILER_BYTES);
        for (int i = 0; i < offsets.length; i++) {
            table.putInt(offsets[i]).putInt(ends[i] - offsets[i]);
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
}
