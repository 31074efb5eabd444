package dev.ledgerline.core.write.merge;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Findings;
import dev.ledgerline.core.log.snapshot.FoundRows;
import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.snapshot.Resolution;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Prefetch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Effort;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import dev.ledgerline.core.write.commit.Handles;
import dev.ledgerline.core.write.commit.WriteOutcome;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks the paths of a merge's results up where its requests arrive, which leaves the sequencer only the newest runs to ask.
 *
 * <p>A task's removes lie in its own range of paths, so they are looked up as they are handed in. Its adds may lie anywhere,
 * so all tasks' share one pass at the commit, which also finds a path that two of them name. Thread-safe.
 */
public final class Results {
    private static final Logger LOG = LoggerFactory.getLogger(Results.class);

    /** Dozens of results are read at once. */
    private static final long MOST_FOUND_BYTES_OF_TASK = 256 << 10;

    private final TableLog table;
    private final Storage storage;

    public Results(TableLog table) {
        this.table = table;
        this.storage = table.storage();
    }

    /** One task's result, with the rows that it removes. After any trouble, those are left to the commit. */
    public TaskResult lookUp(Change result) {
        if (result.removes().isEmpty()) {
            return TaskResult.of(result);
        }
        try {
            Findings findings = Findings.of(
                    FoundRows.NONE,
                    findRemoves(storage, result.removes(), storedRuns().toList()));
            return new TaskResult(
                    result, findings.bytes() <= MOST_FOUND_BYTES_OF_TASK ? findings : null, List.of(), false);
        } catch (LedgerlineException e) {
            LOG.debug("Leaving a result's look-ups to the commit: {}", e.detail());
            return TaskResult.of(result);
        }
    }

    /**
     * Stores all results as one, for whichever sequencer commits them, and returns the number of that object. It decides
     * nothing: null leaves all to the sequencer, as does any trouble.
     */
    public @Nullable Long gatherForSequencer(Entry.MergeOpened merge) {
        try {
            List<RunRef> claims = table.head().peek().layout().claims().stream()
                    .map(Claim::ref)
                    .toList();
            return new MergeObjects(storage, merge.id()).writeGathered(gather(merge, claims));
        } catch (LedgerlineException e) {
            LOG.debug("Leaving the results of merge {} to the sequencer: {}", merge.id(), e.detail());
            return null;
        }
    }

    /**
     * All results as one. Refuses the commit if a task lacks a result, or if two results name one path.
     *
     * @param claims runs beside those of the files and the removal records, in which the adds are looked up too
     */
    TaskResult gather(Entry.MergeOpened merge, List<RunRef> claims) {
        List<RunRef> removals = DatedRun.refs(table.head().peek().layout().removals()).stream()
                .filter(run -> !run.isInline())
                .toList();
        FoundRows.Union removed = new FoundRows.Union();
        Future<List<Fold>> folds = storage.resources().cores().submitBlocking(new Folds(storage, merge)::readAll);
        TaskResult read = readAll(merge, removed);
        FoundRows removes = removed.finish();
        Change folded = read.change();
        for (Fold fold : Cores.await(folds)) {
            folded = fold.applyTo(folded);
        }
        try {
            return lookUp(
                    folded,
                    removes,
                    Stream.concat(claims.stream(), removals.stream()).toList(),
                    read.indexes());
        } catch (CorruptException damage) {
            if (removals.isEmpty() && folded.equals(read.change())) {
                throw damage;
            }
            // Damaged removal records and folds stop no commit. Any other damage shows again.
            return lookUp(read.change(), removes, claims, read.indexes());
        }
    }

    private TaskResult lookUp(
            Change change, FoundRows removes, List<RunRef> records, List<ResultIndexes.Stored> indexes) {
        try (Loan rows = storage.resources().cache().newLoan()) {
            rows.resize(2 * Findings.of(FoundRows.NONE, removes).bytes());
            Resolution all = new Resolution(storage, change);
            fetchForPass(change.adds());
            all.assume(Findings.of(
                    findDistinct(
                            storage,
                            change.adds(),
                            Stream.concat(storedRuns(), records.stream()).toList()),
                    removes));
            Snapshot files = table.head().peek().files();
            if (all.removes().probesLeft(files) > 0) {
                fetchForPass(change.removes());
            }
            if (!all.eachRemoveEndsItsOwnRow(files)) {
                fetchForPass(change.removes());
                Handles.requireDistinctPaths(storage, change.runs().toList(), "The merge");
            }
            List<RunRef> runs =
                    Stream.concat(files.refs().stream(), records.stream()).toList();
            return new TaskResult(
                    change, Findings.of(all.adds().knownIn(runs), all.removes().knownIn(runs)), indexes, false);
        }
    }

