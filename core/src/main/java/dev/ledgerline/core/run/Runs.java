package dev.ledgerline.core.run;

import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.store.Resources;
import dev.ledgerline.core.store.Store;

/** The runs in one store: a table's {@code _ledgerline} folder, or a spill. Thread-safe. */
public final class Runs {
    private static final int FETCHED_WHOLE_BYTES = 1 << 20;
    private static final int PARTS_FETCHED_AT_ONCE = 6;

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

    /** Reads nothing yet. Keeping the result saves a little work on each later use. */
    public Run open(RunRef ref) {
        Run inline = ref.inlineRun();
        return inline != null
                ? inline
                : new Run(ref, part -> new StoredObject(ref.id(), part, store, location, resources.cache()));
    }

    /** Begins a run. If it ends within {@code inlineLimitBytes} it is not stored: its reference carries it. */
    public RunWriter writer(long bornSlot, int inlineLimitBytes, Use use) {
        return new RunWriter(new RunOutput(this, bornSlot, inlineLimitBytes), resources.memory(), use);
    }

    /** Has a remote store copy all but a run's statistics to the local disk, and waits. A small run is copied whole. */
    public void fetchEntries(RunRef ref) {
        if (ref.isInline()) {
            return;
        }
        if (ref.parts() == 1 && ref.bytes() <= FETCHED_WHOLE_BYTES) {
            store.fetch(Layout.objectName(ref.id(), 0), 0, ref.bytes());
            return;
        }
        Run run = open(ref);
        int fetchers = Math.min(ref.parts(), PARTS_FETCHED_AT_ONCE);
        resources.cores().forEachBlocking(fetchers, first -> {
            for (int part = first; part < ref.parts(); part += fetchers) {
                String name = Layout.objectName(ref.id(), part);
                run.part(part).forEachEntryStretch((offset, length) -> store.fetch(name, offset, length));
            }
        });
    }

    public void delete(RunRef ref) {
        if (!ref.isInline()) {
            store.delete(ref.objectNames());
        }
    }
}
