package dev.ledgerline.core.table;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunRef;
import java.time.Instant;
import java.util.List;

/**
 * The live files of one version. It holds nothing that needs closing, and stays readable while the version is retained.
 */
public record View(
        String tableId,
        long version,
        Instant time,
        TableDefinition definition,
        List<MaskedRun> files,
        ImportedFiles imported,
        boolean mayHaveChecksums) {
    static View of(TableState head, TableState state, Storage storage) {
        return of(head, state, storage, storage.open(state.files().forPlans()));
    }

    /** Only the files whose paths are in some runs of actions. */
    static View ofPaths(TableState head, TableState state, Storage storage, List<RunRef> actions) {
        return of(
                head,
                state,
                storage,
                state.files().openOnly(PathSet.of(storage, actions).liveRowsIn(state.files()), storage));
    }

    static View of(TableState head, TableState state, Storage storage, List<MaskedRun> files) {
        TableDefinition table = state.definition();
        ImportedFiles imported = table.root() == null
                ? ImportedFiles.asCommitted(table)
                : ImportedFiles.of(
                        table,
                        Placement.folderOfLog(storage.store().location()),
                        head.features().keepsSpares());
        return new View(
                state.id(),
                state.version(),
                Instant.ofEpochMilli(state.timeMillis()),
                table,
                files,
                imported,
                state.features().hasChecksums());
    }
}
