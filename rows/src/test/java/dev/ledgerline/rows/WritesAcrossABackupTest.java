package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.rows.append.AppendOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup takes the place of a table's folder while a command is between storing its files and its commit. */
class WritesAcrossABackupTest {
    private static final Duration RETRY_FOR = Duration.ofSeconds(30);

    @AutoClose
    private TestCluster cluster;

    @TempDir
    private Path aside;

    private Path folder;
    private final AtomicBoolean isFirst = new AtomicBoolean(true);

    @BeforeEach
    void oneRow(@TempDir Path home) {
        cluster = new TestCluster(home);
        cluster.append("t", "id\n1\n");
        folder = Path.of(cluster.client.table("t").describe().location());
    }

    @Test
    void anAppendIsNotCommittedWithoutItsFiles() throws IOException {
        backUp();
        try (Proxy proxy = new Proxy(cluster, RETRY_FOR, call -> {
            if (call.is("POST", ".*/commits") && isFirst.getAndSet(false)) {
                putBack();
                return null;
            }
            return call.forward();
        })) {
            // The first attempt may have arrived.
            assertThatThrownBy(() -> append(proxy))
                    .isInstanceOf(LedgerlineException.class)
                    .hasMessageNotContainingAny("Nothing was written", "Write the rows again");
        }

        assertThat(cluster.select("SELECT id FROM t")).containsExactly("(1,)");
    }

    @Test
    void norIfTheBackupIsPutBackInPlace() throws IOException {
        backUp();
        try (Proxy proxy = new Proxy(cluster, RETRY_FOR, call -> {
            if (call.is("POST", ".*/commits") && isFirst.getAndSet(false)) {
                deleteDataFilesThatTheBackupLacks();
                return null;
            }
            return call.forward();
        })) {
            assertThatThrownBy(() -> append(proxy)).isInstanceOf(LedgerlineException.class);
        }

        assertThat(cluster.select("SELECT id FROM t")).containsExactly("(1,)");
    }

    @Test
    void norIsItConfirmedIfTheFolderWasReplacedDuringItsCommit() throws IOException {
        backUp();
        try (Proxy proxy = new Proxy(cluster, RETRY_FOR, call -> {
            Proxy.Answer answer = call.forward();
            if (call.is("POST", ".*/commits") && isFirst.getAndSet(false)) {
                putBack();
            }
            return answer;
        })) {
            assertThatThrownBy(() -> append(proxy))
                    .isInstanceOfSatisfying(
                            LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN))
                    .hasMessageContaining("was replaced");
        }
    }

    @Test
    void aMoveThatTakesTheFilesAlongStopsNothing() throws IOException {
        try (Proxy proxy = new Proxy(cluster, RETRY_FOR, call -> {
            if (call.is("POST", ".*/commits") && isFirst.getAndSet(false)) {
                backUp();
                putBack();
                return null;
            }
            return call.forward();
        })) {
            append(proxy);
        }

        assertThat(cluster.select("SELECT id FROM t ORDER BY id")).containsExactly("(1,)", "(2,)");
    }

    private void append(Proxy proxy) {
        new Rows(proxy.client).append("t", List.of(cluster.file("id\n2\n")), AppendOptions.DEFAULTS);
    }

    private void backUp() throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            for (Path path : all.toList()) {
                Files.copy(path, aside.resolve("backup").resolve(folder.relativize(path)));
            }
        }
    }

    private void deleteDataFilesThatTheBackupLacks() throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            for (Path path :
                    all.filter(file -> file.toString().endsWith(".parquet")).toList()) {
                if (!Files.exists(aside.resolve("backup").resolve(folder.relativize(path)))) {
                    Files.delete(path);
                }
            }
        }
    }

    private void putBack() throws IOException {
        Files.move(folder, aside.resolve("old"));
        Files.move(aside.resolve("backup"), folder);
    }
}
