package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.UpkeepSettings;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Counts;
import dev.ledgerline.core.upkeep.pack.PackingPolicy;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Packs all of a table's small files, and those with many deleted rows. Each batch is a commit of its own, so an interrupted run keeps what it has done. */
public final class Optimize {
    public static final long DEFAULT_TARGET_BYTES = UpkeepSettings.DEFAULT_TARGET_BYTES;

    /** No batch is as large, and its multiples do not overflow. */
    private static final long MOST_TARGET_BYTES = 1L << 50;

    private static final int MOST_FRUITLESS_PLANS = 3;

    private OptimizeReport done = new OptimizeReport(0, 0, 0, 0);

    /** Null unless it packs only these files, each of which has a deletion vector. */
    private final @Nullable Predicate<DataFile> purged;

    private final Set<String> contested = new HashSet<>();

    private Optimize(@Nullable Predicate<DataFile> purged) {
        this.purged = purged;
    }

    /** What a {@link #purge} did, and the paths of the files that other work kept from it. */
    record Purged(long files, Set<String> contested) {}

    /** Rewrites those of the chosen files that have a deletion vector, however short that is. */
    static Purged purge(TableClient table, Predicate<String> isChosen, @Nullable String author) {
        Optimize run = new Optimize(file -> file.deletedRows() > 0 && isChosen.test(file.path()));
        return new Purged(run.packNewest(table, null, null, author).packedFiles(), run.contested);
    }

    /**
     * Packs the files that are small at the newest version.
     *
     * @param where a scan condition that chooses the files; null is all
     * @param targetBytes null is the table's own target
     */
    public static OptimizeReport run(
            TableClient named, @Nullable String where, @Nullable Long targetBytes, @Nullable String author) {
        if (targetBytes != null && targetBytes < 1) {
            throw LedgerlineException.badRequest("The target size must be at least one byte.");
        }
        return new Optimize(null).packNewest(named, where, targetBytes, author);
    }

    private OptimizeReport packNewest(
            TableClient named, @Nullable String where, @Nullable Long targetBytes, @Nullable String author) {
        TableInfo read = named.describe();
        TableClient table = named.withId(read.id()).withDeletionVectors().withCharPadding();
        for (int fruitless = 0; ; read = table.describe()) {
            long packed = done.packedFiles();
            try {
                pack(table, read, where, targetBytes, author, fruitless > 0);
                return done;
            } catch (LedgerlineException e) {
                // What others have done since that version is no longer known, so the plan is made anew.
                if (e.code() != ErrorCode.VERSION_EXPIRED
                        || (done.packedFiles() == packed && ++fruitless == MOST_FRUITLESS_PLANS)) {
                    throw withProgress(e, done);
                }
            }
        }
    }

    /** @param outlastsRetention whether a batch has done so, which makes it worth a request for each file to watch them */
    private void pack(
            TableClient table,
            TableInfo read,
            @Nullable String where,
            @Nullable Long targetBytes,
            @Nullable String author,
            boolean outlastsRetention) {
        UpkeepSettings upkeep = read.definition().upkeep();
        long fileBytes = Math.min(MOST_TARGET_BYTES, targetBytes == null ? upkeep.targetFileBytes() : targetBytes);
        long binBytes = upkeep.clusterBy().isEmpty()
                ? fileBytes
                : PackingPolicy.FILES_PER_SORT * Math.max(fileBytes, DEFAULT_TARGET_BYTES);
        TableFolder folder = new TableFolder(read.location());
        Packing packing = new Packing(
                table,
                read,
                read.version(),
                folder,
                new Packing.Settings(fileBytes, author, Engine::open, Set.of(), false),
                outlastsRetention ? new BatchWatch(table, folder, where) : null);
        PlanRequest request = PlanRequest.where(where).at(At.version(read.version()));
        try (Engine engine = Engine.open();
                Plan plan = table.plan(
                        purged == null && read.definition().writesDeletionVectors()
                                ? request.withStatsColumns(List.of())
                                : request)) {
            SmallFiles.forEachBatch(engine, table, chosenIn(plan), read.version(), fileBytes, binBytes, batch -> {
                Packing.Left left = packing.packBatch(batch);
                if (purged != null) {
                    contested.addAll(left.contested());
                }
            });
        } finally {
            OptimizeReport more = packing.report();
            done = new OptimizeReport(
                    more.version(),
                    done.packedFiles() + more.packedFiles(),
                    done.newFiles() + more.newFiles(),
                    more.contestedFiles());
        }
    }

    private Iterable<DataFile> chosenIn(Plan plan) {
        return purged == null
                ? plan
                : () -> StreamSupport.stream(plan.spliterator(), false)
                        .filter(purged)
                        .iterator();
    }

    /** The failure of one batch says that nothing was written, which is not true of the run. */
    private static LedgerlineException withProgress(LedgerlineException failure, OptimizeReport done) {
        return done.packedFiles() == 0
                ? failure
                : new LedgerlineException(
                        failure.code(),
                        "Packed %s, up to version %s. Then a batch failed: %s"
                                .formatted(Counts.count(done.packedFiles(), "file"), done.version(), failure.detail()),
                        failure);
    }
}
