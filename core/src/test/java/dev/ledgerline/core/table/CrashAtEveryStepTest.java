package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.table.Model.Edit;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts each kind of work off at each of its store steps, reads included, and has a new process carry on. */
class CrashAtEveryStepTest {
    private static final Edit EDIT = new Edit(Map.of("new", 1L, "file-8", 2L), Set.of("file-7"));
    private static final CommitOptions KEYED = CommitOptions.NONE.withIdempotencyKey("key");
    private static final Set<String> DEAD_FILES = Set.of("file-1", "file-2", "file-3");
    private static final long OLDEST_RETAINED = 22;

    /** What a client does, and does again after a crash. */
    enum Work {
        INLINE_COMMIT(node -> node.send(EDIT, KEYED)),
        STORED_COMMIT(node -> node.table().commit(node.stored(EDIT), KEYED)),
        MERGE(CrashAtEveryStepTest::merge),
        CHECKPOINT(node -> node.table().checkpoint(false)),
        FULL_CHECKPOINT(node -> node.table().checkpoint(true)),
        COMPACTION(CrashAtEveryStepTest::compact),
        CLEANUP(node -> lead(node).clean()),
        VACUUM(node -> node.table().vacuum().run(false, path -> {}));

        @SuppressWarnings("ImmutableEnumChecker")
        final Consumer<Cluster.Node> run;

        Work(Consumer<Cluster.Node> run) {
            this.run = run;
        }

        boolean takesAVersion() {
            return compareTo(MERGE) <= 0;
        }
    }

    @ParameterizedTest
    @EnumSource
    void thePromisesHoldAfterAPowerCut(Work work) {
        atEveryStep(work, cluster -> cluster.store.losePower());
    }

    @ParameterizedTest
    @EnumSource
    void whatIsServedAfterACrashSurvivesAPowerCut(Work work) {
        atEveryStep(work, cluster -> {
            long served = cluster.start().version();
            cluster.store.losePower();
            assertThat(cluster.start().version()).isEqualTo(served);
        });
    }

    @ParameterizedTest(name = "folder lost: {0}")
    @ValueSource(booleans = {false, true})
    void aDropAndTheNextCreateTakeEffectOnceAndStaySo(boolean isFolderLost) {
        try (Cluster start = new Cluster(Cluster.DEFINITION)) {
            start.start().append(4);
            String first = start.start().table().id();
            if (isFolderLost) {
                start.store.objects().delete(start.objects(""));
            }
            int step = 0;
            for (boolean crashed = true; crashed; step++) {
                try (Cluster cluster = start.fork()) {
                    Cluster.Node node = cluster.start();
                    node.store.crashAt(step, any -> true);
                    crashed = catchThrowableOfType(SimulatedCrash.class, () -> reuseName(node)) != null;
                    String served = idOrRefusal(cluster.start());
                    if (!served.equals(first)) {
                        cluster.store.objects().delete(cluster.store.objects().list("t/", "", 1000));
                    }
                    cluster.store.losePower();
                    assertThat(idOrRefusal(cluster.start()))
                            .as("after step %d", step)
                            .isEqualTo(served);

                    String next = reuseName(cluster.start());
                    assertThat(served).isIn(isFolderLost ? "CORRUPT" : first, "NOT_FOUND", next);
                    assertThat(reuseName(cluster.start())).isEqualTo(next);
                    cluster.start().send(Edit.add("a", 1), KEYED);
                    assertThat(cluster.start().files(At.newest())).containsOnlyKeys("a");
                }
            }
            assertThat(step).isGreaterThan(20);
        }
    }

    private static String reuseName(Cluster.Node node) {
        node.table().drop("drop");
        return node.ledger
                .create(TableFixture.NAME, Cluster.DEFINITION, "create")
                .id();
    }

    private static String idOrRefusal(Cluster.Node node) {
        try {
            return node.table().id();
        } catch (LedgerlineException e) {
            return e.code().name();
        }
    }

