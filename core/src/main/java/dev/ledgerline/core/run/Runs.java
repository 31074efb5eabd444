package dev.ledgerline.core.run;

import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Resources;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The runs in one store: a table's {@code _ledgerline} folder, or a spill. Thread-safe. */
public final class Runs {
    /** Up to here, fetching a run whole takes less time than fetching its footer first. */
    public static final int SMALL_RUN_BYTES = 4 << 20;

    private static final int FETCHED_WHOLE_BYTES = 1 << 20;
    private static final int PARTS_FETCHED_AT_ONCE = 12;

    /** With its name and its share of the manifest. */
    private static final int OPEN_OBJECT_BYTES = 400;

    private static final int LARGEST_SHARE_OF_CACHE = 32;

    private record Key(RunId run, Store store) {
        /** Without the store's, which differs from one process to the next. */
        @Override
        public int hashCode() {
            return run.hashCode();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key that && run.equals(that.run) && store.equals(that.store);
        }
    }

    private final Store store;
    private final String location;
    private final Resources resources;

    public Runs(Store store, Resources resources) {
        this.store = store;
        this.location = store.location();
        this.resources = resources;
    }

    public Store store() {
        return store;
    }

    public Resources resources() {
        return resources;
    }

    /** Reads nothing yet. */
    public Run open(RunRef ref) {
        Run inline = ref.inlineRun();
        if (inline != null) {
            return inline;
        }
        IntFunction<RunObject> opener = part -> new StoredObject(ref.id(), part, store, location, resources.cache());
        long bytes = (ref.parts() + 1L) * OPEN_OBJECT_BYTES + (long) ref.parts() * RecentEntries.MOST_BYTES_PER_PART;
        if (!store.isRemote() || bytes > resources.cache().capacityBytes() / LARGEST_SHARE_OF_CACHE) {
            return new Run(ref, opener);
        }
        // Finding an object's local copy costs more than reading a page from it, so plans share the open runs.
        Key key = new Key(ref.id(), store);
        Run run = resources.cache().peek(key);
        if (run == null || !run.ref().agreesWith(ref)) {
            run = new Run(ref, opener, new RecentEntries(ref.parts()));
            resources.cache().put(key, run, bytes);
        }
        return run;
    }

    /** Begins a run. If it ends within {@code inlineLimitBytes} it is not stored: its reference carries it. */
    public RunWriter writer(long bornSlot, int inlineLimitBytes, Use use) {
        return new RunWriter(new RunOutput(this, bornSlot, inlineLimitBytes), resources.memory(), use);
    }

    /**
     * Has the store {@linkplain Store#keep keep} all but a run's statistics close, and waits. A small run is kept whole.
     *
     * @return false if there was no room for all of it
     */
    public boolean fetchEntries(RunRef ref) {
        return fetchEntries(ref, PARTS_FETCHED_AT_ONCE, () -> {});
    }

    /** Like {@link #fetchEntries}, with one request at a time. */
    public void fetchEntriesInTurn(RunRef ref, Runnable afterPart) {
        fetchEntries(ref, 1, afterPart);
    }

    private boolean fetchEntries(RunRef ref, int partsAtOnce, Runnable afterPart) {
        if (ref.isInline()) {
            return true;
        }
        if (isKeptWhole(ref)) {
            return keep(ref, 0, null, out -> out.accept(0, ref.bytes()));
        }
        Run run = open(ref);
        if (run.hasManifest() && !keep(ref, Layout.MANIFEST, null, out -> visitManifest(ref, out))) {
            return false;
        }
        AtomicInteger next = new AtomicInteger();
        AtomicBoolean fits = new AtomicBoolean(true);
        resources.cores().forEachBlocking(Math.min(ref.parts(), partsAtOnce), fetcher -> {
            for (int part = next.getAndIncrement(); part < ref.parts() && fits.get(); part = next.getAndIncrement()) {
                fits.compareAndSet(true, keepEntries(run, part, null));
                afterPart.run();
            }
        });
        return fits.get();
    }

    /**
     * Like {@link #fetchEntries}, for a run whose statistics are about to be read once. One of up to {@link
     * #SMALL_RUN_BYTES} comes in a single request and is returned in memory, so that they never reach the disk.
     */
    public Run fetchForOneReading(RunRef ref) {
        if (ref.isInline() || !isSmall(ref) || isKeptWhole(ref)) {
            fetchEntries(ref);
            return open(ref);
        }
        String name = Layout.objectName(ref.id(), 0);
        byte[] whole = store.read(name);
        if (whole == null) {
            throw CorruptException.missing(name);
        }
        InlineObject object = new InlineObject(ref.id(), whole);
        Run run = new Run(ref, part -> object);
        keepEntries(run, 0, whole);
        return run;
    }

    static boolean isSmall(RunRef ref) {
        return ref.parts() == 1 && ref.bytes() <= SMALL_RUN_BYTES;
    }

    /** A lone block has no directory, so every plan reads it for its bounds. */
    private static boolean isKeptWhole(RunRef ref) {
        return isSmall(ref) && (ref.bytes() <= FETCHED_WHOLE_BYTES || ref.rows() <= Layout.BLOCK_ROWS);
    }

    private static void visitManifest(RunRef ref, Extents.Stretches out) {
        ref.visitFooter((offset, length) -> out.accept(0, offset + length));
    }

    private boolean keepEntries(Run run, int part, byte @Nullable [] whole) {
        return keep(run.ref(), part, whole, out -> {
            run.part(part).visitAllButBlocks(out);
            run.visitFooter(part, out);
        });
    }

    private boolean keep(RunRef ref, int part, byte @Nullable [] whole, Consumer<Extents.Stretches> stretches) {
        return store.keep(
                Layout.objectName(ref.id(), part),
                ref.id().toString(),
                () -> {
                    List<Store.Span> spans = new ArrayList<>();
                    stretches.accept((offset, length) -> spans.add(new Store.Span(offset, length)));
                    return Store.Span.joined(spans, 0);
                },
                whole);
    }

    public void delete(RunRef ref) {
        if (!ref.isInline()) {
            store.delete(ref.objectNames());
        }
    }
}
