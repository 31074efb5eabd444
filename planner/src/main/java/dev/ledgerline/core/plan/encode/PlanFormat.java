package dev.ledgerline.core.plan.encode;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.action.RowSizes;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.run.EntryBatch;
import java.nio.ByteBuffer;

/**
 * How a plan is written: a header, chunks of files that may be encoded in parallel and sent in any order, a trailer.
 */
public interface PlanFormat {
    /** One {@code add} line a file, then the {@code end} line. */
    static PlanFormat jsonLines(TableDefinition table, long version, StatsColumns stats, ImportedFiles imported) {
        return new JsonLinesFormat(table, version, stats, imported);
    }

    static PlanFormat jsonLines(TableDefinition table, long version, boolean withStats) {
        return jsonLines(table, version, StatsColumns.of(withStats), ImportedFiles.asCommitted(table));
    }

    /** An Arrow IPC stream whose columns are the fields of an {@code add}. */
    static PlanFormat arrow(TableDefinition table, long version, StatsColumns stats, ImportedFiles imported) {
        return new ArrowFormat(table, version, stats, imported, false);
    }

    static PlanFormat arrow(TableDefinition table, long version, boolean withStats) {
        return arrow(table, version, StatsColumns.of(withStats), ImportedFiles.asCommitted(table));
    }

    /** An Arrow IPC stream that gives what files have in common once a batch: see {@link PathTemplates}. */
    static PlanFormat compactArrow(TableDefinition table, long version, StatsColumns stats, ImportedFiles imported) {
        return new ArrowFormat(table, version, stats, imported, true);
    }

    ByteBuffer header();

    Encoder newEncoder();

    /** One that may overwrite {@code spare}, instead of making a buffer of its own. */
    default Encoder newEncoder(JsonBuffer spare) {
        return newEncoder();
    }

    ByteBuffer trailer(long files);

    /** What each file costs, for sizing chunks. */
    RowSizes sizes();

    /** Turns files into bytes. For one thread at a time. */
    interface Encoder {
        /** The buffer is valid until the next call. */
        ByteBuffer encode(EntryBatch files);
    }
}
