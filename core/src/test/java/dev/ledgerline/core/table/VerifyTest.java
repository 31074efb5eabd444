package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreStep;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VerifyTest {
    /** More than a replay could hold without folding. */
    private static final int LONG_LOG = 4000;
    /** Enough for several legs. */
    private static final int COMMITS = 1500;

    @Test
    void verifyingALongLogWritesNothingToTheStore() {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION)) {
            fixture.commitRandom(LONG_LOG);
            fixture.settle();
            List<String> before = fixture.objects("");

            assertThat(fixture.table().verify().problems()).isEmpty();

            assertThat(fixture.objects("")).isEqualTo(before);
        }
    }

    @Test
    void verifyingLeavesTheStoresConnectionsToRequests() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            cluster.start().append(7);
            Cluster.Node node = cluster.start();
            node.assertCurrent();
            List<IoClass> classes = new ArrayList<>();
            node.store.onEveryStep(step -> {
                if (step.name().contains("/runs/")) {
                    classes.add(IoClass.current());
                }
            });

            assertThat(node.table().verify().problems()).isEmpty();

            assertThat(classes).containsOnly(IoClass.UPKEEP);
        }
    }

    @Test
    void runsAreReadOnlyWithMemoryReservedForIt() {
        try (Cluster cluster = new Cluster(TableFixture.FILES_OPTIONAL)) {
            Cluster.Node node = cluster.start();
            node.append(20);
            node.table().checkpoint(true);
            MemoryBudget budget = node.resources.resources().memory();
            List<Long> reservedAtReads = new ArrayList<>();
            node.store.onEveryStep(step -> {
                if (StoreStep.Kind.READ_RANGE.of("runs/").test(step)) {
                    reservedAtReads.add(budget.usedBytes(Use.MAINTENANCE));
                }
            });

            assertThat(node.table().verify().problems()).isEmpty();

            long half = budget.shareBytes(Use.MAINTENANCE) / 2;
            assertThat(reservedAtReads).isNotEmpty().allMatch(bytes -> bytes > 0 && bytes <= half);
        }
    }

    @Test
    @SuppressWarnings("try")
    void verifyingIsRefusedWhileOtherWorkHoldsTheMemory() {
        try (TableFixture fixture = new TableFixture(5, TableFixture.DEFINITION)) {
            fixture.commitRandom(20);
            fixture.table().checkpoint(true);
            MemoryBudget budget = fixture.table().log().storage().resources().memory();

            try (Reservation all = budget.reserve(Use.MAINTENANCE, "other work", budget.limitBytes(Use.MAINTENANCE))) {
                assertThatThrownBy(() -> fixture.table().verify())
                        .isInstanceOfSatisfying(LedgerlineException.class, e -> assertThat(e.code())
                                .isEqualTo(ErrorCode.BUSY))
                        .hasMessageContaining("verifying a table");
            }
            assertThat(fixture.table().verify().problems()).isEmpty();
        }
    }

    @Test
    void aRootThatIsIntactButWrongIsFound() {
        try (TableFixture fixture = new TableFixture(2, TableFixture.DEFINITION)) {
            fixture.commitRandom(COMMITS);
            TableLog log = fixture.table().log();
            RootName newest = log.roots().newestFirst().findFirst().orElseThrow();
            TableState root = log.roots().read(newest);
            Snapshot fewer = new Snapshot(
                    root.files().runs().subList(0, root.files().runs().size() - 1));
            log.roots().delete(List.of(newest));
            log.roots().write(root.withLayout(root.layout().withFiles(fewer)));
            fixture.restart();

            assertThat(fixture.table().verify().problems())
                    .singleElement()
                    .asString()
                    .contains("at version " + COMMITS, "not all the same");
        }
    }

    @Test
    void lostRunsThatTheLogCanReplaceAreNoProblem() {
        try (TableFixture fixture = new TableFixture(3, TableFixture.DEFINITION)) {
            fixture.commitRandom(COMMITS);
            List<String> earlier = fixture.objects("runs/");
            fixture.table().checkpoint(true);
            fixture.store.delete(earlier);
            fixture.restart();

            assertThat(fixture.table().verify().problems()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachOnlyCopyIsNamedWhateverTheProcessHasCached(boolean isFarAway) {
        try (Cluster cluster = new Cluster(TableFixture.FILES_OPTIONAL)) {
            Cluster.Node node = isFarAway ? cluster.startFarAway("") : cluster.start();
            node.append(3);
            node.table().commit(node.stored(Model.Edit.add("large", 1)), CommitOptions.NONE);
            node.table().commit(node.stored(Model.Edit.remove("large")), CommitOptions.NONE);
            List<String> needed = new ArrayList<>(cluster.objects("runs/"));
            node.table().checkpoint(true);
            List<String> replaceable = cluster.objects("runs/");
            String merge = node.table().merges().open(MergeRequest.of(null, 1)).id();
            node.handIn(merge, 0, Model.Edit.add("merged", 1));
            cluster.objects("runs/").stream()
                    .filter(name -> !replaceable.contains(name))
                    .forEach(needed::add);
            needed.removeIf(name -> name.endsWith(".use"));
            needed.addAll(cluster.objects("checkpoints/"));
            needed.addAll(
                    cluster.objects("log/").subList(1, cluster.objects("log/").size()));
            assertThat(node.table().verify().problems()).isEmpty();

            for (String name : needed) {
                int middle = (int) cluster.store.objects().size(name) / 2;
                cluster.store.objects().flipBit(name, middle);
                assertThat(node.table().verify().problems())
                        .as(name)
                        .anyMatch(problem -> problem.contains(
                                name.substring(cluster.logFolder().length())));
                cluster.store.objects().flipBit(name, middle);
            }
        }
    }

    @Test
    void aDeletedFileIsNotReadThroughItsOpenDescriptor(@TempDir Path folder) throws IOException {
        try (TestResources resources = TestResources.create(96 << 20, 1 << 30, Platform.system(), Cores.inline())) {
            Store store = Stores.open(folder.toString(), resources.resources());
            Ledger ledger = Ledger.embedded(store, resources.resources());
            Table table = ledger.create(TableFixture.NAME, TableFixture.DEFINITION);
            TableFixture.commit(table, Model.Edit.add("a", 1), true, CommitOptions.NONE);
            table.checkpoint(true);
            assertThat(table.verify().problems()).isEmpty();

            for (String run : store.list(TableFixture.logFolder(store) + "runs/", "", 100)) {
                Files.delete(folder.resolve(run));
            }

            assertThat(table.verify().problems()).anyMatch(problem -> problem.contains("it is missing"));
            ledger.planner().close();
        }
    }

    @Test
    void aLongWayAroundLostRootsWritesNothingEither() {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION)) {
            fixture.commitRandom(LONG_LOG);
            fixture.table().checkpoint(true);
            fixture.objects("checkpoints/").stream().skip(1).forEach(root -> fixture.store.flipBit(root, 20));
            Set<String> newest = fixture.table()
                    .log()
                    .current()
                    .layout()
                    .named()
                    .map(id -> TableFixture.logFolder(fixture.store) + id.objectName(""))
                    .collect(Collectors.toSet());
            fixture.store.delete(fixture.objects("runs/").stream()
                    .filter(name -> newest.stream().noneMatch(name::startsWith))
                    .toList());
            fixture.restart();
            List<String> before = fixture.objects("");

            assertThat(fixture.table().verify().problems())
                    .isNotEmpty()
                    .allMatch(problem -> problem.contains("checkpoints/"));

            assertThat(fixture.objects("")).isEqualTo(before);
        }
    }

    @Test
    void aLostSlotIsNamed() {
        try (TableFixture fixture = new TableFixture(4, TableFixture.DEFINITION)) {
            fixture.commitRandom(COMMITS);
            String slot = TableFixture.firstTermSlot(1200);
            fixture.store.delete(fixture.objects(slot));
            fixture.restart();

            assertThat(fixture.table().verify().problems())
                    .singleElement()
                    .asString()
                    .contains(slot);
        }
    }
}
