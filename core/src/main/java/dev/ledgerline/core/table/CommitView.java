package dev.ledgerline.core.table;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.Run;
import java.util.List;

/** The actions of one version. */
public record CommitView(CommitInfo info, TableDefinition definition, List<Run> adds, List<Run> removes) {
    CommitView with(CommitInfo other) {
        return new CommitView(other, definition, adds, removes);
    }
}
