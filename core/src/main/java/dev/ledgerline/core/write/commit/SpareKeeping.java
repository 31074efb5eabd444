package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.SpareFolder;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Records in the log whether a table keeps spares, and so is held to {@link SpareCheck}. It takes no version. */
public final class SpareKeeping implements Proposal {
    private final TableLog table;
    private final String tableId;
    private final long sparedVersion;
    private final Set<RunId> spared = new HashSet<>();
    private @Nullable String lacking;

    private SpareKeeping(TableLog table, String tableId, long sparedVersion) {
        this.table = table;
        this.tableId = tableId;
        this.sparedVersion = sparedVersion;
    }

    /** The caller vouches for the files of {@code sparedVersion}. It conflicts if a later one lacks its spare. */
    public static void begin(TableLog table, String tableId, long sparedVersion) {
        table.sequencer().submit(new SpareKeeping(table, tableId, sparedVersion));
    }

    /** Does nothing unless the table is without files, live or removed. */
    public static void endIfEmpty(TableLog table, String tableId) {
        table.sequencer().submit(draft -> {
            table.requireSame(draft, tableId);
            boolean isEmpty = draft.files().liveFiles() == 0
                    && draft.layout().removals().isEmpty()
                    && draft.layout().claims().isEmpty();
            return isEmpty ? record(draft, false) : List.of();
        });
    }

    private static List<Entry> record(TableState draft, boolean keepsSpares) {
        return draft.features().keepsSpares() == keepsSpares
                ? List.of()
                : List.of(new Entry.FeaturesRequired(draft.features().keepingSpares(keepsSpares)));
    }

    @Override
    public void prepare(TableState recent) {
        TableState head = table.head().peek();
        table.requireSame(head, tableId);
        if (spared.isEmpty()) {
            table.at(head, sparedVersion).files().runs().forEach(run -> spared.add(run.id()));
        }
        look(head);
    }

    @Override
    public List<Entry> decide(TableState draft) {
        table.requireSame(draft, tableId);
        look(draft);
        if (lacking != null) {
            throw LedgerlineException.conflict(
                    "A commit has added '" + lacking + "' under the imported root meanwhile. Run the import again.",
                    draft.version());
        }
        return record(draft, true);
    }

    private void look(TableState state) {
        SpareFolder spares = SpareCheck.folderOf(table, state);
        if (spares == null || state.version() == sparedVersion) {
            return;
        }
        for (LiveRun run : state.files().runs()) {
            if (lacking == null && !spared.contains(run.id())) {
                lacking = ImportedPaths.firstAmong(
                        List.of(table.storage().open(run)),
                        paths -> spares.lackingAmong(
                                paths, table.storage().resources().cores()));
                spared.add(run.id());
            }
        }
    }
}
