package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.VacuumReport;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.cluster.Recovery;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.replay.CompactionPolicy;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.Ballast;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Store.Dated;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.upkeep.vacuum.ClaimedFiles.Finding;
import dev.ledgerline.core.write.commit.ClaimCopies;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the data files whose latest removal has expired, and {@link Orphans}. Their paths are claimed in the log
 * first, and stay so until no delete can be on its way. So neither a vacuum that is paused nor a request that is
 * held up can delete a file that was added again. {@link Tombstones} then keep a deleted file from being committed. Thread-safe.
 */
public final class Vacuum {
    private static final Logger LOG = LoggerFactory.getLogger(Vacuum.class);
    private static final String METADATA_FOLDER = Placement.METADATA + "/";
    private static final long RECORDS_PER_ROUND = 1 << 24;
    private static final int DELETES_AT_ONCE = 1000;
    private static final int MAX_CONFLICTS = 8;

    private final TableLog table;
    private final Storage storage;
    private final Store dataFiles;
    private final Ballast ballast;
    private final Router router;
    private final Recovery recovery;

    public Vacuum(TableLog table, Store dataFiles, Ballast ballast, Router router, Recovery recovery) {
        this.table = table;
        this.storage = table.storage();
        this.dataFiles = dataFiles;
        this.ballast = ballast;
        this.router = router;
        this.recovery = recovery;
    }

    /** Tells {@code deleted} of each path once its file is gone, or in a dry run, of each that would go. */
    public VacuumReport run(boolean dryRun, Consumer<String> deleted) {
        return run(dryRun, deleted, TombstoneLimit.USUAL);
    }

    public VacuumReport run(boolean dryRun, Consumer<String> deleted, TombstoneLimit limit) {
        table.current().features().requireWritable();
        if (!dryRun) {
            table.clock().recordMeasuredTime();
        }
        return new Pass(dryRun, deleted, limit).run();
    }

    /** The removed paths that no vacuum has dealt with yet. */
    public List<MaskedRun> removalRecords() {
        return storage.openWhole(DatedRun.refs(table.current().layout().removals()));
    }

    /**
     * A commit may name a file that no store can hold, which must not stop every later vacuum. And where the file
     * system ignores letter case, it may name an object of the log.
     */
    static boolean isDataFile(String path) {
        return Names.isValid(path) && !path.regionMatches(true, 0, METADATA_FOLDER, 0, METADATA_FOLDER.length());
    }

    private static MaskedRun only(RoaringBitmap rows, MaskedRun paths) {
        return new MaskedRun(
                paths.run(),
                RowMask.of(RoaringBitmap.flip(rows, 0L, paths.run().ref().rows())));
    }

    /** The rows whose files were deleted: with every attempt answered, and without. */
    private record Deletes(RoaringBitmap sent, RoaringBitmap unsettled) {}

    private final class Pass {
        private final boolean dryRun;
        private final Consumer<String> deleted;
        private final TombstoneLimit limit;
        private final Set<RunId> done = new HashSet<>();
        private long startMillis = table.clock().earliestMillis();
        private boolean isShortOfRoom;
        private long files;

        /** The store's latest refusal to read or delete a file. It holds up no other file, and ends the pass. */
        private final AtomicReference<@Nullable LedgerlineException> refusal = new AtomicReference<>();

        private final AtomicLong refusedBatches = new AtomicLong();

        Pass(boolean dryRun, Consumer<String> deleted, TombstoneLimit limit) {
            this.dryRun = dryRun;
            this.deleted = deleted;
            this.limit = limit;
        }

        VacuumReport run() {
            for (int conflicts = 0; ; ) {
                try {
                    return recovery.around(this::attempt);
                } catch (LedgerlineException e) {
                    if (!dryRun && !isShortOfRoom && (ballast.releaseAfter(e) || StoreException.tellsOfFullStore(e))) {
                        // The ballast, which an earlier failure may have released, leaves room for the claim of one
                        // run.
                        isShortOfRoom = true;
                    } else if (e.code() != ErrorCode.CONFLICT || ++conflicts > MAX_CONFLICTS) {
                        throw e;
                    } else {
                        // A sequencer whose clock is behind would refuse the same records again.
                        startMillis = Math.min(startMillis, router.send(new Request.TellTime()));
                    }
                }
            }
        }

