package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the files that a restore would bring back. Elsewhere the log tells what vacuum has taken, but a bucket that
 * keeps versions can be set back, which makes the log forget and leaves the files deleted. Not thread-safe.
 */
final class LostFiles {
    private final TableLog table;
    private final RequiredFiles required;
    private final Set<RunId> whole = new HashSet<>();

    LostFiles(TableLog table, RequiredFiles required) {
        this.table = table;
        this.required = required;
    }

    /** A path that the table's own folder lacks, or null. Vacuum never deletes an imported file. */
    @Nullable
    String anyIn(List<RunRef> adds, TableState head) {
        List<RunRef> unseen =
                adds.stream().filter(run -> !whole.contains(run.id())).toList();
        if (unseen.isEmpty() || !table.dataFiles().keepsVersions() || !RequiredFiles.mayBeRequiredIn(head)) {
            return null;
        }
        String lost = new FileSearch(table.storage(), table.dataFiles())
                .anyAbsent(table.storage().openWhole(unseen));
        if (lost == null) {
            unseen.forEach(run -> whole.add(run.id()));
        }
        return lost != null && required.areRequiredIn(head) ? lost : null;
    }
}
