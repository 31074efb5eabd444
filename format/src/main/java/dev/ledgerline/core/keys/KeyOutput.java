package dev.ledgerline.core.keys;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * An index that is being written: it lends objects to {@link PostingWriter}s, gathers their groups, and writes the
 * directory last. Thread-safe, but {@link #finish} and {@link #close} come after all writers have ended.
 */
public final class KeyOutput implements AutoCloseable {
    private static final int FULL_OBJECT_BYTES = 32 << 20;

    private static final class Column {
        final List<Directory.Group> groups = new ArrayList<>();
        long postings;
        /** Null stands for all. */
        @Nullable
        RoaringBitmap rowsWithKeys;
    }

    private final KeyObjects objects;
    private final int inlineLimitBytes;
    private final SortedMap<Integer, Column> columns = new TreeMap<>();
    private final List<ObjectOutput> unfinished = new ArrayList<>();
    private final Deque<ObjectOutput> idle = new ArrayDeque<>();
    private int objectCount;

    public KeyOutput(KeyObjects objects, int inlineLimitBytes) {
        this.objects = objects;
        this.inlineLimitBytes = inlineLimitBytes;
    }

    /** Every row counts as having keys in the column, unless {@link #setRowsWithKeys} says otherwise. */
    public synchronized PostingWriter writer(int column) {
        column(column);
        return new PostingWriter(this, column);
    }

    /**
     * Makes the index durable, unless it is within {@code inlineRoomBytes}. Null if no row has keys.
     *
     * @param inlineRoomBytes at most the inline limit
     */
    public @Nullable KeyRef finish(int rows, int inlineRoomBytes) {
        columns.values().removeIf(column -> column.rowsWithKeys != null && column.rowsWithKeys.isEmpty());
        if (columns.isEmpty()) {
            return null;
        }
        if (idle.size() != unfinished.size()) {
            throw new IllegalStateException("A writer of keys has not been closed");
        }
        while (objectCount > 1 && !idle.isEmpty()) {
            finish(idle.pop());
        }
        ObjectOutput last = takeObject();
        List<Directory.Column> listed = new ArrayList<>();
        columns.forEach((number, column) -> listed.add(list(number, column, rows, last)));
        byte[] directory = Directory.encode(rows, listed);
        Extent place = last.writeSection(directory, directory.length);
        if (objectCount == 1 && last.size() <= inlineRoomBytes) {
            return new KeyRef(0, last.size(), place.offset(), place.length(), last.toArray());
        }
        finish(last);
        long bytes = place.length()
                + listed.stream().mapToLong(Directory.Column::bytes).sum();
        return new KeyRef(objectCount, bytes, place.offset(), place.length(), null);
    }

    /** Those that may have reached the store. */
    public synchronized List<String> objectNames() {
        return IntStream.range(0, objectCount).mapToObj(objects::name).toList();
    }

    @Override
    public void close() {
        unfinished.forEach(ObjectOutput::close);
    }

    synchronized void setRowsWithKeys(int column, RoaringBitmap rows) {
        column(column).rowsWithKeys = rows;
    }

    synchronized void count(int column, int postings) {
        column(column).postings += postings;
    }

    synchronized void addGroup(int column, long lastHash, Extent pages) {
        column(column).groups.add(new Directory.Group(lastHash, pages));
    }

    synchronized ObjectOutput takeObject() {
        if (!idle.isEmpty()) {
            return idle.pop();
        }
        ObjectOutput object = new ObjectOutput(objects, objectCount, objectCount == 0 ? inlineLimitBytes : 0);
        objectCount++;
        unfinished.add(object);
        return object;
    }

    void giveBack(ObjectOutput object) {
        if (object.size() >= FULL_OBJECT_BYTES) {
            finish(object);
            return;
        }
        synchronized (this) {
            idle.push(object);
        }
    }

    private void finish(ObjectOutput object) {
        synchronized (this) {
            unfinished.remove(object);
        }
        try (object) {
            object.finish();
        }
    }

    private Column column(int number) {
        return columns.computeIfAbsent(number, absent -> new Column());
    }

    private static Directory.Column list(int number, Column column, int rows, ObjectOutput out) {
        RoaringBitmap without =
                column.rowsWithKeys == null ? new RoaringBitmap() : RoaringBitmap.flip(column.rowsWithKeys, 0L, rows);
        Extent bitmap = Extent.NONE;
        if (!without.isEmpty()) {
            without.runOptimize();
            byte[] section = new byte[without.serializedSizeInBytes() + KeyObjects.CHECKSUM_BYTES];
            without.serialize(ByteBuffer.wrap(section));
            bitmap = out.writeSection(section, section.length);
        }
        // The sort is stable, so the groups of a hash that fills several stay in order.
        column.groups.sort(Comparator.comparingLong(Directory.Group::lastHash));
        return new Directory.Column(number, column.postings, bitmap, column.groups);
    }
}
