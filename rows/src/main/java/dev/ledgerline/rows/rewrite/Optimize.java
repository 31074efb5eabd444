package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.data.FileWriter;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.NewFiles;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Packs small files into large ones. Each batch is a commit of its own that changes no row, so an interrupted run keeps
 * what it has done, and a batch that loses to another writer is left for the next run.
 */
public final class Optimize {
    public static final long DEFAULT_TARGET_BYTES = 128L << 20;

    private final TableClient table;
    private final TableInfo read;
    private final long targetBytes;
    private final CommitOptions commit;
    private final TableFolder folder;
    private final PlannedFiles planned;
    private long version;
    private long packedFiles;
    private long newFiles;
    private long contestedFiles;

    private Optimize(TableClient named, long targetBytes, @Nullable String author) {
        this.targetBytes = targetBytes;
        read = named.describe();
        table = named.withId(read.id());
        version = read.version();
        // It depends on no rows but those of the files that it removes.
        commit = CommitOptions.NONE
                .withReadVersion(version)
                .withWhere("FALSE")
                .withOperation("optimize")
                .withAuthor(author);
        folder = new TableFolder(read.location());
        planned = new PlannedFiles(table);
    }

    /**
     * Packs the files that are small at the newest version.
     *
     * @param where a scan condition that chooses the files; null is all
     */
    public static OptimizeReport run(
            TableClient table, @Nullable String where, long targetBytes, @Nullable String author) {
        if (targetBytes < 1) {
            throw LedgerlineException.badRequest("The target size must be at least one byte.");
        }
        Optimize run = new Optimize(table, targetBytes, author);
        try (Engine engine = Engine.open();
                Plan plan = run.table.plan(PlanRequest.where(where).at(At.version(run.read.version())))) {
            SmallFiles.forEachBatch(engine, plan, targetBytes, run::pack);
        }
        return new OptimizeReport(run.version, run.packedFiles, run.newFiles, run.contestedFiles);
    }

    private void pack(List<DataFile> batch) {
        List<DataFile> free = planned.without(batch);
        contestedFiles += batch.size() - free.size();
        List<DataFile> files = withCompany(free);
        if (files.isEmpty()) {
            return;
        }
        NewFiles packed = rewrite(files);
        // A merge that opened during the rewrite would have to start again.
        if (planned.without(files).size() < files.size()) {
            packed.discard();
            contestedFiles += files.size();
        } else if (tryCommit(files, packed)) {
            packedFiles += files.size();
            newFiles += packed.entries().size();
            packed.keep();
        } else {
            contestedFiles += files.size();
        }
    }

    /** A file that is alone in its partition would only be copied. */
    private static List<DataFile> withCompany(List<DataFile> files) {
        Map<Object, Long> counts =
                files.stream().collect(Collectors.groupingBy(DataFile::partitionValues, Collectors.counting()));
        return files.stream()
                .filter(file -> counts.getOrDefault(file.partitionValues(), 0L) > 1)
                .toList();
    }

    private NewFiles rewrite(List<DataFile> files) {
        try (Engine engine = Engine.open()) {
            List<LocalFile> written = new FileWriter(engine, read.definition(), 2 * targetBytes)
                    .rewrite(folder.fetch(files, engine.scratch()), 0, rows -> rows);
            return new NewFiles(folder, read.id(), written);
        }
    }

    private boolean tryCommit(List<DataFile> files, NewFiles packed) {
        try {
            version = table.commit(
                    packed.guard(Actions.buffered(actions -> {
                        packed.entries().forEach(file -> actions.add(file.withDataChange(false)));
                        files.forEach(file -> actions.remove(file.path(), false));
                    })),
                    commit);
            return true;
        } catch (LedgerlineException e) {
            packed.discardIfRefused(e);
            if (e.code() == ErrorCode.CONFLICT) {
                return false;
            }
            throw e;
        }
    }
}
