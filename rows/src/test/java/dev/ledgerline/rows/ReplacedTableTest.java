package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table is dropped, and created again with as many versions, between two calls of a command. */
class ReplacedTableTest {
    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new TestCluster(folder);
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "register", "merge", "delete", "optimize", "query"})
    void aCommandStaysWithTheTableThatItFirstSaw(String command) {
        List<ErrorCode> refusals = new ArrayList<>();
        // A query first lists the tables.
        for (int reply = command.equals("query") ? 2 : 1; ; reply++) {
            String name = "t" + reply;
            fill(name, "old");
            AtomicInteger repliesLeft = new AtomicInteger(reply);
            try (LedgerlineClient client = LedgerlineClient.builder(cluster.coordinator.url())
                    .onReply((age, timing) -> {
                        if (repliesLeft.decrementAndGet() == 0) {
                            cluster.client.table(name).drop();
                            fill(name, "new");
                        }
                    })
                    .connect()) {
                run(command, new Rows(client), name);
            } catch (LedgerlineException e) {
                refusals.add(e.code());
            }
            if (repliesLeft.get() > 0) {
                break;
            }
            assertThat(cluster.client.table(name).describe().version()).as(name).isEqualTo(2);
            assertThat(cluster.select("SELECT count(*) FROM " + name + " WHERE age = 'new'"))
                    .containsExactly("(2,)");
        }
        assertThat(refusals).containsOnly(ErrorCode.NOT_FOUND);
    }

    private void fill(String name, String age) {
        cluster.append(name, "id,age\n1," + age + "\n");
        cluster.append(name, "id,age\n2," + age + "\n");
    }

    private void run(String command, Rows rows, String name) {
        Path source = cluster.file("id,age\n1,late\n");
        switch (command) {
            case "append" -> rows.append(name, List.of(source), AppendOptions.DEFAULTS);
            case "register" ->
                rows.register(
                        name,
                        List.of(cluster.putParquet(name, "late.parquet", "SELECT 3::BIGINT AS id, 'late' AS age")),
                        AppendOptions.DEFAULTS);
            case "merge" -> rows.merge(name, source, List.of("id"), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
            case "delete" -> rows.delete(name, "id = 1", RewriteOptions.DEFAULTS);
            case "optimize" -> rows.optimize(name, null, 1 << 20, null);
            default -> {
                try (Query query = rows.query("SELECT max(age) FROM " + name, At.newest())) {
                    query.read(result -> {
                        result.next();
                        assertThat(result.getString(1)).isEqualTo("old");
                    });
                }
            }
        }
    }
}