    /** Hundreds of runs would otherwise be fetched one after another, as a pass meets them. */
    void fetch(List<RunRef> runs) {
        if (storage.runs().isCached()) {
            // With what plans and index builds read, so that the keeper need not fetch again.
            List<StreamId> indexed = IndexedColumn.streamsOf(table.head().peek()).stream()
                    .flatMap(FacetStreams::all)
                    .distinct()
                    .toList();
            storage.fetchSideBySide(runs.size(), i -> storage.runs().fetchEntries(runs.get(i), indexed, 1));
        }
    }

    /** Of a large run, such as a fold, that keeps only this member's share. A pass would borrow the rest piece by piece. */
    private void fetchForPass(List<RunRef> runs) {
        fetch(runs);
        List<RunRef> large = runs.stream().filter(run -> !Runs.isSmall(run)).toList();
        storage.fetchSideBySide(large.size(), i -> {
            Run run = storage.runs().open(large.get(i));
            Prefetch paths = new Prefetch();
            paths.addRows(run, RoaringBitmap.bitmapOfRange(0, run.rows()));
            paths.await();
        });
    }

    private TaskResult readAll(Entry.MergeOpened merge, FoundRows.Union removed) {
        MergeObjects objects = new MergeObjects(storage, merge.id());
        @Nullable TaskResult[] byTask = new TaskResult[merge.tasks()];
        storage.fetchSideBySide(byTask.length, task -> {
            TaskResult result = objects.recall(task);
            if (result != null) {
                byTask[task] = result.reducedTo(result.change());
                if (!result.change().removes().isEmpty()) {
                    removed.add(
                            result.findings() == null
                                    ? FoundRows.NONE
                                    : result.findings().ofRemoves());
                }
            }
        });
        List<Integer> missing = IntStream.range(0, byTask.length)
                .filter(task -> byTask[task] == null)
                .boxed()
                .toList();
        if (!missing.isEmpty()) {
            throw unfinished(merge, missing);
        }
        List<TaskResult> all = Stream.of(byTask).map(Objects::requireNonNull).toList();
        return new TaskResult(
                Change.concat(all.stream().map(TaskResult::change).toList()),
                null,
                all.stream().flatMap(result -> result.indexes().stream()).toList(),
                false);
    }

    private LedgerlineException unfinished(Entry.MergeOpened merge, List<Integer> missing) {
        new MergeObjects(storage, merge.id()).requireNoneLost(missing);
        return LedgerlineException.conflict(
                missing.size() + " of the merge's " + merge.tasks() + " tasks have no result yet, such as "
                        + missing.subList(0, Math.min(10, missing.size()))
                        + ". " + WriteOutcome.UNFINISHED_MERGE,
                table.head().peek().version());
    }

    static FoundRows findRemoves(Storage storage, List<RunRef> removes, List<RunRef> runs) {
        PathSet paths = PathSet.of(storage, removes);
        return storage.resources().cores().inTurn(Effort.bulk(), () -> {
            paths.search(runs);
            return paths.knownIn(runs);
        });
    }

    static FoundRows findDistinct(Storage storage, List<RunRef> adds, List<RunRef> runs) {
        List<List<MaskedRun>> slices = Slices.of(storage, adds);
        FoundRows.Union found = new FoundRows.Union();
        storage.resources().cores().forEachBlocking(slices.size(), i -> {
            PathSet paths = new PathSet(storage, slices.get(i));
            paths.searchInOnePass(runs, repeated -> {
                throw Handles.namedTwice("The merge", repeated);
            });
            found.add(paths.knownIn(runs));
        });
        return found.finish();
    }

    private Stream<RunRef> storedRuns() {
        return table.head().peek().files().refs().stream().filter(run -> !run.isInline());
    }
}
