package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.cluster.Recovery;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What vacuum's memory of deleted files costs, and what it refuses. */
class TombstonesTest {
    private static final Duration LONGER = Cluster.RETENTION.plusMinutes(1);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION.withRoot("/delta"));
    private Cluster.Node node = cluster.start();

    @AfterEach
    void close() {
        cluster.close();
    }

    private long vacuum() {
        return node.table().vacuum().run(false, path -> {}).files();
    }

    private void addRemoveAndVacuum(String prefix, int files) {
        addRemoveAndVacuum(IntStream.range(0, files).mapToObj(i -> prefix + i).collect(Collectors.toSet()));
    }

    private void addRemoveAndVacuum(Set<String> paths) {
        Map<String, Long> adds = paths.stream().collect(Collectors.toMap(path -> path, path -> 1L));
        node.commit(new Edit(adds, Set.of()));
        node.commit(new Edit(Map.of(), adds.keySet()));
        cluster.clock.advance(LONGER);
        assertThat(vacuum()).isEqualTo(paths.size());
    }

    private List<RunRef> tombstones() {
        return node.table().log().current().layout().claims().stream()
                .map(Claim::ref)
                .toList();
    }

    private void assertCannotAdd(String path) {
        assertRefused(ErrorCode.CONFLICT, () -> node.send(Edit.add(path, 1), CommitOptions.NONE));
    }

    @Test
    void aPathIsRewrittenOnceForEachDoublingAndCommitsSearchFewRuns() {
        Set<RunRef> written = new HashSet<>();
        for (int round = 0; round < 32; round++) {
            addRemoveAndVacuum(round + "/", 600);
            written.addAll(tombstones());
            assertThat(tombstones()).hasSizeBetween(1, 6);
        }

        assertThat(written.stream().mapToLong(RunRef::rows).sum()).isLessThanOrEqualTo(4 * 32 * 600);
        IntStream.range(0, 32).forEach(round -> assertCannotAdd(round + "/7"));
    }

    @Test
    void anImportCannotAddADeletedFileOfTheTablesFolderButCanAddItsNamesakeUnderTheRoot() {
        addRemoveAndVacuum("copy-", 1);

        assertRefused(ErrorCode.CONFLICT, () -> adopt("{\"add\":{\"path\":\"copy-0\",\"size\":1}}\n"));
        adopt("{\"add\":{\"path\":\"copy-0\",\"size\":1,\"root\":\"/delta\"}}\n");
    }

    private void adopt(String line) {
        try (ChangeBuilder change = node.table().newChange()) {
            change.readJsonLines(new ByteArrayInputStream(line.getBytes(StandardCharsets.UTF_8)));
            node.table().adopt(change.finish(), CommitOptions.NONE);
        }
    }

    private void damage(boolean isLost, String... suffixes) {
        for (String suffix : suffixes) {
            String name =
                    cluster.logFolder() + tombstones().get(0).objectNames().get(0) + suffix;
            if (isLost) {
                cluster.store.objects().delete(List.of(name));
            } else {
                cluster.store.objects().truncate(name, 5);
            }
        }
        node = cluster.start();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTombstoneIsMendedFromItsCopy(boolean isLost) {
        addRemoveAndVacuum("dead-", 3);
        damage(isLost, "");

        assertCannotAdd("dead-1");
        node.send(Edit.add("dead-1-never-stored", 1), CommitOptions.NONE);
        assertThat(node.table().verify().problems()).isEmpty();
    }

    @Test
    void verifyNamesADamagedSecondCopyAndItsRemedyWorks() {
        addRemoveAndVacuum("dead-", 3);
        String copy = tombstones().get(0).objectNames().get(0) + "-copy";
        String stored = cluster.logFolder() + copy;
        int size = (int) cluster.store.size(stored);
        cluster.store.delete(List.of(stored));
        cluster.store.create(stored, ByteBuffer.allocate(size));

        assertThat(node.table().verify().problems()).singleElement().asString().contains(copy, "run vacuum");

        cluster.store.delete(List.of(stored));
        vacuum();
        assertThat(cluster.store.size(stored)).isEqualTo(size);
        assertThat(node.table().verify().problems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true,''", "false,''", "true,-copy", "false,-copy"})
    void vacuumRenewsEitherCopyThatIsLostOrCutShort(boolean isLost, String suffix) {
        addRemoveAndVacuum("dead-", 3);
        String name = cluster.logFolder() + tombstones().get(0).objectNames().get(0) + suffix;
        byte[] sound = cluster.store.read(name);
        damage(isLost, suffix);

        vacuum();

        assertThat(cluster.store.read(name)).isEqualTo(sound);
        assertThat(node.table().verify().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withoutEitherCopyCommitsAndUpkeepGoOnAndDeletedFilesStayRefused(boolean isLost) {
        addRemoveAndVacuum("dead-", 3);
        RunRef lost = tombstones().get(0);
        damage(isLost, "", "-copy");

        node.commit(Edit.add("dead-1-new", 1));
        assertCannotAdd("dead-1");
        addRemoveAndVacuum("later-", 3);
        String firstSlot = cluster.objects("log/").get(1);
        node.outliveRetention();
        assertThat(cluster.objects("log/")).doesNotContain(firstSlot);
        assertCannotAdd("dead-1");

        assertThat(tombstones()).hasSize(1).doesNotContain(lost);
        assertCannotAdd("later-1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoProcessesThatMendAtOnceKeepBothCopiesWhereverEitherStandsStill(boolean isLost) {
        addRemoveAndVacuum("dead-", 3);
        damage(isLost, "");
        String object = tombstones().get(0).objectNames().get(0);
        for (int skipped = 0; skipped < 40; skipped++) {
            for (boolean otherDies : List.of(false, true)) {
                try (Cluster twin = cluster.fork()) {
                    Cluster.Node first = twin.start();
                    Cluster.Node second = twin.start();
                    first.store.at(skipped, step -> step.name().contains(object), () -> {
                        if (otherDies) {
                            second.store.crashAt(0, Kind.CREATE.of(object));
                        }
                        try {
                            second.table().recoverFrom(CorruptException.missing(object));
                        } catch (SimulatedCrash died) {
                            assertThat(otherDies).isTrue();
                        }
                    });
                    first.table().recoverFrom(CorruptException.missing(object));

                    assertThat(twin.objects(object)).as("at step %d", skipped).hasSize(2);
                    twin.assertDurable();
                }
            }
        }
    }

    @Test
    void commitsThatMetTheSameLossShareOneRepair() {
        addRemoveAndVacuum("dead-", 3);
        damage(true, "");
        String object = tombstones().get(0).objectNames().get(0);
        Recovery recovery = new Recovery(node.table().log());
        List<StoreStep> steps = node.store.recordSteps();

        recovery.around(() -> {
            if (cluster.objects(object).size() == 1) {
                recovery.avoid(tombstones().get(0).id(), CorruptException.missing(object));
                steps.clear();
                throw CorruptException.missing(object);
            }
            return true;
        });

        assertThat(cluster.objects(object)).hasSize(2);
        assertThat(steps).noneMatch(step -> step.name().contains(object));
    }

    @Test
    void aNewFileThatVacuumDeletedUnderADeadNameIsRefusedHoweverLateItsCommit() {
        node.commit(Edit.add("file", 1));
        node.commit(Edit.remove("file"));
        cluster.clock.advance(LONGER);
        node.pauseAt(Kind.DELETE.of("t/file"), () -> {
            cluster.store.delete(List.of("t/file"));
            cluster.store.create("t/file");
        });
        vacuum();
        cluster.clock.advance(Duration.ofDays(14));
        vacuum();

        assertCannotAdd("file");
    }
}
