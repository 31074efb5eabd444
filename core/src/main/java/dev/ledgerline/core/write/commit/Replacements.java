package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.action.ActionDigest;
import dev.ledgerline.core.action.RowSteps;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Resolution;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.StoredChecksums;
import dev.ledgerline.core.run.StoredVectors;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Compares a commit's adds with the live entries that they replace, and finds what each does to its file. Keeps it from
 * bringing back rows that deletion vectors have deleted, and joins its vectors with those that others have committed for
 * the same files since it read them. Not thread-safe.
 */
final class Replacements {
    private static final int BATCH_BYTES = 256 << 10;

    /** So few are compared in milliseconds, even with the longest vectors. */
    private static final int FEW_ADDS = 16;

    private final Storage storage;
    private final CommitRequest request;
    private final Resolution resolution;
    private @Nullable List<RunRef> runsWithVectors;
    private @Nullable Boolean addsHaveChecksums;
    private @Nullable Basis basis;
    private Verdict verdict;

    /** @param change has the request's paths and digest, so all that was found out about that holds for it too */
    record Verdict(
            Change change,
            Entry.@Nullable Vectors vectors,
            long marked,
            long restated,
            boolean keepsVectors,
            @Nullable String conflict) {}

    /** All that a verdict depends on. */
    private record Basis(List<Rows> replaced, List<Rows> removed, long markedSinceRead) {}

    private record Version(Run run, int row, int flags, long size, String partitionValues) {
        static Version at(Run run, EntryCursor entry) {
            return new Version(
                    run,
                    entry.row(),
                    entry.flags(),
                    entry.size(),
                    entry.partitionDictionary().text(entry.partitionId()));
        }

        boolean isSameFile(Version other) {
            return size == other.size
                    && partitionValues.equals(other.partitionValues)
                    && (flags & RowBatch.EXTERNAL) == (other.flags & RowBatch.EXTERNAL);
        }
    }

    Replacements(Storage storage, CommitRequest request, Resolution resolution) {
        this.storage = storage;
        this.request = request;
        this.resolution = resolution;
        this.verdict = unchanged(null);
    }

    /** Like {@link #judge}, but throws if the commit cannot follow {@code draft}. */
    Verdict require(TableState draft, @Nullable ReadCheck read) {
        Verdict found = judge(draft, read);
        if (!runsWithVectors().isEmpty()
                && !found.keepsVectors
                && !draft.definition().writesDeletionVectors()) {
            String reason =
                    "An add has a \"deletionVector\", and the table's deletion vectors are off. Nothing was written."
                            + " Rewrite the file without the deleted rows, or run 'alter --deletion-vectors'.";
            throw draft.definition().mayHaveDeletionVectors()
                    ? LedgerlineException.conflict(reason, draft.version())
                    : LedgerlineException.badRequest(reason);
        }
        if (found.conflict != null) {
            throw Objection.conflict(found.conflict, draft);
        }
        return found;
    }

    /** Whether {@link #judge} has little to do, once the paths have been looked up. */
    boolean isPreparedFor(TableState draft) {
        return basis == null
                || request.change().addCount() <= FEW_ADDS
                || basis.replaced.equals(resolution.adds().liveRowsIn(draft.files()));
    }

    /** Quick if the files that the commit ends are where they were at the last call. */
    Verdict judge(TableState state, @Nullable ReadCheck read) {
        List<MaskedRun> asRead = read == null ? List.of() : read.markedAmong(resolution.adds());
        Basis now = new Basis(
                resolution.adds().liveRowsIn(state.files()),
                request.options().sender().knowsVectors() || !state.definition().mayHaveDeletionVectors()
                        ? List.of()
                        : resolution.removes().liveRowsIn(state.files()),
                asRead.stream().mapToLong(MaskedRun::liveRows).sum());
        if (!now.equals(basis)) {
            addsHaveChecksums();
            String unknown = firstWithVector(now.removed, state.files());
            verdict = unknown == null
                    ? compare(asRead, state.files().openOnly(now.replaced, storage), state.slot())
                    : unchanged("The file " + unknown
                            + " has a deletion vector, and this writer does not say that it knows them."
                            + " Upgrade it, or send '" + DeletionVector.HEADER + ": " + DeletionVector.FEATURE
                            + "' (--deletion-vectors).");
            basis = now;
        }
        return verdict;
    }

