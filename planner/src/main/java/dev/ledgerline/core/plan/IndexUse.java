package dev.ledgerline.core.plan;

import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.index.ColumnIndex;
import dev.ledgerline.core.index.Demand;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.index.Section;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One plan's dealings with the indexes: which it has, which it lacked, and how much it may still read without them. Thread-safe. */
final class IndexUse {
    // An index is missed once a plan has read, without it, this part of any run or this many rows in all.
    private static final int WASTEFUL_FRACTION = 16;
    private static final int WASTEFUL_ROWS = 1 << 16;

    private record Key(int runNumber, FacetStreams column) {}

    private final PlanContext context;
    private final List<MaskedRun> files;
    private final @Nullable Demand demand;

    /** By the number of the run. Asking the cache costs as much as searching a small run, and it may drop them meanwhile. */
    private final Map<FacetStreams, @Nullable ColumnIndex[]> opened = new HashMap<>();

    private final Map<FacetStreams, Lack> lacking = new HashMap<>();
    private final Map<FacetStreams, Long> chargedRows = new ConcurrentHashMap<>();
    private final Set<FacetStreams> awaited = ConcurrentHashMap.newKeySet();
    private final AtomicLong allowedRows = new AtomicLong();
    private volatile boolean mayOverdraw;
    private volatile boolean joinsWaiters;

    IndexUse(PlanContext context, List<MaskedRun> files) {
        this.context = context;
        this.files = files;
        this.demand = files.stream()
                .map(MaskedRun::run)
                .filter(run -> Indexes.isWorthIndexing(run.ref()))
                .findFirst()
                .map(context.indexes::demandOf)
                .orElse(null);
    }

    /** Comes first. Looks, in one round of requests, for the indexes of which this process knows nothing. Usually there are none. */
    void open(List<PlanTerm> terms) {
        List<Key> unknown = new ArrayList<>();
        for (PlanTerm term : terms) {
            FacetStreams column = term.filter.streams();
            if (!opened.containsKey(column)
                    && (demand == null || demand.indexed().contains(column))) {
                opened.put(column, atHand(column, unknown));
            }
        }
        IntConsumer open = i -> {
            Key key = unknown.get(i);
            Objects.requireNonNull(opened.get(key.column))[key.runNumber] =
                    context.indexes.open(runAt(key.runNumber), key.column);
        };
        if (!unknown.isEmpty() && runAt(unknown.get(0).runNumber).store() instanceof BlockCache remote) {
            remote.fetchSideBySide(unknown.size(), open);
        } else {
            IntStream.range(0, unknown.size()).forEach(open);
        }
    }

    private @Nullable ColumnIndex[] atHand(FacetStreams column, List<Key> unknown) {
        @Nullable ColumnIndex[] indexes = new ColumnIndex[files.size()];
        for (int number = 0; number < indexes.length; number++) {
            Run run = runAt(number);
            indexes[number] = context.indexes.find(run, column);
            if (indexes[number] == null
                    && Indexes.isWorthIndexing(run.ref())
                    && !context.indexes.isKnown(run, column)) {
                unknown.add(new Key(number, column));
            }
        }
        return indexes;
    }

    private Run runAt(int number) {
        return files.get(number).run();
    }

    /** One may also have been built since the plan began. */
    @Nullable
    ColumnIndex find(int runNumber, FacetStreams column) {
        @Nullable ColumnIndex[] indexes = opened.get(column);
        ColumnIndex index = indexes == null ? null : indexes[runNumber];
        return index == null || index.isDamaged() ? context.indexes.find(runAt(runNumber), column) : index;
    }

    void reportUsed(List<PlanTerm> terms) {
        for (PlanTerm term : terms) {
            if (demand != null && term.indexesUsed.get() > 0) {
                demand.noteUsed(term.filter.streams());
            }
        }
    }

    /** @param overdraw whether a section that has been begun may go on past the allowance */
    void allow(long rows, boolean overdraw) {
        allowedRows.set(rows);
        mayOverdraw = overdraw;
    }

    /** Lets the plan stop reading as soon as others wait for the index that it lacks. */
    void joinWaiters() {
        joinsWaiters = true;
    }

    boolean tryCharge(FacetStreams streams, int rows) {
        chargedRows.merge(streams, (long) rows, Long::sum);
        return allowedRows.addAndGet(-rows) >= 0 || mayOverdraw;
    }

    /** Spends the allowance if other plans wait for this index, since reading without it would hold up the builders. */
    boolean givesWayToBuilders(Section section, FacetStreams streams) {
        boolean givesWay =
                joinsWaiters && !awaited.contains(streams) && context.fullScans.isAwaited(whenBuilt(streams));
        if (givesWay) {
            chargedRows.merge(streams, (long) section.rows(), Long::sum);
            allowedRows.set(-1);
        }
        return givesWay;
    }

    boolean isAllowanceSpent() {
        return allowedRows.get() < 0;
    }

    synchronized void noteRead(Run run, FacetStreams streams, int rows) {
        Lack lack = lacking.computeIfAbsent(streams, unused -> new Lack());
        lack.rows += rows;
        lack.wasteful |= rows > run.rows() / WASTEFUL_FRACTION || lack.rows > WASTEFUL_ROWS;
    }

    /** Tells the table of the indexes that were lacking since the last call. */
    synchronized void reportLacking() {
        lacking.forEach((streams, lack) -> {
            if (lack.wasteful && demand != null) {
                demand.noteMissed(streams, lack.rows);
            }
        });
        lacking.clear();
    }

    /** Of the builds under way that this plan has not waited for, that of the column read most since the last call. */
    @Nullable
    CompletableFuture<Void> mostMissedBuild() {
        Optional<FacetStreams> most = chargedRows.entrySet().stream()
                .filter(charged -> !awaited.contains(charged.getKey()) && whenBuilt(charged.getKey()) != null)
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .filter(awaited::add);
        chargedRows.clear();
        return most.map(this::whenBuilt).orElse(null);
    }

    private @Nullable CompletableFuture<Void> whenBuilt(FacetStreams column) {
        return demand == null ? null : demand.whenBuilt(column);
    }

    private static final class Lack {
        long rows;
        boolean wasteful;
    }
}
