package dev.ledgerline.core.plan;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.RowSizes;
import dev.ledgerline.core.run.EntryBatch;
import java.nio.ByteBuffer;

/**
 * How a plan is written: a header, chunks of files that may be encoded in parallel and sent in any order, a trailer.
 */
public interface PlanFormat {
    /** One {@code add} line a file, then the {@code end} line. */
    static PlanFormat jsonLines(TableDefinition table, long version, boolean withStats) {
        return new JsonLinesFormat(table, version, withStats);
    }

    /** An Arrow IPC stream. */
    static PlanFormat arrow(TableDefinition table, long version, boolean withStats) {
        return new ArrowFormat(table, version, withStats);
    }

    ByteBuffer header();

    Encoder newEncoder();

    ByteBuffer trailer(long files);

    /** What each file costs, for sizing chunks. */
    RowSizes sizes();

    /** Turns files into bytes. For one thread at a time. */
    interface Encoder {
        /** The buffer is valid until the next call. */
        ByteBuffer encode(EntryBatch files);
    }
}
