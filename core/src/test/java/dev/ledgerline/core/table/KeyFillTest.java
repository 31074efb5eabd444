package dev.ledgerline.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.KeyHashes;
import dev.ledgerline.api.KeyProgress;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.run.KeyReader;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.upkeep.fill.FillJob;
import dev.ledgerline.core.upkeep.fill.KeyCheck;
import dev.ledgerline.core.upkeep.fill.OvertakenFill;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No file has statistics, so one without keys is in every plan. At first the file {@code fN} holds the id N. */
class KeyFillTest {
    private static final List<String> ALL = List.of("f1", "f2", "f3");

    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION.withKeyColumns(List.of("id")));

    private final Node node = cluster.start("a");
    private final Map<String, Long> idsByPath = new ConcurrentHashMap<>();
    private final AtomicInteger reads = new AtomicInteger();

    @BeforeEach
    void addFiles() {
        add(1, 2, 3);
    }

    @Test
    void keysCountFromTheNextVersionWhateverHappensToTheRuns() {
        fill(node);

        assertThat(node.version()).isEqualTo(1);
        assertThat(cluster.start("b").table().keyProgress()).isEqualTo(new KeyProgress(0, 0, null, true, true));
        assertThat(plan(1, 2)).isEqualTo(ALL);
        node.table().checkpoint(true);
        assertThat(plan(1, 2)).isEqualTo(ALL);

        add();
        node.table().checkpoint(true);

        assertThat(plan(1, 2)).isEqualTo(ALL);
        assertThat(plan(2, 2)).containsExactly("f2");
        assertThat(node.table().verify().problems()).isEmpty();
    }

    @Test
    void verifyReadsFilledKeysThatOnlyEarlierVersionsNeed() {
        add(LongStream.range(4, 900).toArray());
        Store log = node.table().log().storage().store();
        List<String> before = log.list("runs/", "", 1000);
        fill(node);
        List<String> filled = log.list("runs/", "", 1000).stream()
                .filter(name -> name.contains(".keys") && !before.contains(name))
                .toList();
        add();
        node.table().checkpoint(true);
        log.delete(filled);

        assertThat(filled).isNotEmpty();
        assertThat(cluster.start("b").table().verify().problems()).anyMatch(problem -> problem.contains(".keys"));
    }

    @Test
    void cleanupSparesTheRunsThatOnlyTheNewestVersionsPlansNeed() {
        node.table().checkpoint(true);
        fill(node);
        for (int round = 0; round < 4; round++) {
            node.table().checkpoint(true);
            cluster.clock.advance(Cluster.RETENTION.multipliedBy(3));
            node.ledger.clean();
        }

        assertThat(plan(1, 2)).isEqualTo(ALL);
        assertThat(node.table().verify().problems()).isEmpty();
    }

    @ParameterizedTest(name = "compacted: {0}")
    @ValueSource(booleans = {false, true})
    void aPathThatIsAddedAgainInheritsNothingAndARemovedOneStaysAway(boolean isCompacted) {
        work(lease(node));
        idsByPath.put("f1", 9L);
        commit(addOf("f1") + "{\"remove\":{\"path\":\"f3\"}}");
        if (isCompacted) {
            node.table().checkpoint(true);
        }
        node.ledger.fillKeysDue();

        assertThat(plan(add(), 9)).containsExactly("f1");
        assertThat(plan(3, 3)).containsExactly("f1");
        fill(node);
        assertThat(plan(add(), 9)).containsExactly("f1");
        assertThat(plan(4, 1)).isEmpty();
        assertThat(node.table().verify().problems()).isEmpty();
    }

    @Test
    void aCommitAtAnyStepOfTheAdoptionKeepsItsOwnEntry() {
        int races = 0;
        for (int step = 0; ; step++) {
            add(1, 2, 3);
            node.table().checkpoint(true);
            work(lease(node));
            node.resources.resources().cache().clear();
            AtomicBoolean isOver = new AtomicBoolean();
            node.store.at(step, at -> !at.isWrite() && at.name().contains("runs/"), () -> {
                if (!isOver.getAndSet(true)) {
                    idsByPath.put("f1", 9L);
                    commit(addOf("f1"));
                }
            });
            node.ledger.fillKeysDue();
            if (!isOver.getAndSet(true)) {
                break;
            }
            races++;
            assertThat(plan(add(), 9)).as("step %d", step).containsExactly("f1");
        }
        assertThat(races).isGreaterThan(2);
    }

    @ParameterizedTest(name = "compacted: {0}")
    @ValueSource(booleans = {false, true})
    void soDoesOneThatComesJustBeforeTheFillsTurn(boolean isCompacted) {
        Lease lease = lease(node);
        work(lease);
        TableLog log = node.table().log();
        RunRef filled = FillJob.KIND
                .result(log.storage().store(), RunId.parse(lease.id()))
                .filled();

        OvertakenFill.submit(log, filled, 1, () -> {
            commit(addOf("f1") + "{\"remove\":{\"path\":\"f3\"}}");
            if (isCompacted) {
                node.table().checkpoint(true);
            }
        });

        assertThat(plan(add(), 3)).isEqualTo(isCompacted ? List.of("f1", "f2") : List.of("f1"));
        assertThat(node.files(At.newest())).containsOnlyKeys("f1", "f2");
    }

    @Test
    void anOpenMergeKeepsItsTasksAndCommits() {
        Merges merges = node.table().merges();
        String before = merges.open(MergeRequest.of("id = 2", 1)).id();
        fill(node);
        MergeInfo after = merges.open(MergeRequest.of("id = 2", 1));
        add(4);
        node.table().checkpoint(true);

        Node other = cluster.start("b");
        for (String merge : List.of(before, after.id())) {
            assertThat(plan(other, other.table().merges().task(merge, 0).view(), 2))
                    .isEqualTo(ALL);
        }
        assertThat(after.files()).isEqualTo(3);
        other.handIn(before, 0, Model.Edit.remove("f2"));
        assertThat(plan(merges.commit(before), 2)).containsExactly("f4");
    }

    @Test
    void aMergeStillConflictsWithTheRemovalOfAFileThatWasFilledIn() {
        String merge = node.table().merges().open(MergeRequest.of("id = 2", 1)).id();
        fill(node);
        commit("{\"remove\":{\"path\":\"f2\"}}");
        node.handIn(merge, 0, Model.Edit.add("new", 1));

        assertThatThrownBy(() -> node.table().merges().commit(merge)).hasMessageContaining("a planned file");
    }

    @Test
    void aFillAtAnyStepOfARestoreLeavesExactlyTheRestoredFiles() {
        for (int step = 0; ; step++) {
            long restored = node.version();
            add(1, 4);
            node.table().checkpoint(true);
            work(lease(node));
            AtomicBoolean isOver = new AtomicBoolean();
            node.store.at(step, at -> !at.name().contains("/log/"), () -> {
                if (!isOver.getAndSet(true)) {
                    node.ledger.fillKeysDue();
                }
            });
            node.table().restore(restored, CommitOptions.NONE);
            boolean raced = isOver.getAndSet(true);

            assertThat(node.files(At.newest())).as("step %d", step).containsOnlyKeys(ALL);
            if (!raced) {
                assertThat(step).isGreaterThan(2);
                return;
            }
        }
    }

    @Test
    void theWorkOfALostWorkerOrSequencerIsDoneAgain() {
        Lease lost = lease(node);
        cluster.clock.advance(Lease.DURATION.multipliedBy(2));
        work(lease(node));
        Node successor = cluster.start("b");
        TableFixture.takeOver(successor.table());

        fill(successor);
        work(lost);
        node.ledger.fillKeysDue();

        assertThat(plan(add(), 2)).containsExactly("f2");
        assertThat(node.table().verify().problems()).isEmpty();
    }

    @Test
    void aMissingFileIsReportedAndTriedAgainEverMoreRarely() {
        idsByPath.remove("f3");
        fill(node);
        assertThat(node.table().keyProgress()).isEqualTo(new KeyProgress(1, 1, "f3 is missing.", true, true));

        reads.set(0);
        idleFor(Duration.ofMinutes(20));
        assertThat(reads).hasValueBetween(1, 7);
        assertThat(plan(add(), 2)).containsExactly("f2", "f3");

        idsByPath.put("f3", 3L);
        idleFor(Duration.ofMinutes(30));
        assertThat(plan(add(), 2)).containsExactly("f2");
    }

    @Test
    void theCheckFindsOnlyKeysThatHideRows() {
        commit("""
                {"add":{"path":"f1","size":1,"keys":{"id":[1,5]}}}
                {"add":{"path":"f2","size":1,"keys":{"id":[1]}}}""");
        View view = node.table().read(At.newest());
        List<String> problems = new ArrayList<>();

        view.files()
                .forEach(new KeyCheck(
                        view.definition(),
                        this::open,
                        node.resources.resources().memory(),
                        problems::add)::check);

        assertThat(problems).singleElement().asString().startsWith("f2 holds values of 'id' that its keys lack");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noPlanEverChangesOrMissesAFile(long seed) {
        Random random = new Random(seed);
        Map<Long, List<String>> firstAnswers = new HashMap<>();
        Queue<Lease> leases = new ArrayDeque<>();
        for (int step = 0; step < 400; step++) {
            String path = "f" + random.nextInt(30);
            cluster.clock.advance(Duration.ofMillis(400));
            switch (random.nextInt(9)) {
                case 0, 1 -> {
                    idsByPath.put(path, random.nextLong(4));
                    commit(addOf(path));
                }
                case 2 -> commit(idsByPath.remove(path) == null ? "" : "{\"remove\":{\"path\":\"" + path + "\"}}");
                case 3 -> node.ledger.lease().ifPresent(leases::add);
                case 4 -> Optional.ofNullable(leases.poll()).ifPresent(this::work);
                case 5, 6 -> node.ledger.fillKeysDue();
                case 7 -> node.table().checkpoint(random.nextInt(4) == 0);
                default -> node.ledger.compactDue();
            }
            List<String> answer = plan(node, node.table().read(At.newest()), 2);
            assertThat(answer)
                    .isEqualTo(firstAnswers.computeIfAbsent(node.version(), version -> answer))
                    .isSubsetOf(idsByPath.keySet())
                    .containsAll(idsByPath.keySet().stream()
                            .filter(each -> idsByPath.get(each) == 2)
                            .toList());
        }
        Node fresh = cluster.start("b");
        firstAnswers.forEach(
                (version, answer) -> assertThat(plan(fresh, fresh.table().read(At.version(version)), 2))
                        .isEqualTo(answer));
        assertThat(node.table().keyProgress().filesWithoutKeys()).isLessThan(idsByPath.size());
        assertThat(node.table().verify().problems()).isEmpty();
    }

    private long add(long... ids) {
        LongStream.of(ids).forEach(id -> idsByPath.put("f" + id, id));
        return commit(LongStream.of(ids).mapToObj(id -> addOf("f" + id)).collect(Collectors.joining()));
    }

    private static String addOf(String path) {
        return "{\"add\":{\"path\":\"" + path + "\",\"size\":1}}\n";
    }

    private long commit(String lines) {
        byte[] text = lines.getBytes(UTF_8);
        return node.table().commitLines(text, text.length, CommitOptions.NONE).version();
    }

    private void fill(Node sequencer) {
        work(lease(sequencer));
        sequencer.ledger.fillKeysDue();
    }

    private Lease lease(Node sequencer) {
        return ask(sequencer).orElseThrow();
    }

    private Optional<Lease> ask(Node sequencer) {
        cluster.clock.advance(Duration.ofSeconds(2));
        return sequencer.ledger.lease().or(() -> {
            sequencer.ledger.fillKeysDue();
            return sequencer.ledger.lease();
        });
    }

    private void idleFor(Duration time) {
        for (long end = cluster.clock.nowMillis() + time.toMillis(); cluster.clock.nowMillis() < end; ) {
            ask(node).ifPresent(this::work);
        }
    }

    private void work(Lease lease) {
        Storage storage = node.table().log().storage();
        RunId id = RunId.parse(lease.id());
        FillJob.KIND.carryOut(storage.store(), id, input -> FillJob.perform(input, id.bornSlot(), storage, this::open));
    }

    private KeyReader.OpenFile open(KeyReader.FileRef file) {
        reads.incrementAndGet();
        Long id = idsByPath.get(file.path());
        if (id == null) {
            throw LedgerlineException.notFound(file.path() + " is missing.");
        }
        return new KeyReader.OpenFile() {
            /** More than any budget, so that files take turns. */
            @Override
            public long mostBytes() {
                return 1L << 30;
            }

            @Override
            public Map<String, KeyHashes> read(Consumer<String> leftOut) {
                KeyHashes keys = new KeyHashes();
                keys.add(KeyHash.of(id));
                return Map.of("id", keys);
            }
        };
    }

    /** What the sequencer and a new coordinator agree on. */
    private List<String> plan(long version, long id) {
        Node fresh = cluster.start("reader");
        List<String> paths = plan(fresh, fresh.table().read(At.version(version)), id);
        assertThat(plan(node, node.table().read(At.version(version)), id)).isEqualTo(paths);
        return paths;
    }

    private static List<String> plan(Node at, View view, long id) {
        Condition where = Condition.parse("id = " + id, view.definition());
        return TableFixture.plan(at.ledger, view, where, KeyRange.ALL).keySet().stream()
                .sorted()
                .toList();
    }
}
