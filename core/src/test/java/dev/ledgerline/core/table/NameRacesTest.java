package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static dev.ledgerline.core.table.TableFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.FolderLogs;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Creates, drops and replacements, beside each other and beside whatever else is under way. */
class NameRacesTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aConditionalDropThatLostARaceKeepsItsConflict() {
        Node node = cluster.start();
        Node writer = cluster.start();
        node.store.at(
                0,
                Kind.CREATE.of("/keys/"),
                () -> TableFixture.commit(writer.table(), Edit.add("a", 1), true, CommitOptions.NONE));

        assertRefused(ErrorCode.CONFLICT, () -> node.table().drop("key", 0L));
        assertRefused(ErrorCode.CONFLICT, () -> node.table().drop("key", 0L));
    }

    @Test
    void aConflictOutlastsItsTable() {
        Node node = cluster.start();
        node.ledger.create("taken", Cluster.DEFINITION);
        for (int copy = 0; copy < 2; copy++) {
            assertRefused(ErrorCode.CONFLICT, () -> node.table().renameTo("taken", "rename"));
            assertRefused(ErrorCode.CONFLICT, () -> node.table().drop("drop", 7L));
            node.table().drop("another");
        }
    }

    @Test
    void onlyTheFirstTableOfANameHasItsFolder() {
        Node node = cluster.start();
        List<String> locations = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            locations.add(node.table().describe(At.newest()).location());
            node.table().drop();
            node.ledger.create(NAME, Cluster.DEFINITION);
        }

        assertThat(locations).doesNotHaveDuplicates().startsWith("memory/t");
        assertThat(locations.subList(1, 3)).noneMatch(path -> Catalog.isName(path.substring("memory/".length())));
        assertThat(node.ledger.tables()).containsExactly(NAME);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whoeverMeetsTheSealOfADeadProcessPublishesItBeforeAnswering(boolean remote) {
        Node dropper = start(cluster, "dropper", remote);
        Node reader = start(cluster, "reader", remote);
        dropper.append(2);
        reader.assertCurrent();
        dropper.store.crashAt(0, Kind.CREATE.of(Catalog.nameOf(NAME, 1)));
        assertThat(outcomeOf(() -> drop(dropper, "key"))).isEqualTo("crash");

        assertRefused(ErrorCode.NOT_FOUND, reader::version);

        assertThat(cluster.store.isDurable(Catalog.nameOf(NAME, 1))).isTrue();
        removeFolder(cluster, NAME);
        assertRefused(ErrorCode.NOT_FOUND, cluster.start()::version);
        drop(cluster.start(), "key");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSealThatIsRemovedBeforeAnyoneHasMetItLeavesADamagedTableThatAnotherDropEnds(boolean remote) {
        Node dropper = start(cluster, "dropper", remote);
        Node reader = start(cluster, "reader", remote);
        dropper.append(2);
        reader.assertCurrent();
        dropper.store.crashAt(0, Kind.CREATE.of(Catalog.nameOf(NAME, 1)));
        assertThat(outcomeOf(() -> drop(dropper, "first"))).isEqualTo("crash");

        removeFolder(cluster, NAME);

        assertRefused(ErrorCode.CORRUPT, cluster.start()::version);
        drop(cluster.start(), "second");
        assertRefused(ErrorCode.NOT_FOUND, reader::version);
        reader.ledger.create(NAME, Cluster.DEFINITION);
        assertRefused(ErrorCode.NOT_FOUND, () -> drop(cluster.start(), "first"));
        assertThat(reader.version()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCoordinatorThatMissedTheDropGoesOnWithTheNextTable(boolean remote) {
        List<Node> stale =
                List.of(start(cluster, "a", remote), start(cluster, "b", remote), start(cluster, "c", remote));
        stale.get(0).append(2);
        stale.forEach(Node::assertCurrent);
        Node other = start(cluster, "other", remote);
        String oldId = other.table().id();
        other.table().drop();
        other.ledger.create(NAME, Cluster.DEFINITION);
        byte[] lines = Edit.add("new", 1).jsonLines(true);

        assertThat(stale.get(0).version()).isZero();
        assertThat(stale.get(1)
                        .table()
                        .commitLines(lines, lines.length, CommitOptions.NONE)
                        .version())
                .isEqualTo(1);
        assertRefused(
                ErrorCode.NOT_FOUND,
                () -> stale.get(2).ledger.table(NAME, oldId).commitLines(lines, lines.length, CommitOptions.NONE));
        assertThat(stale.get(2).files(At.newest())).containsOnlyKeys("new");
    }

    @Test
    void twoCopiesOfACreateAgreeWhateverHappensToTheNameBetweenThem() {
        List<Object> outcomes = new ArrayList<>();
        for (boolean isFree : List.of(true, false)) {
            atEveryStep((fork, meanwhile) -> {
                if (isFree) {
                    drop(fork.start(), null);
                }
                Node paused = fork.start();
                Node other = fork.start();
                outcomes.clear();
                meanwhile.accept(paused, () -> {
                    outcomeOf(() -> drop(other, null));
                    outcomes.add(outcomeOf(() -> create(other, "key")));
                    outcomeOf(() -> drop(other, null));
                });
                outcomes.add(outcomeOf(() -> create(paused, "key")));
                outcomes.add(outcomeOf(() -> create(fork.start(), "key")));

                assertThat(outcomes).containsOnly(outcomes.get(0));
                assertThat(outcomes.size() == 2 || fork.start().ledger.tables().isEmpty())
                        .isTrue();
            });
        }
    }

    @Test
    void ofTwoFirstCreatesOneWinsTheNamesFolderAndTheOtherLeavesNoLog() {
        atEveryStep((fork, meanwhile) -> {
            Node paused = fork.start();
            List<Object> outcomes = new ArrayList<>();
            meanwhile.accept(
                    paused,
                    () -> outcomes.add(outcomeOf(() -> {
                        Table table = fork.start().ledger.create("new", Cluster.DEFINITION);
                        TableFixture.commit(table, Edit.add("a", 1), true, CommitOptions.NONE);
                        return table.id();
                    })));
            outcomes.add(outcomeOf(
                    () -> paused.ledger.create("new", Cluster.DEFINITION).id()));

            Table winner = fork.start().ledger.table("new");
            assertThat(outcomes).contains(winner.id()).isSubsetOf(winner.id(), ErrorCode.CONFLICT);
            assertThat(winner.folder().location()).isEqualTo("memory/new");
            assertThat(winner.folder().folders("_ledgerline/")).hasSize(2).contains("log");
        });
    }

    @Test
    void aFirstCreateIsNotDamagedByTheRemovalOfItsRivalsFolder() {
        atEveryStep((fork, meanwhile) -> {
            Node paused = fork.start();
            meanwhile.accept(
                    paused,
                    () -> outcomeOf(() -> {
                        fork.start().ledger.create("new", Cluster.DEFINITION).drop();
                        removeFolder(fork, "new");
                        return true;
                    }));

            Object outcome = outcomeOf(
                    () -> paused.ledger.create("new", Cluster.DEFINITION).id());

            Ledger later = fork.start().ledger;
            if (later.tables().contains("new")) {
                assertThat(outcome).isEqualTo(later.table("new").id());
            } else {
                assertThat(outcome).isIn(ErrorCode.BUSY, ErrorCode.OUTCOME_UNKNOWN);
            }
        });
    }

    @Test
    void aFirstCreateThatHasOnlyBegunIsNotTakenForATableOfAnOldFormat() {
        atEveryStep((fork, meanwhile) -> {
            Node paused = fork.start();
            meanwhile.accept(paused, () -> new FolderLogs(fork.store.under("new")).shutOutOldFormats());

            Table created = paused.ledger.create("new", Cluster.DEFINITION);

            assertThat(created.folder().location()).isEqualTo("memory/new");
        });
    }

    @Test
    void aDropThatIsPausedAtAnyStepEndsOneTableAtMost() {
        atEveryStep((fork, meanwhile) -> {
            Node paused = fork.start();
            List<String> next = new ArrayList<>();
            meanwhile.accept(paused, () -> {
                drop(fork.start(), "key");
                removeFolder(fork, NAME);
                next.add(create(fork.start(), null));
            });

            drop(paused, "key");

            assertThat(fork.start().ledger.tables()).hasSameSizeAs(next);
            next.forEach(id -> assertThat(fork.start().table().id()).isEqualTo(id));
        });
    }

    @Test
    void aDropAtAVersionAndACommitNeverBothSucceed() {
        atEveryStep((fork, meanwhile) -> {
            Node paused = fork.start();
            List<Object> commits = new ArrayList<>();
            meanwhile.accept(
                    paused,
                    () -> commits.add(outcomeOf(() -> fork.start().send(Edit.add("a", 1), CommitOptions.NONE))));

            Object dropped = outcomeOf(() -> {
                paused.table().drop("key", 0L);
                return true;
            });

            assertThat(dropped).isEqualTo(commits.contains(1L) ? ErrorCode.CONFLICT : true);
            assertThat(fork.start().ledger.tables()).hasSize(commits.contains(1L) ? 1 : 0);
        });
    }

    @Test
    void aTableWhoseFolderWasRemovedStopsUntilItIsDropped() {
        cluster.start().append(4);
        removeFolder(cluster, NAME);
        Node node = cluster.start();

        assertRefused(ErrorCode.CORRUPT, node::version).hasMessageContainingAll("recover --replace", "drop it");
        assertRefused(ErrorCode.CORRUPT, () -> node.send(Edit.add("a", 1), CommitOptions.NONE));
        assertRefused(ErrorCode.CONFLICT, () -> create(node, null)).hasMessageContaining("drop it");
        assertRefused(ErrorCode.CORRUPT, () -> node.table().drop(null, 4L));
        assertRefused(
                ErrorCode.NOT_FOUND,
                () -> node.ledger.table(NAME, "an earlier one").describe(At.newest()));
        assertThat(cluster.objects("")).isEmpty();

        drop(node, "key");
        create(node, null);
        assertThat(node.version()).isZero();
    }

    @ParameterizedTest(name = "lost: {0}")
    @ValueSource(booleans = {false, true})
    void aRecordThatIsLostOrDamagedIsReadFromItsCopy(boolean isLost) {
        Node running = cluster.start();
        drop(running, null);
        String id = create(running, null);
        running.append(1);
        if (isLost) {
            cluster.store.objects().delete(List.of(Catalog.nameOf(NAME, 2)));
        } else {
            cluster.store.objects().flipBit(Catalog.nameOf(NAME, 2), 20);
        }

        running.append(1);
        cluster.start().assertCurrent();
        assertRefused(ErrorCode.CONFLICT, () -> create(cluster.start(), null));
        cluster.start().ledger.table(NAME, id).drop();
        assertThat(running.ledger.tables()).isEmpty();
    }

    @Test
    void aWriterThatKeepsTheOldLocationIsRefused() {
        Node node = cluster.start();
        drop(node, null);
        String id = create(node, null);
        for (String name : List.of("t/old", "t/both", cluster.dataFile("both"), cluster.dataFile("a"))) {
            cluster.store.objects().create(name, ByteBuffer.allocate(1));
        }

        assertRefused(
                        ErrorCode.BAD_REQUEST,
                        () -> node.send(new Edit(Map.of("a", 1L, "old", 1L), Set.of()), CommitOptions.NONE))
                .hasMessageContaining(node.table().folder().location());
        assertRefused(
                ErrorCode.BAD_REQUEST,
                () -> TableFixture.commit(node.ledger.table(NAME, id), Edit.add("old", 1), true, CommitOptions.NONE));
        assertThat(node.send(new Edit(Map.of("both", 1L, "nowhere", 1L), Set.of()), CommitOptions.NONE))
                .isEqualTo(1);
    }

    @Test
    void theRepeatOfACommitThatHasLandedIsAnsweredWhereverItsFilesLie() {
        Node node = cluster.start();
        drop(node, null);
        create(node, null);
        CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("key");
        long version = node.send(Edit.add("a", 1), keyed.withEpoch("app", 1));
        cluster.store.objects().create("t/a", ByteBuffer.allocate(1));

        assertThat(cluster.start().send(Edit.add("a", 1), keyed)).isEqualTo(version);
        assertThat(node.send(Edit.add("a", 1), CommitOptions.NONE.withEpoch("app", 1)))
                .isEqualTo(version);
        assertRefused(ErrorCode.BAD_REQUEST, () -> node.send(Edit.add("a", 1), CommitOptions.NONE));
    }

    @Test
    void readersSeeTheOldTableOrItsReplacementWhereverTheReplacerDies() {
        cluster.start().append(2);
        atEveryStep((fork, meanwhile) -> {
            Node replacer = fork.start();
            Node reader = fork.start();
            String oldId = reader.table().id();
            CatalogRecord last = newest(replacer);
            Placement prepared = prepare(replacer);
            List<String> seen = new ArrayList<>();
            meanwhile.accept(replacer, () -> {
                seen.add(reader.table().id());
                replacer.store.losePower();
            });
            outcomeOf(() -> bind(replacer, last, prepared, 2));

            assertThat(fork.start().table().id()).isIn(seen.contains("new") ? List.of("new") : List.of(oldId, "new"));
            bind(fork.start(), last, prepared, 2);
            assertThat(fork.start().table().id()).isEqualTo("new");
        });
    }

    @Test
    void aReplacementConflictsIfTheTableOrTheNameHasMovedOn() {
        Node node = cluster.start();
        node.append(2);
        CatalogRecord last = newest(node);
        Placement prepared = prepare(node);

        assertRefused(ErrorCode.CONFLICT, () -> bind(node, last, prepared, 1));
        node.append(1);
        drop(node, null);
        assertRefused(ErrorCode.CONFLICT, () -> bind(node, last, prepared, 3));
        assertThat(node.ledger.highestVersion(NAME)).isEqualTo(-1);
    }

    @Test
    void aDamagedLogTellsItsHighestVersionAndIsReplacedWithoutASeal() {
        Node writer = cluster.start();
        writer.append(3);
        writer.commit(Edit.add("a", 1));
        long damaged = writer.table().log().head().peek().slot();
        writer.commit(Edit.add("b", 1));
        cluster.store.objects().flipBit(cluster.logFolder() + cluster.slotName(damaged), 20);
        Node node = cluster.start();

        assertThat(node.ledger.highestVersion(NAME)).isEqualTo(5);
        bind(node, newest(node), prepare(node), 5);
        assertThat(node.table().id()).isEqualTo("new");
    }

    /** Runs a story once for each store step of the process that it names, which stands still there while the rest happens. */
    private void atEveryStep(BiConsumer<Cluster, BiConsumer<Node, Runnable>> story) {
        int step = 0;
        for (AtomicBoolean paused = new AtomicBoolean(true); paused.getAndSet(false); step++) {
            int skipped = step;
            try (Cluster fork = cluster.fork()) {
                story.accept(
                        fork,
                        (node, others) -> node.store.at(skipped, any -> true, () -> {
                            paused.set(true);
                            others.run();
                        }));
            } catch (AssertionError | LedgerlineException e) {
                throw new AssertionError("paused at step " + step, e);
            }
        }
        assertThat(step).isGreaterThan(10);
    }

    private static Object outcomeOf(Supplier<Object> request) {
        try {
            return request.get();
        } catch (LedgerlineException e) {
            return e.code();
        } catch (SimulatedCrash e) {
            return "crash";
        }
    }

    private static Node start(Cluster in, String address, boolean remote) {
        return remote ? in.startRemote(address) : in.start(address);
    }

    private static String create(Node node, String key) {
        return node.ledger.create(NAME, Cluster.DEFINITION, key).id();
    }

    private static boolean drop(Node node, String key) {
        node.table().drop(key);
        return true;
    }

    private static CatalogRecord newest(Node node) {
        return new Catalog(node.store, node.resources.resources()).newest(NAME);
    }

    private static Placement prepare(Node node) {
        Placement placement = Placement.of(NAME, false, "00000000000000aa");
        TableLog log = TableLog.open(node.store, Binding.unpublished(NAME, placement), node.resources.resources());
        log.takeover().attempt(log.head().current(), "");
        log.sequencer().submit(draft -> List.of(new Entry.Created("new", Cluster.DEFINITION, log.nowMillis(), "key")));
        return placement;
    }

    private static boolean bind(Node node, CatalogRecord last, Placement prepared, long highestOldVersion) {
        node.ledger.bind(NAME, last, prepared, "new", "key", highestOldVersion);
        return true;
    }

    private static void removeFolder(Cluster in, String location) {
        in.store.objects().delete(in.store.objects().list(location + "/", "", Integer.MAX_VALUE));
    }
}
