package dev.ledgerline.delta.importer;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.delta.log.LogFile;
import dev.ledgerline.delta.log.Workers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Finds the actions of a log that a newer one supersedes, by sorting their keys. It remembers a bit for each. */
final class Replay {
    private final List<LogFile> files;
    private final Resources resources;
    private final RoaringBitmap[] superseded;

    /** For each file, a checksum of its keys in order. The bits go by position, and Delta may write a checkpoint again. */
    private final long[] orders;

    // The path on which the merge stands.
    private long newestRank = -1;
    private long newestAddress;
    private @Nullable String pathInTable;

    Replay(List<LogFile> files, Resources resources) {
        this.files = files;
        this.resources = resources;
        superseded = files.stream().map(file -> new RoaringBitmap()).toArray(RoaringBitmap[]::new);
        orders = new long[files.size()];
    }

    /**
     * @param held the table's live files if the log is replayed from its start, or else none
     * @param gone told of each of those that the log does not leave live
     */
    void reconcile(List<MaskedRun> held, Consumer<String> gone) {
        try (Spill spill = resources.disk().newSpill()) {
            Runs runs = new Runs(spill, resources);
            List<MaskedRun> inputs = new ArrayList<>(held);
            Workers workers = new Workers(resources);
            workers.run(files.size(), draw -> {
                List<MaskedRun> sorted = sortKeys(draw, new KeySorter(runs, workers.bytesEach(), this::supersede));
                synchronized (inputs) {
                    inputs.addAll(sorted);
                }
            });
            merge(inputs, held.size(), gone);
        }
    }

    /** Hands over the actions of one file that count. */
    void forEachNewest(int file, Consumer<FileAction> actions) {
        long order = read(file, LogFile.Detail.FILES, (action, number) -> {
            if (!superseded[file].contains(number)) {
                actions.accept(action);
            }
        });
        if (order != orders[file]) {
            throw LedgerlineException.badRequest("%s/%s was rewritten while it was being read. Run the import again."
                    .formatted(
                            files.get(file).table().location(), files.get(file).name()));
        }
    }

    private List<MaskedRun> sortKeys(IntSupplier draw, KeySorter keys) {
        for (int next = draw.getAsInt(); next >= 0; next = draw.getAsInt()) {
            long firstAddress = (long) next << Integer.SIZE;
            LogFile file = files.get(next);
            orders[next] = read(
                    next,
                    LogFile.Detail.KEYS,
                    (action, number) -> keys.add(action.key(), firstAddress + number, rank(file, action, number)));
        }
        return keys.finish();
    }

    /**
     * Higher for a newer action, and odd for an add, which so beats a remove in its own commit. A compaction should
     * name each file once, but some list their commits' actions unreconciled, newest first.
     */
    private static long rank(LogFile file, FileAction action, int number) {
        long place = file.isCompactedLog() ? Integer.MAX_VALUE - number : 0;
        return (long) file.age() << Integer.SIZE | place << 1 | (action.isAdd() ? 1 : 0);
    }

    private void merge(List<MaskedRun> inputs, int heldRuns, Consumer<String> gone) {
        long bytes = Math.max(
                (long) inputs.size() * KeyMerge.INPUT_BYTES, resources.memory().shareBytes(Use.MAINTENANCE) / 4);
        try (Reservation memory = resources.memory().reserve(Use.MAINTENANCE, "replaying a Delta log", bytes)) {
            KeyMerge keys = new KeyMerge(inputs, memory.bytes());
            while (keys.advance()) {
                if (!keys.sameAsPrevious()) {
                    endPath(gone);
                }
                if (keys.source() < heldRuns) {
                    pathInTable = keys.cursor().path();
                } else {
                    compete(keys.cursor());
                }
            }
            endPath(gone);
        }
    }

    private void compete(EntryCursor key) {
        if (KeySorter.rank(key) < newestRank) {
            supersede(KeySorter.address(key));
            return;
        }
        if (newestRank >= 0) {
            supersede(newestAddress);
        }
        newestRank = KeySorter.rank(key);
        newestAddress = KeySorter.address(key);
    }

    private void endPath(Consumer<String> gone) {
        boolean isLive = newestRank % 2 == 1;
        if (pathInTable != null && !isLive) {
            gone.accept(pathInTable);
            if (newestRank >= 0) {
                supersede(newestAddress);
            }
        }
        pathInTable = null;
        newestRank = -1;
    }

    private synchronized void supersede(long address) {
        superseded[(int) (address >>> Integer.SIZE)].add((int) address);
    }

    /** Returns the checksum of its keys. */
    private long read(int index, LogFile.Detail detail, ObjIntConsumer<FileAction> actions) {
        LogFile file = files.get(index);
        String root = file.table().location();
        int[] count = {0};
        CRC32C order = new CRC32C();
        file.read(detail, (kind, fields) -> {
            FileAction action = FileAction.of(kind, fields, root);
            order.update(action.key());
            order.update(action.isAdd() ? 1 : 0);
            actions.accept(action, count[0]++);
        });
        return order.getValue();
    }
}