    private static void atEveryStep(Work work, Consumer<Cluster> afterCrash) {
        try (Cluster start = prepared()) {
            int step = 0;
            for (boolean crashed = true; crashed; step++) {
                try (Cluster cluster = start.fork()) {
                    crashed = crashes(cluster.start(), work, step);
                    afterCrash.accept(cluster);
                    carryOn(cluster, work, crashed);
                } catch (AssertionError | LedgerlineException e) {
                    throw new AssertionError(work + " was cut off at step " + step, e);
                }
            }
            assertThat(step).isGreaterThan(20);
        }
    }

    /** A table with a checkpoint, compactions, a cleanup and a vacuum all due. */
    private static Cluster prepared() {
        Cluster cluster = new Cluster(Cluster.DEFINITION);
        Cluster.Node node = cluster.start();
        node.append(9);
        node.commit(new Edit(Map.of(), DEAD_FILES));
        node.append(3);
        node.table().checkpoint(true);
        node.append((int) OLDEST_RETAINED - 13);
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        node.append(12);
        node.commit(Edit.remove("file-4"));
        node.commit(Edit.add("file-5", 50));
        return cluster;
    }

    private static boolean crashes(Cluster.Node node, Work work, int step) {
        node.store.crashAt(step, any -> true);
        try {
            work.run.accept(node);
            return false;
        } catch (SimulatedCrash e) {
            return true;
        }
    }

    private static void carryOn(Cluster cluster, Work work, boolean crashed) {
        Cluster.Node node = cluster.start();
        boolean landed = work.takesAVersion() && (!crashed || node.version() > cluster.model.version());
        if (landed) {
            cluster.model.apply(EDIT);
        }
        assertRetainedVersions(cluster, node);

        work.run.accept(node);
        if (work.takesAVersion() && !landed) {
            cluster.model.apply(EDIT);
        }
        assertDone(cluster, node, work);
        node.append(3);
        assertThat(node.ledger.status()).allMatch(table -> table.maintenanceFailures() == 0);
        assertRetainedVersions(cluster, cluster.start());
        cluster.assertDurable();
    }

    private static void assertRetainedVersions(Cluster cluster, Cluster.Node node) {
        node.assertCurrent();
        for (long version = OLDEST_RETAINED; version <= cluster.model.version(); version++) {
            assertThat(node.files(At.version(version))).isEqualTo(cluster.model.at(version));
            assertThat(cluster.model.at(version).keySet())
                    .allMatch(path -> path.equals("new") || cluster.hasDataFile(path));
        }
        assertThat(node.table().log().head().peek().upkeep().hasDiverged())
                .as("a half-written object was met")
                .isFalse();
    }

    private static void assertDone(Cluster cluster, Cluster.Node node, Work work) {
        TableInfo table = node.table().describe(At.newest());
        assertThat(table.version()).isEqualTo(cluster.model.version());
        switch (work) {
            case CHECKPOINT, FULL_CHECKPOINT ->
                assertThat(table.lastCheckpoint()).isEqualTo(table.version());
            case COMPACTION -> assertThat(table.runs()).isLessThan(5);
            case CLEANUP -> assertThat(cluster.objects(cluster.slotName(10))).isEmpty();
            case VACUUM -> assertThat(DEAD_FILES).noneMatch(cluster::hasDataFile);
            default -> assertThat(node.files(At.newest())).containsKey("new");
        }
    }

    /** Finishes the merge that is open, or else opens one unless its commit is in the history. */
    private static void merge(Cluster.Node node) {
        Merges merges = node.table().merges();
        if (node.table().history(Long.MAX_VALUE, 1).get(0).operation().equals("merge")) {
            assertThat(merges.list()).isEmpty();
            return;
        }
        MergeInfo merge = merges.list().stream().findAny().orElseGet(() -> merges.open(MergeRequest.of(null, 2)));
        for (int task : merge.missingTasks()) {
            node.handIn(
                    merge.id(), task, task == 0 ? new Edit(EDIT.adds(), Set.of()) : new Edit(Map.of(), EDIT.removes()));
        }
        merges.commit(merge.id());
    }

    private static void compact(Cluster.Node node) {
        Ledger ledger = lead(node);
        boolean worked = true;
        while (worked) {
            worked = ledger.compactDue();
        }
    }

    private static Ledger lead(Cluster.Node node) {
        node.table().router().takeOver(node.table().log().current());
        return node.ledger;
    }
}
