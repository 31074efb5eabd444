package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Position;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.TurnInfo;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.client.Turn;
import dev.ledgerline.command.TemporaryFolders;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.NewFiles;
import dev.ledgerline.rows.data.StagedRows;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Packs batches of small files, each in a commit that changes no row. That commit yields to every open merge and hold,
 * so no other writer loses to it. A batch that loses goes on without the files that were taken: in a turn of its own if
 * the table packs in turns, and otherwise in quicker parts. With deletion vectors, the rows that others have taken meanwhile
 * are marked in the new files, which are then not written again. Not thread-safe.
 */
final class Packing {
    private static final int PARTS = 4;
    private static final int MOST_COMMITS = 8;
    private static final Duration POLL = Duration.ofMillis(100);

    private final TableClient table;
    private final TableInfo read;
    private final Settings settings;
    private final TableFolder folder;
    private final PlannedFiles planned;
    private final TakenFiles taken;
    private final @Nullable Position start;

    /** The files that have been written for the present batch. */
    private final Set<String> pieces = new HashSet<>();

    private final Set<String> longMerges;
    private final Set<String> contested = new HashSet<>();
    private final List<String> irreducible = new ArrayList<>();
    private long version;
    private long packedFiles;
    private long newFiles;
    private long contestedFiles;

    /**
     * @param fileBytes how many bytes of small files go into one
     * @param longMerges the open merges that are not worth waiting for
     * @param mustReduce whether a batch is left alone if it would make no fewer files
     */
    record Settings(
            long fileBytes,
            @Nullable String author,
            Supplier<Engine> engines,
            Set<String> longMerges,
            boolean mustReduce) {}

    /** The paths of a batch that other writers were using, and those that would have made no fewer files. */
    record Left(List<String> contested, List<String> irreducible) {}

    /** @param readVersion one at which the files of all batches are live */
    Packing(
            TableClient table,
            TableInfo read,
            long readVersion,
            TableFolder folder,
            Settings settings,
            @Nullable BatchWatch watch) {
        this.table = table;
        this.read = read;
        this.settings = settings;
        this.folder = folder;
        this.start = table.position();
        this.longMerges = new HashSet<>(settings.longMerges);
        this.version = readVersion;
        this.planned = new PlannedFiles(table);
        this.taken = new TakenFiles(table, readVersion, watch);
    }

    OptimizeReport report() {
        return new OptimizeReport(version, packedFiles, newFiles, contestedFiles);
    }

    Left packBatch(List<DataFile> batch) {
        taken.beginBatch();
        pieces.clear();
        contested.clear();
        irreducible.clear();
        if (read.definition().packsInTurns()) {
            packInTurn(batch);
        } else {
            pack(free(batch));
        }
        contestedFiles += contested.size();
        return new Left(List.copyOf(contested), List.copyOf(irreducible));
    }

    /** Reads and sorts while merges go on, and holds new ones back only if they are in the way of the commit. */
    private void packInTurn(List<DataFile> batch) {
        planned.refresh();
        List<DataFile> files = withCompany(noting(batch, taken.without(planned.without(batch, longMerges::contains))));
        if (files.isEmpty()) {
            return;
        }
        try (Engine engine = settings.engines.get();
                Draft draft = new Draft(engine, files)) {
            List<DataFile> live = taken.without(files);
            if (!isAwaited(live) && draft.tryCommit(free(files))) {
                return;
            }
            if (read.definition().writesDeletionVectors() && draft.stored == null) {
                // Whatever the merges delete can be marked afterwards, so they need not wait for this.
                draft.store(withCompany(live));
            }
            try (Turn turn = table.packingTurn()) {
                // A writer that was let in just before the turn may show only after the first look.
                for (int attempt = 0; attempt < MOST_COMMITS && await(turn, files); attempt++) {
                    if (draft.tryCommit(free(files))) {
                        return;
                    }
                }
                noting(files, List.of());
            }
        }
    }

    /** Whether a merge that should soon end has planned some of the files. */
    private boolean isAwaited(List<DataFile> files) {
        planned.refresh();
        return planned.without(files, merge -> !longMerges.contains(merge)).size() < files.size();
    }

    /** Waits for the turn, and then for the writers that came before it. Returns false if a hold is still in force. */
    private boolean await(Turn turn, List<DataFile> files) {
        poll(TurnInfo.LONGEST_WAIT, () -> turn.ask().granted());
        if (poll(TurnInfo.PATIENCE, () -> turn.ask().holds() == 0 && !isAwaited(files))) {
            return true;
        }
        longMerges.addAll(planned.merges());
        return turn.ask().holds() == 0;
    }

    private static boolean poll(Duration longest, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + longest.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            Platform.system().sleep(POLL);
        }
        return true;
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
        try (Engine engine = settings.engines.get();
                Draft draft = new Draft(engine, files)) {
            if (draft.tryCommit(files)) {
                Set<DataFile> replaced = new HashSet<>(files);
                return Stream.concat(
                                candidates.stream().filter(file -> !replaced.contains(file)), draft.committed.stream())
                        .toList();
            }
        }
        return packInParts(free(candidates));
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

    /** Leaves out the files that other work has taken or planned. */
    private List<DataFile> free(List<DataFile> files) {
        return noting(files, unused(files));
    }

    private List<DataFile> unused(List<DataFile> files) {
        return taken.without(planned.without(files));
    }

    /** Counts those of {@code files} as contested that are not among {@code free}, and returns the latter. */
    private List<DataFile> noting(List<DataFile> files, List<DataFile> free) {
        files.stream()
                .map(DataFile::path)
                .filter(path -> !pieces.contains(path))
                .forEach(contested::add);
        free.forEach(file -> contested.remove(file.path()));
        return free;
    }

