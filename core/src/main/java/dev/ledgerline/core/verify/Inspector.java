package dev.ledgerline.core.verify;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.FolderLogs;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Printout;
import dev.ledgerline.core.keyset.KeySet;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunDump;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.RetentionClock;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.tenure.Ending;
import dev.ledgerline.core.write.merge.MergePlan;
import dev.ledgerline.core.write.merge.TaskResult;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/** Prints any object under a table's {@code _ledgerline} folder readably. */
public final class Inspector {
    private Inspector() {}

    /** Shows at most {@code mostRows} rows of a run's part. */
    public static void describe(Store store, String name, int mostRows, Consumer<String> lines) {
        if (RunId.ofObject(name) != null && name.matches(".*\\.(\\d+|manifest|keys\\d+)(-copy)?")) {
            new RunDump(lines, mostRows).object(store, name);
            return;
        }
        byte[] bytes = store.read(name);
        if (bytes == null) {
            throw LedgerlineException.notFound("There is no object " + name + " in " + store.location() + ".");
        }
        if (name.startsWith(Storage.ICEBERG_FOLDER)) {
            lines.accept(
                    "A file in Iceberg's format, " + bytes.length + " bytes. It is written again if it is absent.");
            if (name.endsWith(".json")) {
                new String(bytes, StandardCharsets.UTF_8).lines().forEach(lines);
            }
            return;
        }
        if (name.startsWith(Catalog.FOLDER + RetentionClock.FOLDER + "/")) {
            lines.accept("A measured stretch of time. Its name says all.");
            return;
        }
        String notice = FolderLogs.noticeIn(bytes);
        if (notice != null) {
            lines.accept(notice);
            return;
        }
        Envelope kind = Envelope.kindOf(bytes);
        if (kind == null) {
            throw new CorruptException(name, "it does not begin as Ledgerline's objects do");
        }
        lines.accept(kind + ", " + bytes.length + " bytes");
        Printout.json(kind.open(name, bytes, contentOf(kind, name))).lines().forEach(lines);
    }

    private static Class<?> contentOf(Envelope kind, String name) {
        return switch (kind) {
            case SLOT -> Slot.class;
            case ROOT -> TableState.class;
            case FLOOR, MARKER -> Long.class;
            case DEAD_ROWS, KEY_ROWS -> RoaringBitmap.class;
            case KEY_SET -> KeySet.class;
            case MERGE_PLAN -> MergePlan.class;
            case TASK_RESULT -> TaskResult.class;
            case BARE_RESULT -> Change.class;
            case COMPACTION -> Snapshot.class;
            case JOB -> Object.class;
            case TENURE -> Ending.class;
            case CATALOG -> Catalog.contentOf(name);
            case USE, WITNESS, BACKUP, COPY_INDEX, FORMAT_3_BACKUP, FORMAT_3_COPY_INDEX, INTENT, PREPARED, MESSAGE ->
                Object.class;
        };
    }
}
