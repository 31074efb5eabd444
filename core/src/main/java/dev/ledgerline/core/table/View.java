package dev.ledgerline.core.table;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import java.time.Instant;
import java.util.List;

/**
 * The live files of one version. It holds nothing that needs closing, and stays readable while the version is retained.
 */
public record View(String tableId, long version, Instant time, TableDefinition definition, List<MaskedRun> files) {
    static View of(TableState state, Storage storage) {
        return new View(
                state.id(),
                state.version(),
                Instant.ofEpochMilli(state.timeMillis()),
                state.definition(),
                storage.open(state.files().forPlans()));
    }
}
