package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.table.Model.Edit;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TagsTest {
    private static final TableChange TAG = TableChange.ofTag("q4", 1L);
    private static final TableChange DROP = TableChange.ofTag("q4", null);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node node = cluster.start();

    @BeforeEach
    void removeAFile() {
        node.commit(Edit.add("a", 1));
        node.commit(Edit.remove("a"));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aTaggedVersionAndItsFilesOutliveTheRetentionUntilTheTagIsDropped() {
        alter(TAG, "set");
        node.outliveRetention();
        vacuum(node);

        assertThat(cluster.start().files(At.tag("q4"))).containsOnlyKeys("a");
        assertThat(cluster.hasDataFile("a")).isTrue();
        assertThatThrownBy(() -> alter(TableChange.ofTag("older", 0L), "late")).hasMessageContaining("retention");
        cluster.assertDurable();

        alter(DROP, "drop");
        vacuum(node);

        assertThatThrownBy(() -> node.files(At.tag("q4"))).hasMessageContaining("no tag");
        assertThatThrownBy(() -> node.files(At.version(1))).hasMessageContaining("retention");
        assertThat(cluster.hasDataFile("a")).isFalse();
    }

    @Test
    void aVersionThatIsTaggedAfterACleanupCanBeRestoredAfterMore() {
        node.outliveRetention();
        long tagged = node.version();
        Map<String, Long> files = node.files(At.newest());
        alter(TableChange.ofTag("q4", tagged), "set");
        node.commit(Edit.remove("file-3"));
        node.outliveRetention();
        node.outliveRetention();
        vacuum(node);

        cluster.start().table().restore(tagged, CommitOptions.NONE);

        assertThat(node.files(At.newest())).isEqualTo(files);
    }

    @Test
    void aTagNeverMovesAndALateCopyOfItsDropSparesTheNextOfItsName() {
        alter(TAG, "first");
        assertThatThrownBy(() -> alter(TableChange.ofTag("q4", 2L), "move")).hasMessageContaining("Drop it first");
        alter(DROP, "drop");
        alter(TableChange.ofTag("q4", 2L), "second");

        node.table().alter(DROP, CommitOptions.NONE.withIdempotencyKey("drop"));

        assertThat(node.table().tags()).isEqualTo(Map.of("q4", 2L));
    }

    @Test
    void aTagThatIsHeldUpWhileVacuumRunsIsRefusedOrKeepsItsFile() {
        AtomicBoolean paused = new AtomicBoolean(true);
        for (int step = 0; paused.getAndSet(false); step++) {
            try (Cluster fork = cluster.fork()) {
                Cluster.Node tagger = fork.start();
                tagger.store.at(step, any -> true, () -> {
                    paused.set(true);
                    fork.clock.advance(Cluster.RETENTION.multipliedBy(3));
                    vacuum(fork.start());
                });
                try {
                    tagger.table().alter(TAG);
                    assertThat(fork.hasDataFile("a")).isTrue();
                } catch (LedgerlineException refused) {
                    assertThat(fork.hasDataFile("a"))
                            .isEqualTo(fork.start().table().tags().containsKey("q4"));
                }
            }
        }
    }

    private void alter(TableChange change, String key) {
        node.table().alter(change, CommitOptions.NONE.withIdempotencyKey(key));
        cluster.model.apply(new Edit(Map.of(), Set.of()));
    }

    private static void vacuum(Cluster.Node on) {
        on.table().vacuum().run(false, path -> {});
    }
}
