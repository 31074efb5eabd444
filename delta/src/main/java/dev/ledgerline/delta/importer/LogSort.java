package dev.ledgerline.delta.importer;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.delta.log.LogFile;
import dev.ledgerline.delta.log.Workers;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Turns files of a Delta log into one change: several workers read them, and take turns at feeding one sort. */
final class LogSort {
    private final TableDefinition table;
    private final DataFiles dataFiles;
    private final PartitionTimes times;
    private final ChangeBuilder builder;
    private final Resources resources;
    private final LongConsumer progress;
    private @Nullable LedgerlineException refusal;

    LogSort(
            TableDefinition table,
            DataFiles dataFiles,
            PartitionTimes times,
            ChangeBuilder builder,
            Resources resources,
            LongConsumer progress) {
        this.table = table;
        this.dataFiles = dataFiles;
        this.times = times;
        this.builder = builder;
        this.resources = resources;
        this.progress = progress;
    }

    /** @param held files of the table that are to be removed unless the log leaves them live */
    Change run(List<LogFile> files, List<MaskedRun> held, long oldestRemovalMillis) {
        return run(files, held, oldestRemovalMillis, ActionFeed::accept);
    }

    /** Adds of the files that some commits remove, with nothing but the partition values that they state. */
    Change removedBy(List<LogFile> commits) {
        return run(commits, List.of(), Long.MIN_VALUE, ActionFeed::describeRemoved);
    }

    private Change run(
            List<LogFile> files,
            List<MaskedRun> held,
            long oldestRemovalMillis,
            BiConsumer<ActionFeed, FileAction> take) {
        Replay replay = new Replay(files, resources);
        ActionFeed gone = new ActionFeed(table, dataFiles, times, oldestRemovalMillis, this::feed);
        replay.reconcile(held, gone::remove);
        gone.flush();
        new Workers(resources).run(files.size(), draw -> {
            ActionFeed actions = new ActionFeed(table, dataFiles, times, oldestRemovalMillis, this::feed);
            for (int file = draw.getAsInt(); file >= 0; file = draw.getAsInt()) {
                replay.forEachNewest(file, action -> take.accept(actions, action));
            }
            actions.flush();
        });
        return builder.finish();
    }

    private synchronized void feed(JsonBuffer lines, int count) {
        try {
            if (refusal == null) {
                builder.feed(lines.array(), 0, lines.size());
                progress.accept(count);
            }
        } catch (LedgerlineException e) {
            // The number of a line that the user never saw would mislead.
            String detail = e.detail().replaceFirst("^Refused at line \\d+", "An action of the Delta log is refused");
            refusal = e.code() == ErrorCode.BAD_REQUEST ? new LedgerlineException(e.code(), detail, e) : e;
        }
        if (refusal != null) {
            throw refusal;
        }
    }
}
