package dev.ledgerline.core.run;

import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.keys.RunKeys;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The runs in one store: a table's {@code _ledgerline} folder, or a spill. Thread-safe. */
public final class Runs {
    /** Up to here, fetching a run whole takes less time than fetching its footer first. */
    public static final int SMALL_RUN_BYTES = 4 << 20;

    private static final int FETCHED_WHOLE_BYTES = 1 << 20;
    private static final int PARTS_FETCHED_AT_ONCE = 12;
    private static final int DROPPED_PIECE_BYTES = 32 << 10;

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
    private final FilterGroups filterGroups;

    public Runs(Store store, Resources resources) {
        this.store = store;
        this.location = store.location();
        this.resources = resources;
        this.filterGroups = new FilterGroups(resources, this::open);
    }

    public Store store() {
        return store;
    }

    public FilterGroups filterGroups() {
        return filterGroups;
    }

    public Resources resources() {
        return resources;
    }

    /** Whether the store has a block cache, because reading it costs requests. */
    public boolean isCached() {
        return store instanceof BlockCache;
    }

    /** Reads nothing yet. */
    public Run open(RunRef ref) {
        return open(ref, true);
    }

    /** @param isUse whether to tell the cache, which costs more than finding the run there */
    Run open(RunRef ref, boolean isUse) {
        Run inline = ref.inlineRun();
        if (inline != null) {
            return inline;
        }
        IntFunction<RunObject> opener = part -> new StoredObject(ref.id(), part, store, location, resources.cache());
        long bytes = (ref.parts() + 1L) * OPEN_OBJECT_BYTES;
        if (!isCached() || bytes > resources.cache().capacityBytes() / LARGEST_SHARE_OF_CACHE) {
            return new Run(ref, opener, openKeys(ref));
        }
        // Finding an object's local copy costs more than reading a page from it, so plans share the open runs.
        Key key = new Key(ref.id(), store);
        Run run = isUse ? resources.cache().peek(key) : resources.cache().glance(key);
        if (run == null || !run.ref().agreesWith(ref)) {
            run = new Run(ref, opener, openKeys(ref));
            resources.cache().put(key, run, bytes);
        }
        return run;
    }

    private RunKeys openKeys(RunRef ref) {
        return ref.openKeys(ref.id().keyObjects(store), resources.cache());
    }

    /** Begins a run. If it ends within {@code inlineLimitBytes} it is not stored: its reference carries it. */
    public RunWriter writer(long bornSlot, int inlineLimitBytes, Use use) {
        return new RunWriter(new RunOutput(this, bornSlot, inlineLimitBytes), resources, use);
    }

    /**
     * Brings all but a run's statistics close, and waits: to the local disk through a block cache, and otherwise to the
     * page cache. A small run is kept whole.
     *
     * @return false if there was no room for all of it
     */
    public boolean fetchEntries(RunRef ref) {
        return fetchEntries(ref, List.of(), 1);
    }

    /**
     * The same, with the blocks of {@code streams} if the run is small. They lie close together, so they come in one round.
     *
     * @param copies how many members should keep each part of a large run. The others keep its filters and footer
     */
    public boolean fetchEntries(RunRef ref, List<StreamId> streams, int copies) {
        return fetch(ref, isSmall(ref) ? null : new CachedObject.Share(ref.id().toString(), copies, 0), (part, out) -> {
            part.visitAllButBlocks(out);
            for (StreamId stream : isSmall(ref) ? withPartitions(streams, part) : List.<StreamId>of()) {
                IntStream.range(0, part.blockCount()).forEach(block -> part.visitBlock(stream, block, out));
            }
        });
    }

    /** The index of any column reads the partition values too. */
    private static List<StreamId> withPartitions(List<StreamId> streams, Part part) {
        Stream<StreamId> partitions =
                part.streams().stream().filter(stream -> stream.role() == StreamId.Role.PARTITION);
        return streams.isEmpty()
                ? streams
                : Stream.concat(streams.stream(), partitions).distinct().toList();
    }

    /** Like {@link #fetchEntries}, for a run in which searches seldom find anything. */
    public boolean fetchFilters(RunRef ref) {
        return fetch(ref, null, Part::visitFilters);
    }

    /** Begins to fetch all of a run if it is small, which spares its reader the wait for its footer. Returns at once. */
    public void readAhead(RunRef ref) {
        if (isSmall(ref)) {
            open(ref).object(0).prefetch(0, ref.entryBytes());
            openKeys(ref).readAhead();
        }
    }

    /** Like {@link #readAhead}, but waits, and only if the store has a block cache. */
    public void fetchIfSmall(RunRef ref) {
        CachedObject cached = isSmall(ref) ? open(ref).object(0).cached() : null;
        if (cached != null) {
            openKeys(ref).readAhead();
            cached.fetchWhole(new Span(0, ref.entryBytes()));
        }
    }

    /** For verifying a stored run. Cached blocks and open descriptors would hide what has happened to it. */
    public Run reopen(RunRef ref) {
        ref.objectNames().forEach(store instanceof BlockCache blocks ? blocks::forgetBlocks : store::distrust);
        return open(ref);
    }

