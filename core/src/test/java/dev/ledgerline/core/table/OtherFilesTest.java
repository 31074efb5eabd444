package dev.ledgerline.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Sender;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A token has no rights in the store, so vacuum must not lend it any. */
class OtherFilesTest {
    private static final CommitOptions BY_TOKEN = CommitOptions.NONE.withSender(new Sender("nightly", false, false));
    private static final String PARQUET = "PAR1 rows and a footer PAR1";

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node node = cluster.start();

    @BeforeEach
    void giveTheStoreAClock() {
        cluster.store.setClock(() -> cluster.clock.nanoTime() / 1_000_000);
        cluster.store.touchAll();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "notes/contract.txt, The parties agree",
        "_SUCCESS, ''",
        "ready, ''",
        "stations.csv, PAR1;Paris;France",
        "_delta_log/00000000000000000000.json, {}",
        "_delta_log/00000000000000000010.checkpoint.parquet, " + PARQUET,
        "export/_Delta_Log/_sidecars/a.parquet, " + PARQUET
    })
    void aFileThatIsNoDataSurvivesBeingAddedAndRemoved(String path, String content) {
        store(path, content);
        addAndRemove(path);
        node.table().checkpoint(true);

        assertThat(vacuumLater(true)).isEmpty();
        assertThat(vacuumLater(false)).isEmpty();
        assertThat(cluster.hasDataFile(path)).isTrue();
    }

    @Test
    void alsoIfItIsStoredAfterTheRemoval() {
        addAndRemove("notes.txt");
        cluster.clock.advance(Duration.ofMinutes(5));
        store("notes.txt", "The parties agree");

        vacuumLater(false);
        vacuumLater(false);

        assertThat(cluster.hasDataFile("notes.txt")).isTrue();
    }

    @Test
    void alsoIfTheOperatorRemovesTheEntry() {
        store("notes.txt", "The parties agree");
        node.send(Edit.add("notes.txt", 1), BY_TOKEN);
        node.table().restore(0, CommitOptions.NONE);

        assertThat(vacuumLater(false)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"day=1/000000_0, " + PARQUET, "a.parquet, damaged", "cut, PAR1\u0015 half a page", "cut-sooner, PAR1"})
    void aDataFileGoesWhateverItsNameOrState(String path, String content) {
        store(path, content);
        addAndRemove(path);

        assertThat(vacuumLater(false)).containsExactly(path);
        assertThat(cluster.hasDataFile(path)).isFalse();
    }

    @Test
    @KnownBug(value = "write-token-can-have-files-deleted", failsWith = "the operator's own Parquet file")
    void aStrangersParquetFileSurvivesBeingAddedAndRemoved() {
        store("notes/rates.parquet", PARQUET);
        cluster.clock.advance(Duration.ofDays(30));
        addAndRemove("notes/rates.parquet");

        vacuumLater(false);

        assertThat(cluster.hasDataFile("notes/rates.parquet"))
                .as("the operator's own Parquet file")
                .isTrue();
    }

    @Test
    void aSymbolicLinkStaysAndHoldsUpNoOtherFile() {
        Cluster.Node vacuuming =
                whoseReadsFail("link", new LedgerlineException(ErrorCode.FORBIDDEN, "It is a symbolic link."));
        List<String> deleted = new ArrayList<>();

        vacuuming.table().vacuum().run(false, deleted::add);

        assertThat(deleted).containsExactly("a.parquet");
        assertThat(cluster.hasDataFile("link")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"400", "403"})
    void anUnreadableFileHoldsUpNoOtherAndGoesOnceItCanBeRead(int status) {
        IOException cause = new IOException("Status Code: " + status);
        Cluster.Node vacuuming = whoseReadsFail(
                "locked", StoreException.lasting("read", "locked", cause, ErrorCode.FORBIDDEN, "Enable the key."));

        assertThatThrownBy(() -> vacuuming.table().vacuum().run(false, path -> {}))
                .hasMessageContaining("Enable the key.");

        assertThat(cluster.hasDataFile("a.parquet")).isFalse();
        assertThat(cluster.hasDataFile("locked")).isTrue();
        assertThat(vacuumLater(false)).contains("locked");
        assertThat(cluster.hasDataFile("locked")).isFalse();
    }

    /** Starts once the removals of {@code path} and {@code a.parquet} have expired. */
    private Cluster.Node whoseReadsFail(String path, LedgerlineException failure) {
        for (String dead : List.of(path, "a.parquet")) {
            store(dead, PARQUET);
            addAndRemove(dead);
        }
        cluster.clock.advance(Duration.ofDays(2));
        Cluster.Node started = cluster.start();
        started.store.onEveryStep(step -> {
            if (Kind.READ.of(cluster.dataFile(path)).test(step)) {
                throw failure;
            }
        });
        return started;
    }

    private void store(String path, String content) {
        cluster.store.create(cluster.dataFile(path), UTF_8.encode(content));
    }

    private void addAndRemove(String path) {
        node.send(Edit.add(path, 1), BY_TOKEN);
        node.send(Edit.remove(path), BY_TOKEN);
    }

    private List<String> vacuumLater(boolean dryRun) {
        cluster.clock.advance(Duration.ofDays(2));
        List<String> deleted = new ArrayList<>();
        cluster.start().table().vacuum().run(dryRun, deleted::add);
        return deleted;
    }
}
