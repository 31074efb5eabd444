package dev.ledgerline.core.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ledgerline.core.runtime.Daemons;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last confirmed slot that the processes of one local directory have seen of each log. A thread of its own writes
 * them and syncs nothing, so nobody waits for the disk. A note that is old, damaged or absent only knows less. Thread-safe.
 */
public final class SlotNotes {
    static final String FILE = "ledgerline-slots";

    private static final Logger LOG = LoggerFactory.getLogger(SlotNotes.class);

    /** Divides a sector, so that no note is torn. */
    private static final int NOTE_BYTES = 64;

    private static final int CHECKED_BYTES = NOTE_BYTES - Integer.BYTES;

    /** Beyond these, the log that has rested longest gives way. */
    private static final int MOST_NOTES = 8192;

    private static final long LONGEST_CLOSE_SECONDS = 2;

    /** A slot with its term and its own digest, and the table's version and running digest after it. */
    public record Note(long slot, long term, long slotDigest, long version, long digest) {}

    private record Placed(int place, Note note) {}

    private final Path file;
    private final DiskSpace space;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(job -> Daemons.named("slot-notes", job));

    /** By log, with the longest unchanged first. */
    private final Map<Long, Placed> notes = new LinkedHashMap<>();

    private final BitSet taken = new BitSet();
    private Map<Integer, Long> unwritten = new HashMap<>();

    SlotNotes(Path directory, DiskSpace space) {
        this.file = directory.resolve(FILE);
        this.space = space;
        try (InputStream in = Files.newInputStream(file)) {
            byte[] bytes = in.readNBytes(MOST_NOTES * NOTE_BYTES);
            space.growNotes(bytes.length);
            for (int place = 0; place < bytes.length / NOTE_BYTES; place++) {
                take(place, ByteBuffer.wrap(bytes).slice(place * NOTE_BYTES, NOTE_BYTES));
            }
        } catch (NoSuchFileException firstUse) {
            // Nothing is known yet.
        } catch (IOException e) {
            LOG.warn("Could not read {}: {}", file, e.toString());
        }
    }

    private void take(int place, ByteBuffer in) {
        if (in.getInt(CHECKED_BYTES) != checksum(in)) {
            return;
        }
        long log = in.getLong();
        Note note = new Note(in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong());
        if (isNews(log, note)) {
            Optional.ofNullable(notes.put(log, new Placed(place, note))).ifPresent(older -> taken.clear(older.place));
            taken.set(place);
        }
    }

    public Path file() {
        return file;
    }

    public synchronized Optional<Note> find(long log) {
        return Optional.ofNullable(notes.get(log)).map(Placed::note);
    }

    /** Does nothing unless the slot is later than the one that is noted. */
    public synchronized void put(long log, Note note) {
        if (writer.isShutdown() || !isNews(log, note)) {
            return;
        }
        Placed replaced = notes.remove(log);
        if (replaced == null && notes.size() == MOST_NOTES) {
            replaced = notes.remove(notes.keySet().iterator().next());
        }
        int place = replaced == null ? taken.nextClearBit(0) : replaced.place;
        taken.set(place);
        notes.put(log, new Placed(place, note));
        if (unwritten.isEmpty()) {
            writer.execute(this::write);
        }
        unwritten.put(place, log);
    }

    private boolean isNews(long log, Note note) {
        Placed known = notes.get(log);
        return known == null || known.note.slot < note.slot;
    }

    private void write() {
        Map<Integer, ByteBuffer> sealed = takeUnwritten();
        try (FileChannel out = FileChannel.open(file, CREATE, WRITE)) {
            for (Map.Entry<Integer, ByteBuffer> note : sealed.entrySet()) {
                long offset = (long) note.getKey() * NOTE_BYTES;
                if (space.growNotes(offset + NOTE_BYTES)) {
                    out.write(note.getValue(), offset);
                }
            }
        } catch (IOException e) {
            LOG.debug("Could not write {}: {}", file, e.toString());
        }
    }

    private synchronized Map<Integer, ByteBuffer> takeUnwritten() {
        Map<Integer, ByteBuffer> sealed = new HashMap<>();
        unwritten.forEach((place, log) -> find(log).ifPresent(note -> sealed.put(place, seal(log, note))));
        unwritten = new HashMap<>();
        return sealed;
    }

    private static ByteBuffer seal(long log, Note note) {
        ByteBuffer out = ByteBuffer.allocate(NOTE_BYTES)
                .putLong(log)
                .putLong(note.slot)
                .putLong(note.term)
                .putLong(note.slotDigest)
                .putLong(note.version)
                .putLong(note.digest);
        return out.putInt(CHECKED_BYTES, checksum(out)).clear();
    }

    private static int checksum(ByteBuffer note) {
        CRC32C checksum = new CRC32C();
        checksum.update(note.slice(0, CHECKED_BYTES));
        return (int) checksum.getValue();
    }

    /** Waits a moment for the last notes. */
    void close() {
        synchronized (this) {
            writer.shutdown();
        }
        try {
            if (!writer.awaitTermination(LONGEST_CLOSE_SECONDS, TimeUnit.SECONDS)) {
                LOG.warn("The disk hangs, so {} may lack the last slots.", file);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
