package dev.ledgerline.core.upkeep.indexing;

import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.log.AdoptedColumn;
import dev.ledgerline.core.log.state.Identity;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The columns that a table indexes, as far as this process knows. Reads nothing. Thread-safe. */
public final class CurrentColumns implements Supplier<List<FacetStreams>> {
    private record Resolved(@Nullable Identity identity, List<AdoptedColumn> adopted, List<FacetStreams> columns) {}

    private final TableLog table;
    private volatile Resolved last = new Resolved(null, List.of(), List.of());

    public CurrentColumns(TableLog table) {
        this.table = table;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Comparing two schemas costs as much as resolving the columns.
    public List<FacetStreams> get() {
        TableState state = table.head().peek();
        Resolved known = last;
        if (known.identity != state.identity()
                || !known.adopted.equals(state.upkeep().adopted())) {
            known = new Resolved(state.identity(), state.upkeep().adopted(), IndexedColumn.streamsOf(state));
            last = known;
        }
        return known.columns;
    }
}
