package dev.ledgerline.core.table;

import static dev.ledgerline.core.store.StoreStep.Kind.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.Pause;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checkpoints that overlap each other, commits and compactions, on real threads and a remote store. */
@Timeout(180)
class CheckpointPipelineTest {
    private static final int INTERVAL = 10;
    private static final int WRITERS = 12;
    private static final int COMMITS_EACH = 50;

    private final FaultyStore store = new FaultyStore();
    private final TestResources resources = TestResources.create(512 << 20);
    private final SortedMap<Long, Edit> edits = new ConcurrentSkipListMap<>();
    private final Random random = new Random(1);
    private Ledger ledger;

    @BeforeEach
    void create() {
        store.moveFarAway();
        ledger = Ledger.embedded(new BlockCache(store, resources.resources()), resources.resources());
        ledger.create(TableFixture.NAME, TableFixture.DEFINITION.withCheckpointInterval(INTERVAL));
    }

    @AfterEach
    void close() {
        ledger.planner().close();
        resources.resources().close();
    }

    @Test
    void laterCheckpointsAreFoldedWhileARootStalls() {
        append(INTERVAL);
        CompletableFuture<Boolean> first;
        try (Pause root = store.pauseAt(CREATE.of("checkpoints/"))) {
            first = CompletableFuture.supplyAsync(ledger::checkpointDue);
            root.awaitReached();

            append(20 * INTERVAL);

            while (!table().log().head().peek().files().inline().isEmpty()) {
                LockSupport.parkNanos(1_000_000);
            }
            assertThat(rootVersions()).isEmpty();
        }
        first.join();
        finishCheckpoints();
        assertEveryIntervalHasARoot();
        assertEveryVersionIsRight();
    }

    @Test
    void laterFoldsAreCompactedWhileTheCompactionOfEarlierOnesStalls() throws InterruptedException {
        append(8 * INTERVAL);
        finishCheckpoints();
        CountDownLatch stalled = new CountDownLatch(1);
        CompletableFuture<Void> mayGoOn = new CompletableFuture<>();
        store.onEveryStep(step -> {
            if (CREATE.of("runs/").test(step) && isMergingFiles() && stalled.getCount() > 0) {
                stalled.countDown();
                mayGoOn.join();
            }
        });
        CompletableFuture<Void> compacting = start(ledger::compactDue);
        try {
            stalled.await();
            append(8 * INTERVAL);
            finishCheckpoints();

            while (table().log().head().peek().files().storedRuns() > 9 && !compacting.isDone()) {
                Thread.sleep(1);
            }
            assertThat(compacting).isNotDone();
        } finally {
            mayGoOn.complete(null);
        }
        compacting.join();
        assertEveryVersionIsRight();
    }

