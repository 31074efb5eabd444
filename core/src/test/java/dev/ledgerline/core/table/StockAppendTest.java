package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.StreamMark;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import dev.ledgerline.core.write.commit.StockAppend;
import dev.ledgerline.core.write.commit.StockAppend.Progress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A writer that may send its files again under another key. */
class StockAppendTest {

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node node = cluster.start();
    private final Cluster.Node other = cluster.start();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aCopyOfAnAppendThatLandedSucceedsThoughItCanNoLongerBeRead() {
        append(node, "key", 0, null, files("a"));
        remove("a");

        assertThat(append(other, "key", 0, null, StockAppendTest::unreadable)).isEqualTo(CommitResult.at(1));
        assertThat(append(other, "key", 2, null, files("a"))).isEqualTo(CommitResult.at(1));
        assertThat(node.version()).isEqualTo(2);
    }

    @Test
    void aCopyThatWasHeldUpNeverLandsAfterAnotherWasRefused() {
        Supplier<Change> heldUp = () -> {
            Change checked = files("a").get();
            assertThatThrownBy(() -> append(other, "key", 0, null, StockAppendTest::unreadable))
                    .hasMessageEndingWith("The manifest is gone. " + StockAppend.FINAL);
            return checked;
        };

        assertThatThrownBy(() -> append(node, "key", 0, null, heldUp)).hasMessageEndingWith(StockAppend.FINAL);
        assertThat(node.version()).isZero();
    }

    @Test
    void noRefusalIsFinalOnceTheKeyMayHaveBeenForgotten() {
        node.commit(Edit.add("first", 1));
        append(node, "key", 1, null, files("a"));
        node.table().checkpoint(false);
        cluster.clock.advance(Cluster.DEFINITION.keyRetention().plus(Duration.ofDays(1)));
        remove("a");
        node.ledger.compactDue(Compactor.Size.SMALL);

        assertThatThrownBy(() -> append(node, "key", 1, null, files("a"))).hasMessageEndingWith("Keep the files.");
        assertThatThrownBy(() -> append(node, "key", 1, null, StockAppendTest::unreadable))
                .hasMessageEndingWith("Keep the files.");
    }

    @Test
    void filesThatComeAgainUnderAnotherKeyNeverCountTwice() {
        append(node, "first", 0, null, files("a", "b"));

        assertThat(append(other, "all", 1, null, files("a", "b")).skipped()).isTrue();
        assertThatThrownBy(() -> append(other, "some", 1, null, files("b", "c")))
                .hasMessageContaining("1 of these");
        remove("a");
        assertThatThrownBy(() -> append(other, "packed", 2, null, files("a"))).hasMessageContaining("been removed");
        assertThat(node.version()).isEqualTo(2);
    }

    @Test
    void aStreamIsFencedByItsOwnMarkAlone() {
        append(node, "1", 0, progress("kafka", null), files("a"));
        append(other, "2", 0, progress("flink", null), files("b"));

        assertThatThrownBy(() -> append(other, "3", 0, progress("kafka", null), files("c")))
                .hasMessageContaining("committed version 1");
        assertThat(append(other, "3", 1, progress("kafka", null), files("c"))).isEqualTo(CommitResult.at(3));
    }

    @Test
    void aBatchThatIsWrittenAnewIsLeftOutUntilARestoreSetsTheMarkBack() {
        append(node, "1", 0, progress("spark", 0L), files("a"));
        append(node, "2", 1, progress("spark", 1L), files("b"));
        node.table().checkpoint(false);

        assertThat(append(other, "3", 2, progress("spark", 1L), files("c")).skipped())
                .isTrue();
        assertThat(marks(cluster.start())).extracting(StreamMark::version).containsExactly(2L);
        node.table().restore(1, CommitOptions.NONE);
        assertThat(append(other, "4", 3, progress("spark", 1L), files("d"))).isEqualTo(CommitResult.at(4));
    }

    @Test
    void whenMarksAreFullThoseOfSilentStreamsGiveWayButNoBatchsNumber() {
        Map<String, String> large = Map.of("offsets", "x".repeat(100 << 10));
        append(node, "1", 0, new Progress("spark", 0L, large), files("a"));
        append(node, "2", 1, new Progress("old", null, large), files("b"));

        assertThatThrownBy(() -> append(node, "3", 2, new Progress("new", null, large), files("c")))
                .hasMessageContaining("at most 1000 Iceberg streams");
        cluster.clock.advance(Cluster.DEFINITION.retention().plusHours(1));
        append(node, "4", 2, new Progress("new", null, large), files("c"));
        append(node, "5", 3, new Progress("newer", 0L, large), files("d"));

        assertThat(other.table().describe(At.newest()).epochs()).containsOnlyKeys("spark", "new", "newer");
        assertThat(append(other, "6", 4, progress("spark", 0L), files("e")).skipped())
                .isTrue();
    }

    private static Change unreadable() {
        throw LedgerlineException.badRequest("The manifest is gone.");
    }

    private void remove(String path) {
        node.send(Edit.remove(path), CommitOptions.NONE);
    }

    private static List<StreamMark> marks(Cluster.Node at) {
        return at.table().describeWithMarks(At.newest()).marksByApp().entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    private static Progress progress(String app, @Nullable Long batch) {
        return new Progress(app, batch, Map.of("stream", app));
    }

    private Supplier<Change> files(String... paths) {
        Edit edit = new Edit(Stream.of(paths).collect(Collectors.toMap(path -> path, path -> 1L)), Set.of());
        return () -> TableFixture.build(node.table().newChange(), edit, true);
    }

    private static CommitResult append(
            Cluster.Node at, String key, long base, @Nullable Progress progress, Supplier<Change> files) {
        return at.table()
                .appendStock(files, CommitOptions.NONE.withIdempotencyKey(key), new StockAppend(base, progress, null));
    }
}
