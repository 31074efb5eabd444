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
import dev.ledgerline.command.Counts;
import dev.ledgerline.rows.data.FileWriter;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.NewFiles;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Packs small files into large ones. Each batch is a commit of its own that changes no row, so an interrupted run keeps
 * what it has done, and a batch that loses to another writer goes on without the files that were taken.
 */
public final class Optimize {
    public static final long DEFAULT_TARGET_BYTES = 128L << 20;

    private static final int PARTS = 4;

    private final TableClient table;
    private final TableInfo read;
    private final long targetBytes;
    private final CommitOptions commit;
    private final TableFolder folder;
    private final PlannedFiles planned;
    private final TakenFiles taken;

    /** The files that this run has written for the present batch. */
    private final Set<String> pieces = new HashSet<>();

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
                .withWhere("FALSE")
                .withOperation("optimize")
                .withAuthor(author)
                .withStoredAfter(table.position());
        folder = new TableFolder(read.location());
        planned = new PlannedFiles(table);
        taken = new TakenFiles(table, version);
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
            SmallFiles.forEachBatch(engine, run.table, plan, run.read.version(), targetBytes, run::packBatch);
        } catch (LedgerlineException e) {
            throw run.withProgress(e);
        }
        return new OptimizeReport(run.version, run.packedFiles, run.newFiles, run.contestedFiles);
    }

    private void packBatch(List<DataFile> batch) {
        pieces.clear();
        pack(free(batch));
    }

    /**
     * Packs files that were free a moment ago. Each lost race leaves at least one of them out, so it ends.
     *
     * @return the files that hold their rows afterwards, in the same order, but for those that other work has taken
     */
    private List<DataFile> pack(List<DataFile> candidates) {
        List<DataFile> files = withCompany(candidates);
        if (files.isEmpty()) {
            return candidates;
        }
        Attempt attempt;
        try (Engine engine = Engine.open()) {
            attempt = replace(candidates, files, rewrite(engine, files));
        }
        return attempt.isCommitted ? attempt.files : packInParts(attempt.files);
    }

    /** @param files those that hold the rows now, but for those that other work has taken */
    private record Attempt(boolean isCommitted, List<DataFile> files) {}

    private Attempt replace(List<DataFile> candidates, List<DataFile> files, NewFiles packed) {
        // A merge that opened during the rewrite would have to start again.
        List<DataFile> rest = free(candidates);
        if (!new HashSet<>(rest).containsAll(files)) {
            packed.discard();
            return new Attempt(false, rest);
        }
        try {
            commit(files, packed);
        } catch (LedgerlineException e) {
            packed.discardIfRefused(e);
            List<DataFile> left = e.code() == ErrorCode.CONFLICT ? free(rest) : rest;
            if (left.size() == rest.size()) {
                throw e;
            }
            return new Attempt(false, left);
        }
        Set<DataFile> replaced = new HashSet<>(files);
        return new Attempt(
                true,
                Stream.concat(rest.stream().filter(file -> !replaced.contains(file)), packed.entries().stream())
                        .toList());
    }

    /** A plain repeat would be as slow, and lose again. The parts are quicker, and so is joining their few files. */
    private List<DataFile> packInParts(List<DataFile> files) {
        if (files.size() < 2 * PARTS) {
            return pack(files);
        }
        List<DataFile> results = new ArrayList<>();
        for (int part = 0; part < PARTS; part++) {
            results.addAll(pack(free(files.subList(part * files.size() / PARTS, (part + 1) * files.size() / PARTS))));
        }
        return pack(free(results));
    }

    /** Leaves out the files that other work has taken or planned, and counts them. */
    private List<DataFile> free(List<DataFile> files) {
        List<DataFile> free = taken.without(planned.without(files));
        contestedFiles += originalsAmong(files) - originalsAmong(free);
        return free;
    }

    private long originalsAmong(List<DataFile> files) {
        return files.stream().filter(file -> !pieces.contains(file.path())).count();
    }

    /** A file that is alone in its partition would only be copied. */
    private static List<DataFile> withCompany(List<DataFile> files) {
        Map<Object, Long> counts =
                files.stream().collect(Collectors.groupingBy(DataFile::partitionValues, Collectors.counting()));
        return files.stream()
                .filter(file -> counts.getOrDefault(file.partitionValues(), 0L) > 1)
                .toList();
    }

    private NewFiles rewrite(Engine engine, List<DataFile> files) {
        List<LocalFile> written = new FileWriter(engine, read.definition(), 2 * targetBytes)
                .rewrite(folder.fetch(files, engine.scratch()), 0, rows -> rows);
        return new NewFiles(folder, read.id(), written);
    }

    private void commit(List<DataFile> files, NewFiles packed) {
        version = table.commit(
                packed.guard(Actions.streamed(actions -> {
                    packed.entries().forEach(file -> actions.add(file.withDataChange(false)));
                    files.forEach(file -> actions.remove(file.path(), false));
                })),
                commit.withReadVersion(taken.version()));
        taken.passOver(version);
        long originals = originalsAmong(files);
        packedFiles += originals;
        newFiles += packed.entries().size() - (files.size() - originals);
        packed.entries().forEach(file -> pieces.add(file.path()));
        packed.keep();
    }

    /** The failure of one batch says that nothing was written, which is not true of the run. */
    private LedgerlineException withProgress(LedgerlineException failure) {
        return packedFiles == 0
                ? failure
                : new LedgerlineException(
                        failure.code(),
                        "Packed %s, up to version %s. Then a batch failed: %s"
                                .formatted(Counts.count(packedFiles, "file"), version, failure.detail()),
                        failure);
    }
}
