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
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

    private record Key(Run run, FacetStreams column) {}

    private final PlanContext context;
    private final List<Run> runs = new ArrayList<>();
    private final @Nullable Demand demand;

    /** The cache may drop them while the plan goes on. */
    private final Map<Key, ColumnIndex> opened = new ConcurrentHashMap<>();

    private final Map<FacetStreams, Lack> lacking = new HashMap<>();
    private final Map<FacetStreams, Long> chargedRows = new ConcurrentHashMap<>();
    private final Set<FacetStreams> awaited = ConcurrentHashMap.newKeySet();
    private final AtomicLong allowedRows = new AtomicLong();
    private volatile boolean mayOverdraw;
    private volatile boolean joinsWaiters;

    IndexUse(PlanContext context, List<MaskedRun> files) {
        this.context = context;
        for (MaskedRun each : files) {
            if (Indexes.isWorthIndexing(each.run().ref())) {
                runs.add(each.run());
            }
        }
        this.demand = runs.isEmpty() ? null : context.indexes.demandOf(runs.get(0));
    }

    /** Looks, in one round of requests, for the indexes of which this process knows nothing. Usually there are none. */
    void open(List<PlanTerm> terms) {
        Set<Key> unknown = new LinkedHashSet<>();
        Set<FacetStreams> seen = new HashSet<>();
        for (PlanTerm term : terms) {
            FacetStreams column = term.filter.streams();
            if (seen.add(column) && (demand == null || demand.indexed().contains(column))) {
                for (Run run : runs) {
                    if (!context.indexes.isKnown(run, column)) {
                        unknown.add(new Key(run, column));
                    }
                }
            }
        }
        if (!unknown.isEmpty()) {
            List<Key> keys = List.copyOf(unknown);
            IntConsumer open = i -> {
                Key key = keys.get(i);
                ColumnIndex index = context.indexes.open(key.run, key.column);
                if (index != null) {
                    opened.put(key, index);
                }
            };
            if (runs.get(0).store() instanceof BlockCache remote) {
                remote.fetchSideBySide(keys.size(), open);
            } else {
                IntStream.range(0, keys.size()).forEach(open);
            }
        }
    }

    @Nullable
    ColumnIndex find(Run run, FacetStreams column) {
        ColumnIndex index = context.indexes.find(run, column);
        index = index != null || opened.isEmpty() ? index : opened.get(new Key(run, column));
        return index == null || index.isDamaged() ? null : index;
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
