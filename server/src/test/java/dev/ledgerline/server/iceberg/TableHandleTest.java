package dev.ledgerline.server.iceberg;

import static dev.ledgerline.server.Served.adds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.server.Served;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables of one catalog object that has a token. Each version adds one file. */
class TableHandleTest {
    private static final String ADMIN_LINE = "admin the-token-of-the-admin\n";
    private static final String[] ADMIN = {"Authorization: Bearer the-token-of-the-admin"};
    private static final String READER = "the-token-of-a-reader";
    private static final String JAVA = "X-Client-Version: Apache Iceberg";
    private static final String TABLES = "/iceberg/v1/namespaces/default/tables/";

    @AutoClose
    private final RESTCatalog catalog = new RESTCatalog();

    @AutoClose
    private Served served;

    private int files;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        Path tokens = Files.writeString(folder.resolve("tokens"), ADMIN_LINE + "read " + READER);
        served = new Served(folder, config -> config.withTokenFile(tokens));
        catalog.initialize(
                "test",
                Map.of(
                        "uri",
                        served.url() + "/iceberg",
                        "token",
                        READER,
                        "io-impl",
                        "org.apache.iceberg.inmemory.InMemoryFileIO"));
        served.create("t", ADMIN);
        append();
    }

    @Test
    void eachStaysAtItsVersionUntilItIsRefreshed() throws IOException {
        Table first = load();
        Table twin = load();
        append();
        Table second = load();
        assertThat(List.of(planned(first), planned(twin), planned(second))).containsExactly(1L, 1L, 2L);

        append();
        first.refresh();
        append();
        load();
        assertThat(List.of(planned(first), planned(twin), planned(second))).containsExactly(3L, 1L, 2L);
    }

    @Test
    void oneFromBeforeADropIsRefusedAlthoughTheNextTableWasLoaded() throws IOException {
        Table dropped = load();
        served.send("DELETE /v1/tables/t", "", ADMIN);
        served.create("t", ADMIN);

        assertThat(planned(load())).isZero();
        assertThatThrownBy(() -> planned(dropped)).hasMessageContaining("Load it again");
    }

    @Test
    void hundredsOfThemNeitherOverfillARequestNorFallBehindTheirRefresh() throws IOException {
        List<Table> tables = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            tables.add(load());
        }
        append();
        tables.forEach(Table::refresh);
        for (Table table : tables) {
            assertThat(planned(table)).isEqualTo(2);
        }

        Table later = load();
        append();
        load();
        assertThat(planned(later)).isEqualTo(2);
    }

    @Test
    void oneWhoseCookieHasGivenWayFailsOnceALaterVersionWasLoaded() throws IOException {
        List<Table> tables = Stream.generate(this::load).limit(40).toList();
        for (Table table : tables) {
            append();
            table.refresh();
        }

        assertThatThrownBy(() -> planned(tables.get(0))).hasStackTraceContaining("Invalid partition specId");
        assertThat(planned(tables.get(39))).isEqualTo(41);
    }

    @Test
    void oneWhoseCookiesAreDroppedMustNameItsVersion() {
        String shown = "Authorization: Bearer " + handlesToken();
        append();
        served.get(TABLES + "t", shown, JAVA).expect(200);

        assertThat(served.send("POST " + TABLES + "t/plan", "{}", shown, JAVA)
                        .expect(400)
                        .json()
                        .toString())
                .contains("lacks the cookie");
        assertThat(served.send("POST " + TABLES + "t/plan", "{\"snapshot-id\":2}", shown, JAVA)
                        .json()
                        .get("file-scan-tasks"))
                .hasSize(2);
    }

    @Test
    void aHandlesTokenAllowsNoMoreThanItsCatalogsAndEndsWithIt() throws IOException {
        String token = handlesToken();
        String shown = "Authorization: Bearer " + token;
        served.create("t2", ADMIN);

        assertThat(token).doesNotContain(READER);
        served.get(TABLES + "t", shown).expect(200);
        served.send("POST " + TABLES + "t", "{}", shown).expect(403);
        served.get(TABLES + "t2", shown).expect(401);
        served.get(TABLES + "t/../t2", shown).expect(404);
        served.get("/v1/tables/t", shown).expect(401);
        served.get(TABLES + "t2", shown.replace("2f74~", "2f7432~")).expect(401);

        Files.writeString(served.config().tokenFile(), ADMIN_LINE);
        Served.await("the revocation", () -> served.get(TABLES + "t", shown).status() == 401);
    }

    private String handlesToken() {
        return served.get(TABLES + "t", "Authorization: Bearer " + READER, JAVA)
                .json()
                .at("/config/token")
                .asText();
    }

    private void append() {
        served.commit("/v1/tables/t", adds(files, ++files), ADMIN);
    }

    private Table load() {
        return catalog.loadTable(TableIdentifier.of("default", "t"));
    }

    private static long planned(Table table) throws IOException {
        try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
            return StreamSupport.stream(tasks.spliterator(), false).count();
        }
    }
}
