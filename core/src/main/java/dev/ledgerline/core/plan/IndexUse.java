package dev.ledgerline.core.plan;

import dev.ledgerline.core.index.ColumnIndex;
import dev.ledgerline.core.index.Indexer;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.index.Section;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.run.Run;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One plan's dealings with the indexes: which it lacked, and how much it may still read without them. Thread-safe. */
final class IndexUse {
    // An index is worth having once a plan has read, without it, this part of any section or this many rows in all.
    private static final int WASTEFUL_FRACTION = 16;
    private static final int WASTEFUL_ROWS = 1 << 16;

    private final Indexes indexes;
    private final Indexer indexer;
    private final Map<FacetStreams, Lack> lacking = new LinkedHashMap<>();
    private final Map<FacetStreams, Long> chargedRows = new ConcurrentHashMap<>();
    private final Set<FacetStreams> requested = ConcurrentHashMap.newKeySet();
    private final AtomicLong allowedRows = new AtomicLong();
    private volatile boolean mayOverdraw;
    private volatile boolean joinsWaiters;

    IndexUse(Indexes indexes, Indexer indexer) {
        this.indexes = indexes;
        this.indexer = indexer;
    }

    @Nullable
    ColumnIndex find(Run run, FacetStreams streams) {
        return indexes.find(Section.whole(run), streams);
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
        boolean givesWay = joinsWaiters && !requested.contains(streams) && indexer.isAwaited(streams);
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
        Section section = Section.whole(run);
        Lack lack = lacking.computeIfAbsent(streams, unused -> new Lack());
        lack.sections.add(section);
        lack.rows += rows;
        lack.wasteful |= rows > section.rows() / WASTEFUL_FRACTION || lack.rows > WASTEFUL_ROWS;
    }

    /** Asks for the indexes that were lacking since the last call. */
    void requestLacking(List<Section> table) {
        takeLacking().forEach((streams, lack) -> {
            if (lack.wasteful) {
                indexer.request(streams, List.copyOf(lack.sections), table);
            }
        });
    }

    /**
     * Asks for the whole table's index of the facet that has been read most since the last call.
     *
     * @return that facet, or null if all that it read have been asked for before
     */
    @Nullable
    FacetStreams requestMostMissed(List<Section> table) {
        FacetStreams streams = chargedRows.entrySet().stream()
                .filter(charged -> !requested.contains(charged.getKey()))
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .filter(requested::add)
                .orElse(null);
        chargedRows.clear();
        if (streams != null) {
            indexer.requestAll(streams, table);
        }
        return streams;
    }

    private synchronized Map<FacetStreams, Lack> takeLacking() {
        Map<FacetStreams, Lack> taken = new LinkedHashMap<>(lacking);
        lacking.clear();
        return taken;
    }

    private static final class Lack {
        final Set<Section> sections = new LinkedHashSet<>();
        long rows;
        boolean wasteful;
    }
}