    /**
     * Checks that the store holds every byte of one {@code object} of a run, under the name {@code storedAs}. Damage can
     * also name the run's manifest, which leads to each part.
     */
    public void verifyObject(RunRef ref, String object, String storedAs) {
        store.distrust(storedAs);
        RunKeys keys = ref.openKeys(
                ref.id()
                        .keyObjects(
                                store,
                                suffix -> ref.id().objectName(suffix).equals(object)
                                        ? storedAs
                                        : ref.id().objectName(suffix)),
                null);
        int keyObject = ref.objectNames().indexOf(object) - ref.objectNames().size() + ref.keyObjects();
        if (keyObject >= 0) {
            keys.verifyChecksums(each -> each == keyObject, () -> {});
            return;
        }
        int part = ref.objectNames().indexOf(object) + (ref.parts() == 1 ? 0 : RunFormat.MANIFEST);
        Run run = new Run(
                ref, i -> StoredObject.named(i == part ? storedAs : ref.id().partName(i), ref.id(), i, store), keys);
        if (part == RunFormat.MANIFEST) {
            run.streams().forEach(run::bounds);
        } else {
            new RunVerifier(run).verifyChecksums(part, () -> {});
        }
    }

    public static boolean isSmall(RunRef ref) {
        return ref.parts() == 1 && ref.entryBytes() <= SMALL_RUN_BYTES;
    }

    /** A lone block has no directory, so every plan reads it for its bounds. */
    private static boolean isKeptWhole(RunRef ref) {
        return isSmall(ref) && (ref.entryBytes() <= FETCHED_WHOLE_BYTES || ref.rows() <= RunFormat.BLOCK_ROWS);
    }

    /** @param share null if every member keeps all that is wanted */
    private boolean fetch(RunRef ref, CachedObject.@Nullable Share share, BiConsumer<Part, Extents.Stretches> wanted) {
        if (ref.isInline()) {
            return true;
        }
        Run run = open(ref);
        if (isKeptWhole(ref)) {
            return keep(run, 0, out -> out.accept(0, ref.entryBytes()));
        }
        if (run.hasManifest()
                && !keep(
                        run,
                        RunFormat.MANIFEST,
                        out -> ref.visitFooter((offset, length) -> out.accept(0, offset + length)))) {
            return false;
        }
        // Its own parts first. By then the others have theirs, and can lend the footers.
        List<Integer> parts = IntStream.range(0, ref.parts())
                .boxed()
                .collect(Collectors.partitioningBy(part -> isLeftToOthers(run.object(part))))
                .values()
                .stream()
                .flatMap(List::stream)
                .toList();
        AtomicInteger next = new AtomicInteger();
        AtomicBoolean fits = new AtomicBoolean(true);
        AtomicBoolean isFull = new AtomicBoolean();
        resources.cores().forEachBlocking(Math.min(ref.parts(), PARTS_FETCHED_AT_ONCE), fetcher -> {
            for (int i = next.getAndIncrement(); i < ref.parts() && !isFull.get(); i = next.getAndIncrement()) {
                int part = parts.get(i);
                CachedObject cached = run.object(part).cached();
                Consumer<Extents.Stretches> all = out -> visit(run, part, wanted, out);
                Consumer<Extents.Stretches> outline = out -> visit(run, part, Part::visitFilters, out);
                boolean isHeld = (share == null || cached == null)
                        ? keep(run, part, all)
                        : cached.keepShare(share, spansOf(all), spansOf(outline));
                if (!isHeld) {
                    fits.set(false);
                    isFull.compareAndSet(false, cached == null || !cached.isKeptOrOutlined());
                }
            }
        });
        return fits.get();
    }

    private static boolean isLeftToOthers(RunObject part) {
        CachedObject cached = part.cached();
        return cached != null && !cached.isOwned(1);
    }

    private static void visit(Run run, int part, BiConsumer<Part, Extents.Stretches> wanted, Extents.Stretches out) {
        wanted.accept(run.part(part), out);
        run.visitFooter(part, out);
    }

    private static Supplier<List<Span>> spansOf(Consumer<Extents.Stretches> stretches) {
        return () -> {
            List<Span> visited = new ArrayList<>();
            stretches.accept((offset, length) -> visited.add(new Span(offset, length)));
            return Span.joined(visited, 0);
        };
    }

    private boolean keep(Run run, int part, Consumer<Extents.Stretches> stretches) {
        Supplier<List<Span>> spans = spansOf(stretches);
        RunObject object = run.object(part);
        CachedObject cached = object.cached();
        if (cached != null) {
            String owner = run.ref().id().toString();
            // Which of a small run's columns are wanted changes with the table's indexes.
            return isSmall(run.ref()) ? cached.keepAlso(owner, spans.get()) : cached.keep(owner, spans, null);
        }
        // Reading a range and dropping it leaves it in the page cache.
        byte[] dropped = new byte[(int) Math.min(DROPPED_PIECE_BYTES, run.ref().bytes())];
        for (Span span : spans.get()) {
            span.pieces(dropped.length)
                    .forEach(piece -> store.read(object.name(), piece.offset(), dropped, 0, (int) piece.length()));
        }
        return true;
    }

    public void delete(RunRef ref) {
        if (!ref.isInline()) {
            store.delete(ref.objectNames());
        }
    }
}