    /** Quick after the first call, which {@link #judge} makes. */
    boolean addsHaveChecksums() {
        if (addsHaveChecksums == null) {
            addsHaveChecksums = request.change().adds().stream()
                    .anyMatch(run -> StoredChecksums.mayBeIn(storage.runs().open(run)));
        }
        return addsHaveChecksums;
    }

    private List<RunRef> runsWithVectors() {
        if (runsWithVectors == null) {
            runsWithVectors = request.change().adds().stream()
                    .filter(run -> StoredVectors.mayBeIn(storage.runs().open(run)))
                    .toList();
        }
        return runsWithVectors;
    }

    private @Nullable String firstWithVector(List<Rows> files, Snapshot among) {
        return files.stream()
                .flatMap(some -> Stream.ofNullable(StoredVectors.firstPath(
                        storage.runs()
                                .open(Objects.requireNonNull(among.find(some.run()))
                                        .ref()),
                        some.rows())))
                .findFirst()
                .orElse(null);
    }

    private Verdict unchanged(@Nullable String conflict) {
        return new Verdict(request.change(), null, 0, 0, false, conflict);
    }

    private Verdict compare(List<MaskedRun> asRead, List<MaskedRun> live, long slot) {
        if (runsWithVectors().isEmpty() && live.isEmpty()) {
            return unchanged(null);
        }
        try (Spill spill = storage.resources().disk().newSpill()) {
            Runs scratch = new Runs(spill, storage.resources());
            Comparison comparison;
            RunRef joined;
            try (RunWriter writer = scratch.writer(slot, ChangeBuilder.INLINE_LIMIT_BYTES, MemoryBudget.Use.COMMIT)) {
                comparison = new Comparison(writer);
                String conflict = comparison.run(asRead, live);
                if (conflict != null) {
                    return unchanged(conflict);
                }
                joined = writer.finish();
            }
            return new Verdict(
                    joined == null ? request.change() : amended(MaskedRun.whole(scratch.open(joined)), slot),
                    runsWithVectors().isEmpty()
                            ? null
                            : new Entry.Vectors(comparison.withVectors, comparison.onlyDeletes()),
                    comparison.marked,
                    comparison.restated,
                    comparison.keptVectors == comparison.withVectors,
                    null);
        }
    }

    /** The change, with the joined entries in place of its own for those paths. */
    private Change amended(MaskedRun joined, long slot) {

        Change change = request.change();
        List<RunRef> adds = new ArrayList<>(change.adds());
        adds.removeAll(runsWithVectors());
        adds.add(RunMerger.amend(
                storage.openWhole(runsWithVectors()), joined, storage.runs(), slot, ChangeBuilder.INLINE_LIMIT_BYTES));
        return new Change(adds, change.removes(), change.dataChange(), change.digest());
    }

    /** One pass over the adds, each beside the entry that its writer read and the one that is live. */
    private final class Comparison {
        private final StoredVectors vectors = new StoredVectors();
        private final BlockReader reader = new BlockReader();
        private final RowBatch batch = new RowBatch();
        private final RunWriter joined;
        private final Map<RunRef, RoaringBitmap> marking = new LinkedHashMap<>();
        private final Map<RunRef, RoaringBitmap> beforeMarking = new LinkedHashMap<>();
        private long withVectors;
        private long keptVectors;
        private long marked;
        private long restated;

        Comparison(RunWriter joined) {
            this.joined = joined;
        }

