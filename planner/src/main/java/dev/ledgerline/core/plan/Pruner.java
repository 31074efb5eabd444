package dev.ledgerline.core.plan;

import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.index.Section;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Prefetch;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Cores.Priority;
import dev.ledgerline.core.runtime.Effort;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a plan's rows in waves. A wave prunes runs, or sections of them, until it has found enough, so memory is bounded by
 * a wave and no thread is held between two. A plan is urgent until it proves large or costly, or has to read much for
 * lack of an index. For one thread at a time.
 */
final class Pruner implements AutoCloseable {
    /** A plan of up to this many files is small. */
    static final int SMALL_PLAN_FILES = 1 << 14;

    private static final int FILES_PER_WAVE = 1 << 16;
    private static final int FILES_PER_WAVE_OF_SURVEY = 1 << 22;
    private static final int EXAMINED_ROWS_PER_WAVE = 1 << 24;
    private static final int URGENT_UNINDEXED_ROWS = 1 << 17;
    private static final int CROWDED_UNINDEXED_ROWS = 1 << 15;
    private static final int UNINDEXED_ROWS_PER_TURN = 1 << 23;

    /** Each value of a list is a search of its own. */
    private static final int MOST_CHEAP_STEPS = 128;

    private record Task(int runNumber, Section section) {}

    private record Outcome(@Nullable Found found, boolean tooLarge) {}

    private final PlanContext context;
    private final List<MaskedRun> files;
    private final Rule rule;
    private final KeyRange range;
    private final List<PlanTerm> terms = new ArrayList<>();
    private final IdentityHashMap<Rule, PlanTerm> termsByRule = new IdentityHashMap<>();
    private final Map<Rule, KeyTerm> keyTerms = new LinkedHashMap<>();

    private final IndexUse indexUse;
    private final SearchRoom room;
    private final SectionPruner.Plan shared;
    private final AtomicLong rowsExamined = new AtomicLong();
    private final Effort effort = new Effort();
    private List<Task> remaining = new ArrayList<>();
    private boolean begun;
    private boolean scansInFull;
    private boolean patient;
    private boolean mayPostpone;
    private long filesFound;
    private int filesPerWave = FILES_PER_WAVE;

    Pruner(PlanContext context, List<MaskedRun> files, Condition condition, KeyRange range) {
        this.context = context;
        this.files = files;
        this.rule = condition.rule();
        this.range = range;
        this.indexUse = new IndexUse(context, files);
        indexUse.allow(context.fullScans.isCrowded() ? CROWDED_UNINDEXED_ROWS : URGENT_UNINDEXED_ROWS, false);
        this.room = new SearchRoom(context.resources.memory());
        this.shared = new SectionPruner.Plan(termsByRule, keyTerms, indexUse, room, this::giveWay);
        compileTerms(rule);
        if (!range.equals(KeyRange.ALL)) {
            effort.markBulk();
        }
        for (int number = 0; number < files.size(); number++) {
            Section whole = Section.whole(files.get(number).run());

            remaining.add(new Task(number, whole));
        }
    }

    private void compileTerms(Rule node) {
        if (node instanceof Rule.AllOf all) {
            all.rules().forEach(this::compileTerms);
        } else if (node instanceof Rule.AnyOf any) {
            any.rules().forEach(this::compileTerms);
        } else if (node instanceof Rule.Keyed keyed) {
            keyTerms.put(keyed, new KeyTerm(keyed));
            compileTerms(keyed.withoutKeys());
        } else {
            PlanTerm term = new PlanTerm((Rule.Term) node);
            terms.add(term);
            if (term.filter.sieve().steps() > MOST_CHEAP_STEPS) {
                markCostly();
            }
            termsByRule.put(node, term);
        }
    }

    boolean isDone() {
        return remaining.isEmpty();
    }

    /** So far. A key range is a piece of some larger job, however few files it holds. */
    boolean isSmall() {
        return filesFound <= SMALL_PLAN_FILES && range.equals(KeyRange.ALL);
    }

    long filesFound() {
        return filesFound;
    }

    /** Runs {@code job} for each index on the cores, at the priority that the plan has earned so far. */
    void inParallel(int count, IntConsumer job) {
        Cores cores = context.resources.cores();
        if (scansInFull || !isSmall()) {
            effort.markCostly();
        }
        Supplier<Boolean> loop = () -> {
            cores.forEach(effort.isCostly() ? Priority.BULK : Priority.URGENT, count, i -> {
                giveWay();
                job.accept(i);
            });
            return true;
        };
        var unused = patient ? cores.inTurn(effort, loop) : loop.get();
    }

    /** For a plan that is about to begin a step which is too long for cheap work. */
    void markCostly() {
        effort.markCostly();
    }

    private void giveWay() {
        if (patient) {
            context.resources.cores().yieldToUrgent();
        }
    }