        private VacuumReport attempt() {
            if (dryRun && files > 0) {
                throw LedgerlineException.busy("The removal records moved during the dry run. Run it again.");
            }
            done.clear();
            TableState state = table.current();
            for (Claim left : state.layout().claims()) {
                if (left.isUnfinished()
                        && (dryRun
                                || router.send(new Request.ShareClaim(left.ref().id())) != Request.NOTHING)) {
                    // Whoever made the claim, only what the table does not know goes.
                    try (DeadFiles deadFiles = new DeadFiles(storage)) {
                        finish(
                                left.ref(),
                                deadFiles.unknownAmong(List.of(left.ref()), state),
                                new ClaimedFiles(table, dataFiles, state, List.of()));
                    }
                }
            }
            // A dry run changes nothing, so it keeps to one state and cannot meet a record twice.
            while (round(state)) {
                state = dryRun ? state : table.current();
            }
            long refusedBefore = refusedBatches.get();
            new Orphans(table, dataFiles, router).run(dryRun, orphans -> {
                flush(orphans);
                requireNoRefusalSince(refusedBefore);
            });
            if (!dryRun) {
                Tombstones tombstones = new Tombstones(table, router);
                tombstones.endHolds();
                tombstones.forgetBeyond(limit);
                tombstones.forget(new ClaimCopies(storage).keep(table.current()));
            }
            requireNoRefusalSince(0);
            return new VacuumReport(files, dryRun);
        }

        private void noteRefusal(LedgerlineException latest) {
            refusal.set(latest);
            refusedBatches.incrementAndGet();
        }

        private void requireNoRefusalSince(long refusedBefore) {
            if (refusedBatches.get() > refusedBefore) {
                throw new LedgerlineException(
                        ErrorCode.FORBIDDEN,
                        "The store refuses to read or delete some files. Vacuum went on past them, and tries them again next time. "
                                + Objects.requireNonNull(refusal.get()).detail());
            }
        }

        /** Returns whether there was anything to do. */
        private boolean round(TableState state) {
            List<DatedRun> left = state.layout().removals().stream()
                    .filter(run -> !done.contains(run.id()))
                    .toList();
            List<DatedRun> expired = expired(left, state);
            if (expired.isEmpty()) {
                return false;
            }
            List<DatedRun> consumed = CompactionPolicy.windows(
                            expired, run -> run.ref().rows(), isShortOfRoom ? 1 : RECORDS_PER_ROUND)
                    .get(0);
            try (DeadFiles deadFiles = new DeadFiles(storage)) {
                MaskedRun dead = deadFiles.among(
                        consumed,
                        state.files(),
                        left.stream().filter(run -> !consumed.contains(run)).toList());
                ClaimedFiles removed = new ClaimedFiles(table, dataFiles, state, consumed);
                if (dryRun) {
                    delete(dead, removed);
                } else {
                    if (consumed.stream().anyMatch(state.upkeep()::hasErased)) {
                        LinkedFolders.requireNoFileAmong(dead, dataFiles);
                    }
                    claimAndDelete(consumed, dead, removed, state.slot());
                }
            }
            done.addAll(DatedRun.ids(consumed));
            return true;
        }

        private void claimAndDelete(List<DatedRun> consumed, MaskedRun dead, ClaimedFiles removed, long slot) {
            RoaringBitmap stored = new RoaringBitmap();
            RoaringBitmap absent = new RoaringBitmap();
            if (isShortOfRoom) {
                // The claim of a path that has no file takes room, and frees none.
                removed.forEachBatch(dead, batch -> {
                    batch.rowsOf(Finding.DEAD).values().forEach(stored::add);
                    batch.rowsOf(Finding.NEWER).values().forEach(stored::add);
                    batch.unreadable().keySet().stream().map(batch.rows()::get).forEach(stored::add);
                    removed.sparesOf(batch).keySet().forEach(stored::add);
                    batch.rowsOf(Finding.ABSENT).values().forEach(absent::add);
                });
            }
            MaskedRun claimed = isShortOfRoom ? only(stored, dead) : dead;
            RunRef claim = claimed.liveRows() == 0 ? null : storage.merge(List.of(claimed), slot, Cores.Priority.BULK);
            router.send(new Request.MakeClaim(DatedRun.ids(consumed), claim));
            if (claim != null) {
                finish(claim, claimed, removed);
            }
            if (!absent.isEmpty()) {
                for (KeyMerge paths = new KeyMerge(List.of(only(absent, dead)), 1 << 16); paths.advance(); ) {
                    report(List.of(paths.cursor().path()));
                }
            }
        }