        /** Returns why the commit conflicts, or null. */
        @Nullable
        String run(List<MaskedRun> asRead, List<MaskedRun> replaced) {
            List<MaskedRun> inputs = Stream.of(
                            asRead, replaced, storage.openWhole(request.change().adds()))
                    .flatMap(List::stream)
                    .toList();
            Version read = null;
            Version live = null;
            for (KeyMerge entries = new KeyMerge(inputs, 0); entries.advance(); ) {
                EntryCursor entry = entries.cursor();
                Version file = Version.at(inputs.get(entries.source()).run(), entry);
                if (!entries.sameAsPrevious()) {
                    read = null;
                    live = null;
                }
                if (entries.source() < asRead.size()) {
                    read = file;
                } else if (entries.source() < asRead.size() + replaced.size()) {
                    live = file;
                } else {
                    String fault = faultOf(file, read, live);
                    if (fault != null) {
                        return "The add of " + entry.path() + " " + fault + ". Plan again.";
                    }
                }
            }
            joined.append(batch);
            return null;
        }

        /** Statistics that the adds leave out say nothing new. */
        boolean onlyDeletes() {
            if (marked < withVectors) {
                return false;
            }
            Set<StreamId> stated = marking.keySet().stream()
                    .flatMap(run -> storage.runs().open(run).streams().stream())
                    .filter(stream -> stream.role().isOfLeaf())
                    .map(StreamId::ofAnyKind)
                    .collect(Collectors.toSet());
            return digestOf(marking, stated) == digestOf(beforeMarking, stated);
        }

        private long digestOf(Map<RunRef, RoaringBitmap> files, Set<StreamId> statistics) {
            AtomicLong digest = new AtomicLong();
            files.forEach((ref, rows) -> {
                MaskedRun run = storage.openOnly(ref, rows);
                rows.stream()
                        .map(run.run()::partOf)
                        .distinct()
                        .forEach(part -> RowSteps.forEach(
                                run,
                                part,
                                batch -> digest.addAndGet(ActionDigest.ofStatistics(
                                        batch, stream -> statistics.contains(stream.ofAnyKind())))));
            });
            return digest.get();
        }

        private void count(Version add, Version live, boolean deletesMore) {
            if (!add.isSameFile(live)) {
                return;
            }
            if (deletesMore) {
                marked++;
                marking.computeIfAbsent(add.run.ref(), run -> new RoaringBitmap())
                        .add(add.row);
                beforeMarking
                        .computeIfAbsent(live.run.ref(), run -> new RoaringBitmap())
                        .add(live.row);
            } else {
                restated++;
                keptVectors += RowBatch.hasVector(add.flags) ? 1 : 0;
            }
        }

        private @Nullable String faultOf(Version add, @Nullable Version read, @Nullable Version live) {
            if (RowBatch.hasVector(add.flags)) {
                withVectors++;
            }
            if (live == null) {
                return null;
            } else if (!RowBatch.hasVector(live.flags)) {
                count(add, live, RowBatch.hasVector(add.flags));
                return null;
            }
            RoaringBitmap own = deletedIn(add);
            RoaringBitmap known = deletedIn(read == null ? live : read);
            if (live.size != add.size || own.isEmpty() || !own.contains(known)) {
                return "would bring back rows that its deletion vector has deleted";
            }
            own.andNot(known);
            count(add, live, !own.isEmpty());
            if (read == null) {
                return null;
            }
            RoaringBitmap all = deletedIn(live);
            if (RoaringBitmap.intersects(own, all)) {
                return "deletes a row that a later commit has deleted or changed";
            }
            all.or(own);
            DeletionVector union = DeletedRows.toVector(all);
            if (union == null) {
                return "has a deletion vector that is too long together with a later commit's";
            }
            reader.readRows(add.run, new int[] {add.row}, 0, 1, batch);
            StoredVectors.set(batch, batch.rows() - 1, union);
            if (batch.textBytes()
                            + (long) Long.BYTES * batch.rows() * batch.streams().size()
                    > BATCH_BYTES) {
                joined.append(batch);
                batch.clear();
            }
            return null;
        }

        private RoaringBitmap deletedIn(Version file) {
            return DeletedRows.of(vectors.read(file.run, file.row, file.flags));
        }
    }
}