    /** Lets the plan queue for the cores, and wait for an index. No commit may be waiting on it. */
    void bePatient() {
        patient = true;
        indexUse.joinWaiters();
    }

    /** Says that the files' entries will be read, so that searches hold them. */
    void keepEntries() {
        room.holdEntries();
    }

    /** Says that nobody waits for the first files, and that only their rows are kept. Waves wait for the store in turn. */
    void useLongWaves() {
        filesPerWave = FILES_PER_WAVE_OF_SURVEY;
    }

    /** Whether a patient plan throws {@link IndexPending} instead of waiting. */
    void setMayPostpone(boolean may) {
        mayPostpone = may;
    }

    /** The next wave's finds, which may be none. */
    List<Found> nextWave() {
        if (!begun) {
            // On this thread, since a core that waited for the store would hold up other plans too.
            Prefetch prefetch = new Prefetch();
            files.forEach(run -> prefetch.addIfSmall(run.run()));
            prefetch.await();
            keyTerms.values().forEach(term -> term.prefetch(files));
            if (patient) {
                InlineIntervals tail = new InlineIntervals(termsByRule);
                remaining.removeIf(task -> !tail.mayMatch(task.section.run(), rule));
            }
            indexUse.open(terms);
            fetchIndexes();
            begun = true;
        }
        indexUse.reportLacking();
        if (!isSmall()) {
            room.release();
        }
        List<Found> found = new ArrayList<>();
        if (!scansInFull) {
            runWave(found);
            scansInFull = indexUse.isAllowanceSpent();
        } else if (patient && context.fullScans.isCrowded() && awaitIndex()) {
            scansInFull = false;
            indexUse.allow(URGENT_UNINDEXED_ROWS, false);
        } else {
            indexUse.allow(UNINDEXED_ROWS_PER_TURN, true);
            context.fullScans.inTurn(() -> runWave(found));
        }
        return found;
    }

    /** Returns false if no index is left that waiting might bring. */
    private boolean awaitIndex() {
        CompletableFuture<Void> wanted = indexUse.mostMissedBuild();
        if (wanted != null) {
            context.fullScans.awaitIndex(wanted, mayPostpone);
        }
        return wanted != null;
    }

    private void fetchIndexes() {
        if (terms.isEmpty()
                || !range.equals(KeyRange.ALL)
                || files.stream().noneMatch(run -> run.run().isRemote())) {
            return;
        }
        List<PlanTerm> required = rule instanceof Rule.AllOf all
                ? all.rules().stream()
                        .map(termsByRule::get)
                        .filter(Objects::nonNull)
                        .toList()
                : List.of();
        PruneBuffers tools = context.borrowTools();
        IndexFetch fetch = new IndexFetch(context.resources.cores(), indexUse, tools.index);
        for (int number = 0; number < files.size(); number++) {
            fetch.add(number, files.get(number), terms, required);
        }
        fetch.await();
        context.returnTools(tools);
    }

    private void runWave(List<Found> found) {
        List<Task> tasks = remaining;
        @Nullable Outcome[] outcomes = new Outcome[tasks.size()];
        AtomicLong rows = new AtomicLong();
        long mostExamined = rowsExamined.get() + EXAMINED_ROWS_PER_WAVE;
        inParallel(tasks.size(), i -> {
            if (rows.get() < filesPerWave && rowsExamined.get() < mostExamined && !indexUse.isAllowanceSpent()) {
                Outcome outcome = prune(tasks.get(i));
                outcomes[i] = outcome;
                rows.addAndGet(outcome.found == null ? 0 : outcome.found.count());
            }
        });
        filesFound += rows.get();
        remaining = new ArrayList<>();
        for (int i = 0; i < outcomes.length; i++) {
            Task task = tasks.get(i);
            Outcome outcome = outcomes[i];
            if (outcome != null && outcome.tooLarge) {
                Section.of(task.section.run()).forEach(section -> remaining.add(new Task(task.runNumber, section)));
            } else if (outcome == null || outcome.found == null) {
                remaining.add(task);
            } else if (outcome.found.count() > 0) {
                found.add(outcome.found);
            }
        }
    }

    private Outcome prune(Task task) {
        PruneBuffers tools = context.borrowTools();
        SectionPruner pruner = new SectionPruner(task.runNumber, task.section, shared, tools);
        Found found = pruner.prune(rule, range, files.get(task.runNumber).dead());
        rowsExamined.addAndGet(pruner.rowsExamined());
        context.returnTools(tools);
        return new Outcome(found, pruner.isTooLarge());
    }

    List<Explanation.Term> explainTerms() {
        return Stream.concat(
                        keyTerms.values().stream().map(KeyTerm::explain),
                        terms.stream().map(PlanTerm::explain))
                .toList();
    }

    @Override
    public void close() {
        room.release();
        indexUse.reportUsed(terms);
        indexUse.reportLacking();
    }
}
