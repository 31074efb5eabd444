package dev.ledgerline.rows;

import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.append.AppendReport;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns that input keeps in its folders' names are taken or refused, and never lost unseen. */
class FolderColumnsTest {
    private static final TextOptions UNSAID = TextOptions.DEFAULTS;

    @TempDir
    private Path folder;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private final Engine engine = Engine.open();

    @BeforeEach
    void start() {
        cluster = new TestCluster(folder);
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv", "json"})
    void aNewTableAndAQueryHaveThem(String format) throws IOException {
        List<Path> files = List.of(
                save("zip=007/day=2026-12-01/n=1/hub=a+b%2Fc%C3%B6/p." + format, "1 AS id"),
                save("zip=7/day=2026-12-02/n=-2/hub=__HIVE_DEFAULT_PARTITION__/p." + format, "2 AS id"));

        AppendReport report = append(files, UNSAID);

        assertThat(report.filesLacking()).isEmpty();
        assertThat(cluster.client.table("t").describe().schema())
                .isEqualTo(Schemas.fields("id long; zip string; day date; n long; hub string"));
        assertThat(cluster.select("FROM t"))
                .containsExactly("(1, 007, 2026-12-01, 1, a+b/cö)", "(2, 7, 2026-12-02, -2, NULL)")
                .isEqualTo(
                        cluster.select("SELECT id, zip, day, n, hub FROM " + Sql.text(folder + "/in/**/*." + format)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv", "json"})
    void theyFillTheColumnsThatAFileLacks(String format) throws IOException {
        cluster.client.create("t", table("id long; day date; seen timestamp; kg decimal(6,2)", "day"));
        List<Path> files = new ArrayList<>();
        for (int id = 1; id <= 6; id++) {
            files.add(save(
                    "run=7/DAY=2026-12-0%s/seen=2026-12-01 08%%3A00%%3A00/kg=1.25/p.%s".formatted(id, format),
                    id + " AS id"));
        }
        files.add(save("run=7/day=2026-12-07/p." + format, "7 AS id"));
        files.add(save("run=7/day=2026-12-08/kg=none/p." + format, "8 AS id, 3 AS kg"));

        AppendReport report = append(files, UNSAID);

        assertThat(cluster.select("SELECT id, day(day), hour(seen), kg FROM t WHERE id > 4"))
                .containsExactly("(5, 5, 8, 1.25)", "(6, 6, 8, 1.25)", "(7, 7, NULL, NULL)", "(8, 8, NULL, 3.00)");
        assertThat(report.filesLacking())
                .containsEntry("kg", List.of(files.get(6).toString()));
    }

    @Test
    void aFolderAboveAllTheInputMakesAColumnOnlyOnRequest() throws IOException {
        List<Path> files = List.of(save("run=7/hub=A/p.parquet", "1 AS id"), save("run=7/hub=B/p.parquet", "2 AS id"));

        assertThatThrownBy(() -> append(files, UNSAID)).hasMessageContainingAll("run=", "--folder-columns");
        assertThatThrownBy(() -> append(files, taking("hbu"))).hasMessageContaining("no file lies in a folder hbu=");
        assertThat(cluster.client.tables()).isEmpty();
        append(files, taking("hub"));
        cluster.rows.append("p", files, new AppendOptions(UNSAID, List.of("run"), Map.of(), CommitOptions.NONE));

        assertThat(cluster.select("FROM t")).containsExactly("(1, A)", "(2, B)");
        assertThat(cluster.select("FROM p")).containsExactly("(1, 7, A)", "(2, 7, B)");
    }

    @Test
    void whatTheTableCannotHoldIsRefusedUntilItIsLeftOut() throws IOException {
        cluster.client.create("t", table("id long; zip long"));
        List<Path> byHub = List.of(save("hub=A/p.csv", "1 AS id"), save("hub=B/p.csv", "2 AS id"));
        List<Path> padded = List.of(save("zip=007/p.parquet", "3 AS id"));

        assertThatThrownBy(() -> append(byHub, UNSAID))
                .hasMessageContainingAll("no column 'hub'", "--no-folder-columns");
        assertThatThrownBy(() -> append(padded, UNSAID)).hasMessageContainingAll("folder zip=", "leading zero");
        append(byHub, taking());

        assertThat(cluster.select("FROM t")).containsExactly("(1, NULL)", "(2, NULL)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv", "json"})
    void aMergeTakesKeysAndAsksAboutOtherColumns(String format) throws IOException {
        cluster.append("t", "id,hub,status,kg\n1,A,new,1\n1,B,new,1\n");
        Path file = save("hub=A/status=late/p." + format, "1 AS id, 5 AS kg");

        assertThatThrownBy(() -> merge(file, UNSAID)).hasMessageContainingAll("'status'", "--folder-columns");
        merge(file, taking("hub", "status"));
        merge(save("hub=B/p." + format, "1 AS id, 6 AS kg"), UNSAID);

        assertThat(cluster.select("FROM t")).containsExactly("(1, A, late, 5)", "(1, B, new, 6)");
    }

    @Test
    void aRegisteredFileCannotKeepAnOrdinaryColumnInItsFolder() {
        cluster.client.create("t", table("id long; day date; hub string", "day"));
        List<String> files =
                List.of(cluster.putParquet("t", "day=2026-12-01/hub=A/p.parquet", "SELECT 1::BIGINT AS id"));

        assertThatThrownBy(() -> cluster.rows.register("t", files, AppendOptions.DEFAULTS))
                .hasMessageContainingAll("'hub'", "without --register");
        cluster.rows.register("t", files, options(taking()));

        assertThat(cluster.select("FROM t")).containsExactly("(1, 2026-12-01, NULL)");
    }

    @Test
    void howeverThatFolderSpellsIt() {
        cluster.client.create("t", table("id long; home_hub string"));
        List<String> files = List.of(cluster.putParquet("t", "HomeHub=A/p.parquet", "SELECT 1::BIGINT AS id"));

        for (TextOptions text : List.of(UNSAID, taking("HomeHub"))) {
            assertThatThrownBy(() -> cluster.rows.register("t", files, options(text)))
                    .hasMessageContainingAll("'home_hub'", "without --register");
        }
    }

    private Path save(String path, String row) throws IOException {
        Path file = folder.resolve("in").resolve(path);
        Files.createDirectories(file.getParent());
        engine.execute(
                "COPY (SELECT COLUMNS(*)::BIGINT FROM (SELECT %s)) TO %s".formatted(row, Sql.text(file.toString())));
        return file;
    }

    private static TextOptions taking(String... columns) {
        return UNSAID.withFolderColumns(List.of(columns));
    }

    private static AppendOptions options(TextOptions text) {
        return new AppendOptions(text, List.of(), Map.of(), CommitOptions.NONE);
    }

    private AppendReport append(List<Path> files, TextOptions text) {
        return cluster.rows.append("t", files, options(text));
    }

    private void merge(Path file, TextOptions text) {
        cluster.rows.merge("t", file, List.of("id", "hub"), text, RewriteOptions.DEFAULTS);
    }
}
