package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.core.cache.SpareFolder;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for imported files: a table that keeps spares takes no entry under its root without that entry's spare.
 * {@link VacuumCheck} asks again for the paths that vacuum has claimed. Not thread-safe.
 */
final class SpareCheck {
    private final TableLog table;
    private final List<RunRef> adds;
    private @Nullable Boolean hasImported;
    private @Nullable Boolean wasFilledEarlier;
    private boolean hasLooked;
    private @Nullable String lacking;

    SpareCheck(TableLog table, List<RunRef> adds) {
        this.table = table;
        this.adds = adds;
    }

    /** Null for a table that cannot have spares. */
    static @Nullable SpareFolder folderOf(TableLog table, TableState state) {
        String root = state.definition().root();
        return root == null || !SpareRoot.isLocation(root) ? null : new SpareFolder(table.dataFiles(), root);
    }

    /** Why the adds cannot follow {@code state}, or null if they can. */
    @Nullable
    String objectionIn(TableState state) {
        if (!hasLooked && appliesIn(state)) {
            lacking = lackingAmong(runs(), state);
            hasLooked = true;
        }
        return lacking == null ? null : objectionTo(lacking);
    }

    private static String objectionTo(String path) {
        return "The commit adds '" + path
                + "' under the imported root, but the table has no link to it or copy of it, so"
                + " Delta's VACUUM could take its rows. Run the import again, or copy the rows with 'ledgerline append'.";
    }

    /** Whether {@link #objectionIn} need not ask the store. */
    boolean isPreparedFor(TableState draft) {
        return hasLooked || !draft.features().keepsSpares() || !Boolean.TRUE.equals(hasImported);
    }

    /** The path of one of these adds that breaks the rule now, or null. */
    @Nullable
    String lackingAmong(List<MaskedRun> some, TableState state) {
        SpareFolder spares = appliesIn(state) ? folderOf(table, state) : null;
        return spares == null
                ? null
                : ImportedPaths.firstAmong(
                        some,
                        paths -> spares.lackingAmong(
                                paths, table.storage().resources().cores()));
    }

    private boolean appliesIn(TableState state) {
        SpareFolder spares = folderOf(table, state);
        if (spares == null) {
            return false;
        }
        if (hasImported == null) {
            hasImported = ImportedPaths.firstAmong(runs(), paths -> paths) != null;
        }
        if (!hasImported || state.features().keepsSpares()) {
            return hasImported;
        }
        if (wasFilledEarlier == null) {
            wasFilledEarlier = spares.wasFilledEarlier();
        }
        return wasFilledEarlier;
    }

    private List<MaskedRun> runs() {
        return table.storage().openWhole(adds);
    }
}
