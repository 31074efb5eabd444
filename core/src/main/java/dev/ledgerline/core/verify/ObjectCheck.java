package dev.ledgerline.core.verify;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.keyset.KeySets;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotCopy;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.snapshot.DeadRows;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.HeldCondition;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.write.merge.MergeObjects;
import dev.ledgerline.core.write.merge.MergePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The part of a verification that reads each object back from the store, past every cache, and notes what is wrong. */
final class ObjectCheck {
    private static final int MAX_PROBLEMS = 100;
    private static final int RUNS_AT_ONCE = 256;

    private final Storage storage;
    private final Planner planner;
    private final Log log;
    private final Roots roots;
    private final Readers readers;
    private final Queue<String> problems = new ConcurrentLinkedQueue<>();
    private final AtomicLong objects = new AtomicLong();

    /** What the layouts have named. The log's runs are too many to remember. */
    private final Set<RunId> checked = ConcurrentHashMap.newKeySet();

    /** @param log one that has nothing cached yet, and {@code roots} likewise */
    ObjectCheck(Storage storage, Planner planner, Log log, Roots roots) {
        this.storage = storage;
        this.planner = planner;
        this.log = log;
        this.roots = roots;
        this.readers = new Readers(storage.resources());
    }

    List<String> problems() {
        return problems.stream().distinct().limit(MAX_PROBLEMS).toList();
    }

    long objects() {
        return objects.get();
    }

    void report(String problem) {
        problems.add(problem);
    }

    /** Reads the roots from {@code firstSlot} on, and all that the floor's names, which nothing could replace. */
    void roots(TableState head, long firstSlot) {
        roots.newestFirst()
                .filter(root -> !roots.isStray(root))
                .takeWhile(root -> root.slot() >= firstSlot)
                .forEach(root -> check(() -> {
                    roots.read(root);
                    objects.incrementAndGet();
                }));
        RootName floor = Roots.floorOf(head);
        if (floor != null && floor.slot() == firstSlot) {
            check(() -> layout(roots.read(floor).layout()));
        }
    }

    /** Nothing is lost with a damaged copy, but it could not put its slot back. */
    void lastCopies() {
        for (SlotCopy copy : log.milestones().reach().lastCopies()) {
            byte[] bytes =
                    log.listing().isInLog(copy.slotName()) ? log.milestones().read(copy) : null;
            if (bytes != null && !Envelope.SLOT.isIntact(bytes)) {
                report("The catalog's copy of slot " + copy.slot()
                        + " is damaged. Any later write replaces it, as `ledgerline checkpoint --full` does.");
            }
        }
    }

    void layout(Layout layout) {
        runs(layout.runs().filter(run -> !run.isInline() && checked.add(run.id())), Run::verify);
        for (LiveRun run : layout.files().needed().toList()) {
            DeadRows.Saved saved = run.dead().saved();
            if (saved != null && checked.add(saved.id())) {
                check(() -> saved.read(storage));
                objects.incrementAndGet();
            }
        }
    }

    void merge(Entry.MergeOpened merge, TableDefinition table) {
        MergeObjects stored = new MergeObjects(storage, merge.id());
        String name = merge.id().objectName("plan");
        check(() -> {
            MergePlan plan = Envelope.MERGE_PLAN.read(storage.store(), name, MergePlan.class);
            if (plan == null) {
                throw CorruptException.missing(name);
            }
            try (HeldCondition where = planner.parse(plan.request().where(), table)) {
                sums(KeySets.forOpenMerge(() -> KeySets.runsOf(storage, where.condition())).stream());
            }
        });
        check(() -> stored.requireNoneLost(stored.missingTasks(merge.tasks())));
        for (int task : stored.finishedTasks(merge.tasks())) {
            check(() -> sums(stored.result(task).runs()));
            check(() -> stored.verifyWitness(task));
        }
    }

    /**
     * Reads the slots from {@code first} to that of {@code head}, and the stored runs of their commits and filled keys.
     *
     * @param onLoss hears of each slot that is missing or damaged
     */
    void slots(TableState head, long first, Consumer<CorruptException> onLoss) {
        List<RunRef> runs = new ArrayList<>();
        AtomicLong next = new AtomicLong(first);
        Consumer<Slot> reader = slot -> {
            List<RunRef> stored = slot.entries().stream()
                    .flatMap(ObjectCheck::runsThatReplaysNeed)
                    .filter(run -> !run.isInline())
                    .toList();
            // The commits in the floor's own slot have been given up.
            if (!stored.isEmpty() && slot.number() > first) {
                check(() -> runs.addAll(log.isVoid(slot, first) ? List.of() : stored));
            }
            if (runs.size() >= RUNS_AT_ONCE) {
                sums(runs.stream());
                runs.clear();
            }
            objects.incrementAndGet();
            next.incrementAndGet();
        };
        while (next.get() <= head.slot() && problems.size() < MAX_PROBLEMS) {
            readWhileSound(next.get(), head.slot(), reader);
            try {
                if (next.get() <= head.slot()) {
                    reader.accept(log.require(next.get()));
                }
            } catch (CorruptException loss) {
                onLoss.accept(loss);
                report(loss.detail());
                next.incrementAndGet();
            }
        }
        sums(runs.stream());
    }

    private static Stream<RunRef> runsThatReplaysNeed(Entry entry) {
        return entry instanceof Entry.Commit commit
                ? commit.change().runs()
                : entry instanceof Entry.KeysFilled filled
                        ? Stream.of(filled.files().ref())
                        : Stream.empty();
    }

    /** It reads ahead, so it may stop some slots before the one that is damaged. */
    private void readWhileSound(long first, long last, Consumer<Slot> reader) {
        try {
            log.readOnce(first, last).forEachWhile(slot -> {
                reader.accept(slot);
                return true;
            });
        } catch (CorruptException namedWhenItIsReached) {
            // The caller goes on one slot at a time.
        }
    }

    private void sums(Stream<RunRef> refs) {
        runs(
                refs.filter(run -> !run.isInline() && !checked.contains(run.id())),
                run -> run.verifyChecksums(storage.resources().cores()::yieldToUrgent));
    }

    private void runs(Stream<RunRef> refs, Consumer<Run> verification) {
        readers.forEach(
                refs.toList(),
                ref -> check(() -> {
                    verification.accept(storage.runs().reopen(ref));
                    objects.addAndGet(ref.parts() + (long) ref.keyObjects());
                }));
    }

    void check(Runnable step) {
        try {
            step.run();
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CORRUPT && e.code() != ErrorCode.CONFLICT) {
                throw e;
            }
            report(e.detail());
        }
    }
}
