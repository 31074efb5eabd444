package dev.ledgerline.core.keys;

import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The open key index of a run, with all its columns. Any method may read the store. Thread-safe. */
public final class RunKeys {
    private static final int DECODED_BYTES_PER_BYTE = 3;
    /** Up to here, fetching an index whole takes less time than fetching its directory first. */
    private static final int FETCHED_WHOLE_BYTES = 512 << 10;
    /** More reads than this are left to the cursors, so that the list of them stays small. */
    private static final int MOST_FETCHED_RANGES = 4096;

    private static final KeyRef NO_KEYS = new KeyRef(0, 0, 0, 0, new byte[0]);

    /** With the store, since a copied table has runs of the same names. */
    private record CacheKey(long seed, Extent section, String location) {}

    final KeyObjects objects;
    final int rows;
    private final KeyRef ref;
    private final @Nullable Cache cache;

    /**
     * @param ref null if the run has no keys
     * @param cache keeps directories and bitmaps; without one they are read each time
     */
    public RunKeys(KeyObjects objects, @Nullable KeyRef ref, int rows, @Nullable Cache cache) {
        this.objects = objects;
        this.ref = ref == null ? NO_KEYS : ref;
        this.rows = rows;
        this.cache = cache;
    }

    /** Those in which some row has keys, by the ordinal of their leaf. */
    public IntStream columns() {
        return listed().stream().mapToInt(Directory.Column::number);
    }

    public KeyIndex column(int number) {
        for (Directory.Column column : listed()) {
            if (column.number() == number) {
                return new KeyIndex(this, column);
            }
        }
        return new KeyIndex(this, null);
    }

    /** Has a remote store fetch what a look-up in all these runs will read, in two rounds: directories, then pages. */
    public static void prefetch(List<RunKeys> runs, int column, long[] hashes) {
        List<RunKeys> remote = runs.stream().filter(RunKeys::isRemote).toList();
        List<CachedObject.Range> ranges = new ArrayList<>();
        for (RunKeys keys : remote) {
            boolean isSmall = keys.ref.objects() == 1 && keys.ref.bytes() <= FETCHED_WHOLE_BYTES;
            if (keys.cache == null || keys.cache.glance(keys.keyOf(keys.ref.directory())) == null) {
                keys.want(isSmall ? new Extent(0, 0, (int) keys.ref.bytes()) : keys.ref.directory(), ranges);
            }
        }
        CachedObject.fetchAll(ranges);
        ranges.clear();
        remote.forEach(keys -> keys.column(column).visitReads(hashes, read -> keys.want(read, ranges)));
        CachedObject.fetchAll(ranges);
    }

    /** Begins to fetch an index of one object, which is about to be read whole. Returns at once. */
    public void readAhead() {
        if (isRemote() && ref.objects() == 1) {
            cached(0).readAhead(new Span(0, ref.bytes()));
        }
    }

    /** Copies one object from a remote store to the local disk, if there is room, and waits. */
    public void keepLocally(int object, String owner, int copies) {
        Supplier<List<Span>> all = () -> List.of(new Span(0, sizeOf(object)));
        if (isRemote() && ref.bytes() <= CachedObject.LARGEST_UNSHARED_BYTES) {
            cached(object).keep(owner, all, null);
        } else if (isRemote()) {
            Extent directory = ref.directory();
            cached(object)
                    .keepShare(
                            new CachedObject.Share(owner, copies, 0),
                            all,
                            () -> directory.object() == object
                                    ? List.of(new Span(directory.offset(), directory.length()))
                                    : List.of());
        }
    }

    /** Checks sums, order and rows, for an index that someone else wrote. */
    public void verify() {
        RunKeys uncached = uncached();
        uncached.listed().forEach(column -> new KeyIndex(uncached, column).verify());
    }

    /** Checks only that the store holds every byte of the chosen objects as it was written. */
    public void verifyChecksums(IntPredicate isChosen, Runnable pause) {
        Window window = uncached().newWindow();
        for (Directory.Column column : uncached().listed()) {
            Extent bitmap = column.rowsWithoutKeys();
            if (bitmap.length() > 0 && isChosen.test(bitmap.object())) {
                window.open(bitmap);
            }
            for (Directory.Group group : column.groups()) {
                if (isChosen.test(group.extent().object())) {
                    if (!window.holds(group.extent())) {
                        window.fill(group.extent());
                    }
                    IntStream.range(0, group.pages()).forEach(page -> window.open(group.pages(page, page + 1)));
                    pause.run();
                }
            }
        }
    }

