package dev.ledgerline.check.recovery;

import dev.ledgerline.check.recovery.NameClient.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** One of the tables that hold the name in turn, as its clients know it. Thread-safe. */
final class Holder {
    private static final String NUMBERED = "file-";
    private static final int FILES_TO_KEEP = 15;

    private final String id;
    private final String location;
    private final long firstVersion;
    private final AtomicLong lastNumber;
    private final List<Entry> inherited;
    private final List<Entry> removable;
    private volatile long copiedVersion;
    private volatile boolean keepsFolder;

    /** Begins with the first plan that anybody has read. */
    Holder(String id, String location, long firstVersion, List<Entry> entries) {
        this.id = id;
        this.location = location;
        this.firstVersion = firstVersion;
        copiedVersion = firstVersion;
        inherited = entries;
        removable = new ArrayList<>(entries);
        lastNumber = new AtomicLong(entries.stream()
                .filter(entry -> entry.path().startsWith(NUMBERED))
                .mapToLong(entry -> Long.parseLong(entry.path().substring(NUMBERED.length())))
                .reduce(0, Math::max));
    }

    String id() {
        return id;
    }

    String location() {
        return location;
    }

    long firstVersion() {
        return firstVersion;
    }

    /** Other tables of this name have the same paths with other bytes, which a stray delete or an old copy would hit. */
    String nextPath() {
        return NUMBERED + lastNumber.incrementAndGet();
    }

    Optional<Entry> anyInherited() {
        return inherited.isEmpty()
                ? Optional.empty()
                : Optional.of(inherited.get(ThreadLocalRandom.current().nextInt(inherited.size())));
    }

    synchronized void added(Entry entry) {
        removable.add(entry);
    }

    /** Gives each entry to one caller only. */
    synchronized Optional<Entry> takeToRemove() {
        return removable.size() > FILES_TO_KEEP
                ? Optional.of(removable.remove(ThreadLocalRandom.current().nextInt(removable.size())))
                : Optional.empty();
    }

    long copiedVersion() {
        return copiedVersion;
    }

    void copiedUpTo(long version) {
        copiedVersion = version;
    }

    /** A commit without the table's id is known for a stray only while its file is found in the old folder. */
    void keepFolder() {
        keepsFolder = true;
    }

    boolean keepsFolder() {
        return keepsFolder;
    }
}