    /** A file that is alone in its partition would only be copied, unless that is to drop its deleted rows. */
    private List<DataFile> withCompany(List<DataFile> files) {
        Map<Object, Long> counts =
                files.stream().collect(Collectors.groupingBy(DataFile::partitionValues, Collectors.counting()));
        return files.stream()
                .filter(file -> counts.getOrDefault(file.partitionValues(), 0L) > 1
                        || (!settings.mustReduce && file.deletedRows() > 0))
                .toList();
    }

    /** The entries, if any, that stand for some files less the rows that those have lost. */
    private record Translation(
            Map<DataFile, RoaringBitmap> lost, @Nullable List<DataFile> entries) {}

    /** Some files' rows on their way into new files. */
    private final class Draft implements AutoCloseable {

        private final StagedRows rows;

        /** Known not to be committed. */
        private @Nullable NewFiles stored;

        /** The files that those were made of, each with the rows that it had lost by then. */
        private Map<DataFile, RoaringBitmap> leftOut = Map.of();

        private Translation translation = new Translation(Map.of(), null);

        private List<DataFile> committed = List.of();

        Draft(Engine engine, List<DataFile> files) {
            List<LocalFile> local = folder.fetch(files, engine.scratch());
            rows = new StagedRows(engine, read.definition(), local, settings.fileBytes);
            folder.release(local);
        }

        /** Returns false if another writer was in the way. */
        boolean tryCommit(List<DataFile> candidates) {
            List<DataFile> files = withCompany(candidates);
            if (files.isEmpty()) {
                return true;
            }
            if (entriesFor(files) == null && !store(files)) {
                files.forEach(file -> irreducible.add(file.path()));
                return true;
            }
            return stored != null && commitUnlessUsed(files);
        }

        /** Returns false if it would make too many files. Stores none that another writer has made useless meanwhile. */
        boolean store(List<DataFile> files) {
            close();

            leftOut = lostRows(files);
            List<LocalFile> written = rows.write(leftOut.keySet(), taken::deletedFrom);
            boolean reduces = !settings.mustReduce || written.size() < files.size();
            if (reduces
                    && (read.definition().writesDeletionVectors()
                            || unused(files).size() == files.size())) {
                stored = new NewFiles(folder, read.id(), written);
                translation = new Translation(leftOut, stored.entries());
            } else {
                LocalFile.paths(written).forEach(TemporaryFolders::delete);
            }
            return reduces;
        }

        private Map<DataFile, RoaringBitmap> lostRows(List<DataFile> files) {
            return files.stream().collect(Collectors.toMap(file -> file, taken::deletedFrom));
        }

        /** The entries by which the stored files hold just the rows that these had at the last look, or null if there are none. */
        private @Nullable List<DataFile> entriesFor(List<DataFile> files) {
            Map<DataFile, RoaringBitmap> lost = lostRows(files);
            if (stored != null && !translation.lost.equals(lost)) {
                // A restore can bring back rows that were left out.
                boolean holdsAll = lost.entrySet().stream()
                        .allMatch(file -> leftOut.containsKey(file.getKey())
                                && file.getValue().contains(leftOut.get(file.getKey())));
                translation =
                        new Translation(lost, holdsAll ? rows.translate(lost.keySet(), taken::deletedFrom) : null);
            }
            return stored == null ? null : translation.entries;
        }

        /** A commit is refused if any merge has opened since the last look, though few of those plan its files. */
        private boolean commitUnlessUsed(List<DataFile> files) {
            for (int attempt = 1; unused(files).size() == files.size(); attempt++) {
                List<DataFile> entries = entriesFor(files);
                if (entries == null) {
                    return false;
                }
                try {
                    commit(files, entries);
                    return true;
                } catch (LedgerlineException e) {
                    if (e.code() != ErrorCode.CONFLICT) {
                        throw e;
                    } else if (read.definition().packsInTurns() || unused(files).size() < files.size()) {
                        return false;
                    } else if (stored == null || attempt == MOST_COMMITS) {
                        throw e;
                    }
                }
            }
            return false;
        }

        private void commit(List<DataFile> files, List<DataFile> entries) {
            NewFiles packed = Objects.requireNonNull(stored);
            // It depends on no rows but those of the files that it removes.
            CommitOptions options = CommitOptions.NONE
                    .withReadVersion(taken.version())
                    .withWhere("FALSE")
                    .withBesideMerges(planned.merges())
                    .withStoredAfter(start)
                    .withSchemaVersion(read.version())
                    .withOperation("optimize")
                    .withAuthor(settings.author);
            stored = null;
            try {
                version = table.commit(
                        packed.guard(Actions.streamed(actions -> {
                            entries.forEach(file -> actions.add(file.withDataChange(false)));
                            files.forEach(file -> actions.remove(file.path(), false));
                        })),
                        options);
            } catch (LedgerlineException e) {
                if (NewFiles.isRefusal(e)) {
                    stored = packed;
                } else {
                    packed.leaveToVacuum(e);
                }
                throw e;
            }
            taken.passOver(version);
            long originals =
                    files.stream().filter(file -> !pieces.contains(file.path())).count();
            packedFiles += originals;
            newFiles += entries.size() - (files.size() - originals);
            committed = entries;
            committed.forEach(file -> pieces.add(file.path()));
            packed.keep();
        }

        @Override
        public void close() {
            NewFiles unwanted = stored;
            stored = null;
            if (unwanted != null) {
                unwanted.discard();
            }
        }
    }
}
