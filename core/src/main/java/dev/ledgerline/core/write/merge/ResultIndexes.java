package dev.ledgerline.core.write.merge;

import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Plans that met hundreds of new runs without indexes would pile up, so a merge lands only once it has them. */
final class ResultIndexes {
    /** A plan reads so many without an index, and is still a small one. */
    private static final int FEW_ROWS = 1 << 15;

    /** Longer than it takes to hear of a result and fetch it. */
    private static final Duration STANDSTILL = Duration.ofMillis(1500);

    private static final Duration POLL = Duration.ofMillis(20);

    private ResultIndexes() {}

    /** Waits for as long as this process gets on with indexing {@code adds}. The other members are about as far. */
    static void await(Storage storage, Indexes indexes, TableState state, List<RunRef> adds) {
        List<FacetStreams> columns = IndexedColumn.streamsOf(state);
        List<RunRef> lacking = new ArrayList<>(adds);
        lacking.removeIf(run -> !Indexes.isWorthIndexing(run) || Indexes.areStored(run));
        Platform platform = storage.platform();
        long progressNanos = platform.nanoTime();
        while (platform.nanoTime() - progressNanos < STANDSTILL.toNanos()) {
            if (lacking.removeIf(run -> columns.stream()
                    .allMatch(column -> indexes.find(storage.runs().open(run), column) != null))) {
                progressNanos = platform.nanoTime();
            }
            if (lacking.stream().mapToLong(RunRef::rows).sum() <= FEW_ROWS) {
                return;
            }
            platform.sleep(POLL);
        }
    }
}