        /** Those that neither retention, an open merge nor a pin needs. */
        private List<DatedRun> expired(List<DatedRun> records, TableState state) {
            List<DatedRun> byDate = records.stream()
                    .filter(run -> run.hasExpired(state.definition().retention(), startMillis)
                            || state.upkeep().hasErased(run))
                    .toList();
            long needed = byDate.isEmpty()
                    ? 0
                    : Math.min(
                            state.oldestHeldVersion(),
                            Math.max(
                                    table.versions().oldestRetained(state),
                                    state.upkeep().erasedVersion()));
            return byDate.stream().filter(run -> run.newestVersion() <= needed).toList();
        }

        private void finish(RunRef claim, MaskedRun dead, ClaimedFiles removed) {
            if (!dryRun) {
                table.versions().witnesses().giveUpClaimed(table.current());
            }
            long refusedBefore = refusedBatches.get();
            Tombstones tombstones = new Tombstones(table, router);
            Deletes deletes = delete(dead, removed);
            if (dryRun || refusedBatches.get() > refusedBefore) {
                // The next vacuum shares the claim, which then lasts.
                return;
            }
            if (!deletes.unsettled().isEmpty()) {
                // A delete of these may still be on its way, so they never become free.
                RunRef lasting =
                        new LastingClaims(storage, router).make(only(deletes.unsettled(), dead), table.current());
                router.send(new Request.FinishClaim(lasting.id()));
            }
            if (!deletes.sent().isEmpty()) {
                tombstones.add(only(deletes.sent(), dead), claim.id(), isShortOfRoom);
            }
            router.send(new Request.FinishClaim(claim.id()));
        }

        private Deletes delete(MaskedRun paths, ClaimedFiles removed) {
            Deletes deletes = new Deletes(new RoaringBitmap(), new RoaringBitmap());
            removed.forEachBatch(paths, batch -> {
                Map<String, Integer> dead = batch.rowsOf(Finding.DEAD);
                Set<String> inDoubt = flush(batch.dead());
                dead.forEach((path, row) -> (inDoubt.contains(path) ? deletes.unsettled() : deletes.sent()).add(row));
                Map<Integer, Dated> sparesByRow = removed.sparesOf(batch);
                sparesByRow.keySet().forEach(deletes.sent()::add);
                List<Dated> spares = List.copyOf(sparesByRow.values());
                List<String> freeing = removed.takingRoomAmong(spares);
                if (!dryRun) {
                    StoredFiles.delete(table, dataFiles, spares);
                }
                report(freeing);
                // No delete goes out for these, since it could only hit a new file.
                report(List.copyOf(batch.rowsOf(Finding.ABSENT).keySet()));
                putOff(List.copyOf(batch.rowsOf(Finding.NEWER).keySet()));
                batch.unreadable().values().stream().findAny().ifPresent(this::noteRefusal);
            });
            return deletes;
        }

        /** Such a file is a writer's, or was dated anew by a copy. If no commit comes for it, it goes as an orphan. */
        private void putOff(List<String> newer) {
            if (!dryRun && !newer.isEmpty()) {
                new WriteNotes(dataFiles, storage.platform())
                        .write(table.current().id(), newer, WriteNotes.Author.VACUUM);
                LOG.info(
                        "Vacuum leaves {} files of {} for another day, since they were stored after their removal.",
                        newer.size(),
                        table.name());
            }
        }

        private void report(List<String> gone) {
            gone.forEach(deleted);
            files += gone.size();
        }

        /** Returns the paths for which an attempt went unanswered. */
        private Set<String> flush(List<Dated> dead) {
            Set<String> refused = ConcurrentHashMap.newKeySet();
            Set<String> unsettled = dryRun ? Set.of() : deleteSideBySide(dead, refused);
            report(dead.stream()
                    .map(Dated::name)
                    .filter(path -> !refused.contains(path))
                    .toList());
            return unsettled;
        }

        private Set<String> deleteSideBySide(List<Dated> dead, Set<String> refused) {
            Set<String> unsettled = ConcurrentHashMap.newKeySet();
            int batches = (dead.size() + DELETES_AT_ONCE - 1) / DELETES_AT_ONCE;
            storage.resources().cores().forEachBlocking(batches, i -> {
                List<Dated> batch = dead.subList(i * DELETES_AT_ONCE, Math.min(dead.size(), (i + 1) * DELETES_AT_ONCE));
                List<String> paths = batch.stream().map(Dated::name).toList();
                try {
                    if (!StoredFiles.delete(table, dataFiles, batch)) {
                        unsettled.addAll(paths);
                    }
                } catch (LedgerlineException e) {
                    if (!(e instanceof StoreException failure
                            ? failure.isDenied()
                            : e.code() == ErrorCode.BAD_REQUEST)) {
                        throw e;
                    }
                    refused.addAll(paths);
                    noteRefusal(e);
                }
            });
            return unsettled;
        }
    }
}
