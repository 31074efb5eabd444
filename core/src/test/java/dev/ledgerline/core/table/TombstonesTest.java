package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.io.ByteArrayInputStream;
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
        Map<String, Long> adds = IntStream.range(0, files).boxed().collect(Collectors.toMap(i -> prefix + i, i -> 1L));
        node.commit(new Edit(adds, Set.of()));
        node.commit(new Edit(Map.of(), adds.keySet()));
        cluster.clock.advance(LONGER);
        assertThat(vacuum()).isEqualTo(files);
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
            String name = "t/_ledgerline/" + tombstones().get(0).objectNames().get(0) + suffix;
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withoutEitherCopyCommitsAndUpkeepGoOnAndDeletedFilesStayRefused(boolean isLost) {
        addRemoveAndVacuum("dead-", 3);
        damage(isLost, "", "-copy");

        node.commit(Edit.add("dead-1-new", 1));
        assertCannotAdd("dead-1");
        addRemoveAndVacuum("later-", 3);
        String firstSlot = cluster.objects("log/").get(1);
        node.outliveRetention();
        assertThat(cluster.objects("log/")).doesNotContain(firstSlot);
        assertCannotAdd("dead-1");

        cluster.clock.advance(Duration.ofDays(14));
        vacuum();
        assertThat(tombstones()).isEmpty();
    }

    @Test
    @KnownBug("deleted-file-committed-after-a-week")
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
