package dev.ledgerline.core.write.merge;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.CorruptException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One merge's {@link Fold}s in the store, one for each fixed group of tasks. They can all be done without. Thread-safe. */
public final class Folds {
    /** Fewer runs are left to compaction. */
    private static final int FEWEST_RUNS = 8;

    private static final Logger LOG = LoggerFactory.getLogger(Folds.class);

    /** As many runs as a compaction takes, so that none has to follow soon. */
    private static final int MOST_TASKS = 64;

    /** Each costs every plan about 13 µs. A lone merge of a few hundred tasks stays below this, and lands at once. */
    private static final int MOST_SMALL_RUNS = 448;

    private static final String STEM = "fold";
    private static final String FOLD = STEM + "-";
    private static final String CLAIM = STEM + "ing-";

    private final Storage storage;
    private final Entry.MergeOpened merge;

    public Folds(Storage storage, Entry.MergeOpened merge) {
        this.storage = storage;
        this.merge = merge;
    }

    /** Whether the open merges could leave the table with more small runs than its plans can bear. */
    static boolean areNeeded(TableState state) {
        long coming =
                state.merges().stream().mapToLong(Entry.MergeOpened::tasks).sum();
        return coming >= FEWEST_RUNS
                && coming + state.files().refs().stream().filter(Folds::isSmall).count() > MOST_SMALL_RUNS;
    }

    /** Whether a result that is handed in now will be folded, so that nobody need index or fetch it. */
    public static boolean willTake(TableState state, RunId merge, Change result) {
        return result.adds().size() == 1
                && isSmall(result.adds().get(0))
                && state.merge(merge)
                        .filter(open -> open.tasks() >= FEWEST_RUNS)
                        .isPresent()
                && areNeeded(state);
    }

    static List<RunRef> worthFolding(List<RunRef> runs) {
        List<RunRef> small = runs.stream().filter(Folds::isSmall).toList();
        return small.size() < FEWEST_RUNS ? List.of() : small;
    }

    static boolean isSmall(RunRef run) {
        return Indexes.isWorthIndexing(run) && !Indexes.areStored(run);
    }

    int groups() {
        return merge.tasks() < FEWEST_RUNS ? 0 : (merge.tasks() + MOST_TASKS - 1) / MOST_TASKS;
    }

    public List<Integer> tasksOf(int group) {
        return IntStream.range(group * merge.tasks() / groups(), (group + 1) * merge.tasks() / groups())
                .boxed()
                .toList();
    }

    /** Whether there can be more than so many while only these tasks have results. */
    public boolean mayHaveMoreThan(int folds, Set<Integer> finishedTasks) {
        return IntStream.range(0, groups())
                        .filter(group -> finishedTasks.containsAll(tasksOf(group)))
                        .count()
                > folds;
    }

    /** Whether this caller is the first to take a group on. Only the work that is spared rests on that. */
    boolean claim(int group, String address) {
        return Envelope.WITNESS.create(storage.store(), claimOf(group), address);
    }

    /** The address of the coordinator that has claimed a group. Empty if that cannot be read. */
    String claimantOf(int group) {
        try {
            return Objects.requireNonNullElse(Envelope.WITNESS.read(storage.store(), claimOf(group), String.class), "");
        } catch (CorruptException e) {
            return "";
        }
    }

    /** Throws {@code corrupt} if one of the tasks has no result. */
    List<TaskResult> resultsOf(List<Integer> tasks) {
        MergeObjects objects = new MergeObjects(storage, merge.id());
        TaskResult[] results = new TaskResult[tasks.size()];
        storage.fetchSideBySide(results.length, i -> {
            TaskResult result = objects.resultAhead(tasks.get(i));
            results[i] = result.reducedTo(result.change());
        });
        return List.of(results);
    }

    void write(int group, Fold fold) {
        Envelope.JOB.create(storage.store(), nameOf(group), fold);
    }

    /** The groups that have a claim, and those that have a fold. */
    public record Progress(List<Integer> claimed, List<Integer> folded) {}

    public Progress list() {
        Set<String> names = groups() == 0
                ? Set.of()
                : Set.copyOf(storage.store().list(merge.id().objectName(STEM), "", 2 * groups()));
        return new Progress(groupsIn(names, this::claimOf), groupsIn(names, this::nameOf));
    }

    private List<Integer> groupsIn(Set<String> names, IntFunction<String> nameOf) {
        return IntStream.range(0, groups())
                .filter(group -> names.contains(nameOf.apply(group)))
                .boxed()
                .toList();
    }

    List<Fold> readAll() {
        List<Integer> groups = list().folded();
        Fold[] folds = new Fold[groups.size()];
        storage.fetchSideBySide(folds.length, i -> folds[i] = read(groups.get(i)));
        return List.of(folds);
    }

    /** One that is lost or damaged replaces nothing. */
    public Fold read(int group) {
        try {
            return Objects.requireNonNullElse(Envelope.JOB.read(storage.store(), nameOf(group), Fold.class), Fold.NONE);
        } catch (CorruptException e) {
            LOG.debug("Some results land as they are: {}", e.detail());
            return Fold.NONE;
        }
    }

    private String claimOf(int group) {
        return merge.id().objectName(CLAIM + group);
    }

    private String nameOf(int group) {
        return merge.id().objectName(FOLD + group);
    }
}