    private static boolean isMergingFiles() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("mergeFiles")));
    }

    @Test
    void everyIntervalGetsARootAndNoTurnWaitsForTheStore() {
        Queue<StoreStep> inTurn = new ConcurrentLinkedQueue<>();
        store.onEveryStep(step -> {
            if (StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getClassName().endsWith(".Draft")))) {
                inTurn.add(step);
            }
            delay(step);
        });

        runLoad();

        assertThat(inTurn).isEmpty();
        assertEveryIntervalHasARoot();
        assertEveryVersionIsRight();
    }

    @Test
    void failedFoldsAndRootsLoseNothing() {
        store.onEveryStep(step -> {
            delay(step);
            if (CREATE.of("runs/").or(CREATE.of("checkpoints/")).test(step) && random.nextInt(25) == 0) {
                throw new StoreException("The write failed.");
            }
        });

        runLoad();

        assertThat(rootVersions()).anyMatch(version -> version >= edits.size() - INTERVAL);
        assertEveryVersionIsRight();
    }

    @Test
    void aRequestedCheckpointDoesNotFailForAFoldThatWasUnderWayBeforeIt() {
        CompletableFuture<Void> folding = new CompletableFuture<>();
        CompletableFuture<Void> mayFail = new CompletableFuture<>();
        append(INTERVAL);
        CompletableFuture<Void> first;
        try (Pause root = store.pauseAt(CREATE.of("checkpoints/"))) {
            first = start(ledger::checkpointDue);
            root.awaitReached();
            store.onEveryStep(step -> {
                if (CREATE.of("runs/").test(step) && folding.complete(null)) {
                    mayFail.join();
                    throw new StoreException("The write failed.");
                }
            });
            append(INTERVAL);
            folding.join();
        }
        first.join();
        mayFail.complete(null);

        assertThat(table().checkpoint(false)).isEqualTo(2 * INTERVAL);
        assertEveryIntervalHasARoot();
        assertEveryVersionIsRight();
    }

    private void delay(StoreStep step) {
        if (step.kind() == CREATE) {
            LockSupport.parkNanos(random.nextInt(random.nextInt(10) == 0 ? 60_000_000 : 3_000_000));
        }
    }

    /** Each commit removes a file that its writer added a little earlier, and that a fold may be carrying. */
    private void runLoad() {
        CompletableFuture<Void> writers = CompletableFuture.allOf(IntStream.range(0, WRITERS)
                .mapToObj(writer -> start(() -> {
                    for (int i = 0; i < COMMITS_EACH; i++) {
                        commit(new Edit(
                                Map.of(writer + "-" + i, 1L, writer + "-kept-" + i, 2L),
                                i < writer + 1 ? Set.of() : Set.of(writer + "-" + (i - writer - 1))));
                    }
                }))
                .toArray(CompletableFuture<?>[]::new));
        List<CompletableFuture<Void>> upkeep = new ArrayList<>();
        for (Runnable work : List.<Runnable>of(ledger::checkpointDue, ledger::compactDue)) {
            upkeep.add(start(() -> {
                while (!writers.isDone()) {
                    work.run();
                    LockSupport.parkNanos(1_000_000);
                }
            }));
        }
        writers.join();
        upkeep.forEach(CompletableFuture::join);
        store.onEveryStep(step -> {});
        store.heal();
        table().checkpoint(false);
    }

    private static CompletableFuture<Void> start(Runnable work) {
        return CompletableFuture.runAsync(work, Platform.system()::start);
    }

    private void append(int commits) {
        for (int i = 0; i < commits; i++) {
            commit(Edit.add("file-" + edits.size(), 1));
        }
    }

    private void commit(Edit edit) {
        while (true) {
            try {
                edits.put(TableFixture.commit(table(), edit, true, CommitOptions.NONE), edit);
                return;
            } catch (LedgerlineException e) {
                // A commit that helps with a checkpoint shares its failure.
                assertThat(e.code()).as(e.detail()).isEqualTo(ErrorCode.BUSY);
            }
        }
    }

    private void finishCheckpoints() {
        while (ledger.checkpointDue()) {
            Thread.onSpinWait();
        }
    }

    private Table table() {
        return ledger.table(TableFixture.NAME);
    }

    private List<Long> rootVersions() {
        return table().log().roots().newestFirst().map(RootName::version).toList();
    }

    private void assertEveryIntervalHasARoot() {
        assertThat(rootVersions())
                .containsAll(LongStream.rangeClosed(1, edits.size() / INTERVAL)
                        .mapToObj(i -> i * INTERVAL)
                        .toList());
    }

    private void assertEveryVersionIsRight() {
        Model model = new Model();
        edits.forEach((version, edit) -> assertThat(model.apply(edit)).isEqualTo(version));
        for (long version = 0; version <= model.version(); version += INTERVAL / 2) {
            Map<String, Long> files = table().reading(
                            At.version(version), view -> TableFixture.plan(ledger, view, Condition.ALL, KeyRange.ALL));
            assertThat(files).as("version %d", version).isEqualTo(model.at(version));
        }
        assertThat(table().verify().problems()).isEmpty();
    }
}
