package dev.ledgerline.core.run.merge;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.keys.IndexMerger;
import dev.ledgerline.core.keys.KeyIndex;
import dev.ledgerline.core.keys.Renumbering;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunOutput;
import dev.ledgerline.core.run.codec.RunFormat;
import java.util.List;

/** Gives a merged run the keys of the rows that went into it, once its parts are written. */
final class MergedKeys {
    private static final int READ_AHEAD_BYTES = 64 << 10;

    private MergedKeys() {}

    static void write(
            List<MaskedRun> newestFirst, RunOutput output, Resources resources, Use use, boolean isBackground) {
        int[] columns = newestFirst.stream()
                .flatMapToInt(input -> input.run().keys().columns())
                .distinct()
                .toArray();
        long share = resources.memory().shareBytes(use);
        for (int column : columns) {
            List<KeyIndex> inputs =
                    newestFirst.stream().map(input -> input.run().keys(column)).toList();
            long pathBytes = Math.min(
                    MergeSizing.inputAllowance(share),
                    newestFirst.stream().mapToLong(MergedKeys::pathBytes).sum());
            long wanted = IndexMerger.wantedBytes(
                    inputs, output.rows(), isBackground ? 1 : resources.cores().count() + 1);
            long bytes = Math.min(pathBytes + wanted, MergeSizing.allowance(share));
            try (Reservation memory = reserve(resources.memory(), use, bytes, pathBytes)) {
                Runnable pause = isBackground ? resources.cores()::yieldToUrgent : () -> {};
                Renumbering rows = visitor -> renumber(new KeyMerge(newestFirst, pathBytes), visitor, pause);
                new IndexMerger(resources, column, output.rows(), memory.bytes() - pathBytes, isBackground, rows)
                        .merge(inputs, output.keys());
            }
        }
    }

    /** Makes do with less while other work holds memory, since giving up here would throw the parts away. */
    private static Reservation reserve(MemoryBudget budget, Use use, long bytes, long pathBytes) {
        long flexibleBytes = bytes - pathBytes;
        Reservation memory = budget.reserve(use, "merging keys", pathBytes + flexibleBytes / 4);
        if (!memory.tryResize(bytes)) {
            memory.tryResize(pathBytes + flexibleBytes / 2);
        }
        return memory;
    }

    private static long pathBytes(MaskedRun input) {
        return MergeSizing.leastBytes(input) + (input.run().ref().isInline() ? 0 : READ_AHEAD_BYTES);
    }

    /** Merges the paths again. That costs a row as much as two of its keys, and nothing has to remember where it went. */
    private static void renumber(KeyMerge paths, Renumbering.Visitor visitor, Runnable pause) {
        int newRow = 0;
        while (paths.advance()) {
            if (!paths.sameAsPrevious()) {
                visitor.accept(paths.source(), paths.cursor().row(), newRow++);
                if (newRow % RunFormat.PART_ROWS == 0) {
                    pause.run();
                }
            }
        }
    }
}