    /** A line for each column, for people. */
    public void describe(Consumer<String> lines) {
        for (Directory.Column column : listed()) {
            lines.accept("  keys[" + column.number() + "]: " + column.postings() + " keys, " + column.bytes()
                    + " bytes, rows without keys: "
                    + bitmap(column.rowsWithoutKeys()).getCardinality());
        }
    }

    /** Describes one stored object, and needs no other. */
    public static void describe(KeyObjects objects, int object, Consumer<String> lines) {
        String name = objects.name(object);
        long size = objects.store().size(name);
        if (size < Directory.TRAILER_BYTES) {
            throw size < 0
                    ? CorruptException.missing(name)
                    : CorruptException.shorterThan(name, Directory.TRAILER_BYTES);
        }
        byte[] trailer = new byte[Directory.TRAILER_BYTES];
        objects.store().read(name, size - trailer.length, trailer, 0, trailer.length);
        ByteBuffer in = ByteBuffer.wrap(trailer).order(ByteOrder.LITTLE_ENDIAN);
        int length = in.getInt();
        lines.accept("object " + object + " of a run's key index, " + size + " bytes");
        if (in.getInt() == Directory.MAGIC) {
            KeyRef ref = new KeyRef(object + 1, size, (int) size - length, length, null);
            int rows = new RunKeys(objects, ref, 0, null).readDirectory().rows();
            new RunKeys(objects, ref, rows, null).describe(lines);
        } else {
            lines.accept("  no directory: that ends the object with the highest number");
        }
    }

    Window newWindow() {
        return new Window(objects, ref, cache != null);
    }

    CorruptException corruptDirectory() {
        return objects.corrupt(ref.directory(), "the directory of its keys is malformed");
    }

    RoaringBitmap bitmap(Extent section) {
        return section.length() == 0 ? new RoaringBitmap() : kept(section, () -> readBitmap(section));
    }

    private RunKeys uncached() {
        return new RunKeys(objects, ref, rows, null);
    }

    private boolean isRemote() {
        return ref.inline() == null && objects.store() instanceof BlockCache;
    }

    private CachedObject cached(int object) {
        return ((BlockCache) objects.store()).object(objects.name(object));
    }

    private long sizeOf(int object) {
        return object == ref.directory().object()
                ? (long) ref.directoryOffset() + ref.directoryLength()
                : listed().stream()
                        .flatMap(column -> column.groups().stream())
                        .filter(group -> group.extent().object() == object)
                        .mapToLong(group -> group.extent().length())
                        .sum();
    }

    private void want(Extent read, List<CachedObject.Range> ranges) {
        if (ranges.size() < MOST_FETCHED_RANGES) {
            ranges.add(new CachedObject.Range(cached(read.object()), new Span(read.offset(), read.length())));
        }
    }

    private List<Directory.Column> listed() {
        if (ref.equals(NO_KEYS)) {
            return List.of();
        }
        Directory directory = kept(ref.directory(), this::readDirectory);
        if (directory.rows() != rows) {
            throw corruptDirectory();
        }
        return directory.columns();
    }

    private Directory readDirectory() {
        Directory directory = Directory.decode(
                newWindow().content(ref.directory()), ref.directory().object());
        if (directory == null) {
            throw corruptDirectory();
        }
        return directory;
    }

    private RoaringBitmap readBitmap(Extent section) {
        ByteBuffer content = newWindow().content(section);
        RoaringBitmap bitmap = new RoaringBitmap();
        try {
            bitmap.deserialize(content);
            if (bitmap.validate() && Integer.toUnsignedLong(bitmap.last()) < rows) {
                return bitmap;
            }
        } catch (IOException | RuntimeException e) {
            throw new CorruptException(objects.name(section.object()), "its rows without keys cannot be read", e);
        }
        throw objects.corrupt(section, "its rows without keys are not rows of the run");
    }

    private <T> T kept(Extent section, Supplier<T> load) {
        return cache == null
                ? load.get()
                : cache.get(keyOf(section), load, any -> (long) DECODED_BYTES_PER_BYTE * section.length());
    }

    private CacheKey keyOf(Extent section) {
        return new CacheKey(objects.seed(), section, objects.store().location());
    }
}
