package dev.ledgerline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.Product;
import dev.ledgerline.command.Product.Result;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each command, through the launcher, against a real coordinator. */
@Timeout(300)
class CommandsTest {
    private static final String HEAVY = """
            {"add":{"path":"day=2026-12-01/schwer ü.parquet","size":9,"partitionValues":{"day":"2026-12-01"},"stats":{"minValues":{"kg":900},"maxValues":{"kg":950}}}}
            """;
    private static final String LIGHT = """
            {"add":{"path":"light.parquet","size":5,"partitionValues":{"day":"2026-12-02"},"stats":{"minValues":{"kg":1},"maxValues":{"kg":2}}}}
            """;
    private static final String REMOVE_LIGHT = "{\"remove\":{\"path\":\"light.parquet\"}}\n";

    @TempDir
    static Path folder;

    private static Product product;
    private static String url;
    private String table;

    @BeforeAll
    static void startCoordinator() throws IOException {
        product = Product.in(folder);
        url = product.coordinator(product.store()).url();
        product.environment().putAll(Map.of("LEDGERLINE_COORDINATOR", url, "LC_ALL", "C"));
    }

    @AfterAll
    static void stopAll() {
        product.close();
    }

    @BeforeEach
    void createTable() throws IOException {
        table = "t" + UUID.randomUUID();
        product.output("create", table, "--schema", "day date, kg decimal(10, 2)", "--partition-by", "day");
        assertThat(commit(HEAVY + LIGHT).out()).isEqualTo("Committed version 1.\n");
    }

    @Test
    void aWriteThatHasLandedSucceedsThoughItsResultCannotBePrinted() throws Exception {
        Process commit = product.start(product.command("commit", table));
        commit.getInputStream().close();
        try (var actions = commit.getOutputStream()) {
            actions.write(REMOVE_LIGHT.getBytes(UTF_8));
        }

        assertThat(new String(commit.getErrorStream().readAllBytes(), UTF_8)).contains("Committed version 2.");
        assertThat(commit.waitFor()).isZero();
    }

    private Result commit(String actions, String... options) throws IOException {
        return product.runWithInput(
                actions,
                Stream.concat(Stream.of("commit", table), Stream.of(options)).toArray(String[]::new));
    }

    @Test
    void aNamespaceIsListedAndCommentsAreShown() throws IOException {
        product.output(
                "create", "sales.orders", "--schema=id long, kg double", "--comment=Paid", "--column-comment=id=a=\"b");
        product.output("create", "sales.eu.orders", "--schema=id long");
        assertThat(product.output("tables", "--namespace=sales")).isEqualTo("sales.orders\n");
        assertThat(product.output("describe", "sales.orders")).contains("Paid", "a=\"b");

        product.output(
                "alter",
                "sales.orders",
                "--comment=",
                "--column-comment=id=",
                "--rename-column=kg:net",
                "--column-comment=net=Weighed, dry");
        assertThat(product.output("describe", "sales.orders"))
                .contains("Weighed, dry")
                .doesNotContain("Paid", "a=");
    }

    @Test
    void committedFilesArePlannedAndExplained() throws IOException {
        assertThat(product.output("files", table, "--where", "kg > 500", "--format", "paths"))
                .isEqualTo("day=2026-12-01/schwer ü.parquet\n");
        assertThat(product.output("files", table, "--stats"))
                .contains("minValues")
                .endsWith("{\"end\":{\"version\":1,\"files\":2}}\n");
        assertThat(product.output("files", table, "--format", "count")).isEqualTo("2\n");
        assertThat(product.output("files", table, "--format", "arrow")).contains("light.parquet");
        assertThat(product.output("explain", table, "--where", "kg > 500")).contains("1 of 2 files", "kg");
    }

    @Test
    void aTableIsAlteredRestoredAndDropped() throws IOException {
        commit(REMOVE_LIGHT, "--author", "Zoë", "--operation", "tidy");
        product.output("alter", table, "--add-column", "note string", "--retention", "30d");

        Result restored = product.run("restore", table, "--version", "1", "--json");
        assertThat(restored.status()).isZero();
        assertThat(restored.out()).isEqualTo("{\"version\":4}\n");
        assertThat(restored.err()).contains("although version 1 lacked them: note.");
        assertThat(product.output("describe", table))
                .containsPattern("Live files +2")
                .contains("P30D", "note", "decimal(10,2)");
        assertThat(product.output("describe", table, "--version", "2", "--json"))
                .contains("\"liveFiles\":1");
        assertThat(product.output("history", table)).containsPattern("2 .* tidy +Zoë +0 +1");
        assertThat(product.output("tables")).contains(table);
        product.output("drop", table);
        assertThat(product.output("tables")).doesNotContain(table);
    }

    @Test
    void columnsAreRenamedDroppedAndWidenedAsOneVersion() throws IOException {
        String other = table + "_columns";
        product.output("create", other, "--schema", "id integer, a string, b date, \"x.y:z\" long, note string");
        product.output(
                "alter",
                other,
                "--rename-column",
                "a:b,b:a",
                "--rename-column",
                "\"x.y:z\":`x:y`",
                "--drop-column",
                "note",
                "--widen-column",
                "id long");

        assertThat(product.output("describe", other))
                .containsPattern("id +long")
                .containsPattern("a +date")
                .contains("x:y")
                .doesNotContain("note");
        assertThat(product.output("describe", other, "--version", "0"))
                .containsPattern("id +integer")
                .contains("note");
        assertThat(product.run("alter", other, "--rename-column", "a").status()).isNotZero();
        product.output("drop", other);
    }

    @Test
    void aVersionIsTaggedReadByItsTagAndLetGo() throws IOException {
        product.output("tag", table, "q4");
        commit(REMOVE_LIGHT);

        assertThat(product.output("tag", table)).containsPattern("q4 +1");
        assertThat(product.output("files", table, "--tag", "q4", "--format", "count"))
                .isEqualTo("2\n");
        assertThat(product.output("files", table, "--tag", "q4")).contains("light.parquet");
        assertThat(product.output("explain", table, "--tag", "q4", "--where", "kg > 500"))
                .contains("1 of 2 files");
        product.output("tag", table, "q4", "--drop");
        assertThat(product.run("describe", table, "--tag", "q4").status()).isNotZero();
    }

    @Test
    void aTableIsRenamedOnceHoweverOftenItsKeyIsRepeated() throws IOException {
        String other = table + "_renamed";
        product.output("alter", table, "--rename-to", other, "--idempotency-key", "k");
        product.output("alter", table, "--rename-to", other, "--idempotency-key", "k");

        assertThat(product.run("describe", table).status()).isNotZero();
        assertThat(product.output("files", other, "--format", "count")).isEqualTo("2\n");
        product.output("alter", other, "--rename-to", table);
    }

    @Test
    void propertiesAreSetByCreateAndChangedByAlter() throws IOException {
        String other = table + "_properties";
        product.output("create", other, "--schema", "id long", "--property", "owner=a=b", "--property", "tier=gold");
        product.output("alter", other, "--property", "isolation=serializable", "--unset-property", "tier");
        product.output("alter", other, "--add-column", "note string");

        assertThat(product.output("describe", other, "--json"))
                .contains("\"properties\":{\"isolation\":\"serializable\",\"owner\":\"a=b\"}");
        assertThat(product.output("describe", other, "--version", "0")).contains("owner=a=b", "tier=gold");
        assertThat(product.run("alter", other, "--property", "isolation=serialisable")
                        .status())
                .isNotZero();
        product.output("drop", other);
    }

    @Test
    void aPropertyThatLooksLikeASettingIsRefused() throws IOException {
        String other = table + "_settings";
        assertThat(product.run("create", other, "--schema", "id long", "--property", "delta.appendOnly=true")
                        .status())
                .isEqualTo(2);
        product.output("create", other, "--schema", "id long", "--property", "isolation=serializable");

        for (String property : List.of("retention=P30D", "upkeeep=auto", "iceberg.appends=true")) {
            assertThat(product.run("alter", other, "--property", property).status())
                    .isEqualTo(2);
        }
        assertThat(product.output("describe", other, "--json"))
                .contains("\"properties\":{\"isolation\":\"serializable\"}");
        product.output("drop", other);
    }

    @Test
    void indexAndKeyColumnsAreSetByCreateAndReplacedByAlter() throws IOException {
        String other = table + "_indexed";
        product.output(
                "create", other, "--schema", "id long, kg double", "--index-columns", "kg,id", "--key-columns", "id");
        product.output("alter", other, "--add-column", "code string", "--key-columns", "id,code");
        product.output("alter", other, "--index-columns", "");

        assertThat(product.output("describe", other, "--version", "1"))
                .containsPattern("Index columns +kg, id")
                .containsPattern("Key columns +id, code");
        assertThat(product.run("alter", other, "--key-columns", "kg").status()).isNotZero();
        assertThat(product.output("describe", other, "--json"))
                .contains("\"version\":2,", "\"indexColumns\":[],\"keyColumns\":[\"id\",\"code\"]");
        product.output("drop", other);
    }

    @Test
    void aRestoreOrAlterationIsKnownAgainByItsKey() throws IOException {
        String[] restore = {"restore", table, "--version", "1", "--idempotency-key", "undo", "--json"};
        String[] alter = {"alter", table, "--retention", "1s", "--idempotency-key", "shorten", "--json"};
        commit(REMOVE_LIGHT);
        String restored = product.output(restore);
        String[] byTime = {
            "restore", table, "--timestamp", Instant.now().toString(), "--idempotency-key", "then", "--json"
        };
        String restoredByTime = product.output(byTime);
        String altered = product.output(alter);
        for (int asked = 0;
                product.run("describe", table, "--timestamp", byTime[3]).status() == 0;
                asked++) {
            assertThat(asked).as("looks at that version before it expired").isLessThan(100);
        }

        assertThat(product.output(restore)).isEqualTo(restored);
        assertThat(product.output(byTime)).isEqualTo(restoredByTime);
        assertThat(product.output(alter)).isEqualTo(altered);
    }

    @Test
    void eachFailureHasItsOwnStatusAndNamesItsCause() throws IOException {
        assertFailure(commit(LIGHT + "{nonsense"), 2, "2");
        assertFailure(product.run("files", table, "--wher", "x"), 2, "--where");
        assertFailure(product.run("commit", table, "absent.jsonl"), 2, "absent.jsonl");
        assertFailure(product.run("fly"), 2, "no command 'fly'");
        assertFailure(product.run("coordinator", "--memory", "100MiB"), 2, "256MiB");
        assertFailure(product.run("describe", "absent"), 3, "absent");
        assertFailure(commit(LIGHT, "--version", "1"), 4, "conflict");
    }

    private static void assertFailure(Result result, int status, String cause) {
        assertThat(result.err()).startsWith("ledgerline: ").contains(cause).doesNotContain("\tat ");
        assertThat(result.status()).as(result.err()).isEqualTo(status);
        assertThat(result.out()).isEmpty();
    }

    @Test
    void aCommandRepeatedWithItsKeyChangesNothing() throws IOException {
        assertThat(commit(REMOVE_LIGHT, "--idempotency-key", "k").out()).isEqualTo("Committed version 2.\n");
        assertThat(commit(REMOVE_LIGHT, "--idempotency-key", "k").out()).isEqualTo("Committed version 2.\n");
    }

    @Test
    void followingPrintsCommitsAsTheyCome() throws IOException {
        Process follower = product.start(product.command("changes", table, "--from", "0", "--follow"));
        BufferedReader lines = follower.inputReader(UTF_8);
        assertThat(lines.readLine()).contains("\"commit\"", "\"version\":1");
        assertThat(List.of(lines.readLine(), lines.readLine())).allMatch(line -> line.contains("\"add\""));

        commit(REMOVE_LIGHT);

        assertThat(lines.readLine()).contains("\"version\":2");
        assertThat(lines.readLine()).isEqualTo(REMOVE_LIGHT.strip());
    }

    @Test
    void aMergeIsListedWithItsMissingTasksUntilItIsAbandoned() throws IOException {
        try (LedgerlineClient client = LedgerlineClient.connect(url)) {
            String id =
                    client.table(table).openMerge(MergeRequest.of("kg > 0", 3)).id();
            client.table(table).merge(id).putResult(1, Actions.none());

            assertThat(product.output("merges", table)).containsPattern(id + " +open .* 0,2 +kg > 0");
            product.output("merges", table, "--abandon", id);
            assertThat(product.output("merges", table)).doesNotContain("open");
        }
    }

    @Test
    void aPlanThatDamageCutsOffEndsAsCorrupt() throws IOException {
        AtomicBoolean isRepeat = new AtomicBoolean();
        HttpServer damaged = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        damaged.createContext("/v1/tables", exchange -> {
            boolean refuses = isRepeat.getAndSet(true);
            byte[] body =
                    (refuses ? "{\"code\":\"corrupt\",\"detail\":\"runs/7 is damaged.\"}" : LIGHT).getBytes(UTF_8);
            exchange.getResponseHeaders().add("Ledgerline-Version", "1");
            exchange.getResponseHeaders()
                    .add("Content-Type", refuses ? "application/problem+json" : "application/x-ndjson");
            exchange.sendResponseHeaders(refuses ? 500 : 200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        damaged.start();
        try {
            Result cut = product.run(
                    "files",
                    table,
                    "--coordinator",
                    "http://127.0.0.1:" + damaged.getAddress().getPort());

            assertThat(cut.err()).contains("runs/7 is damaged.", "corrupt");
            assertThat(cut.status()).isOne();
        } finally {
            damaged.stop(0);
        }
    }

    @Test
    void everyStoredObjectCanBeInspected() throws IOException {
        product.output("checkpoint", table, "--full");
        StringBuilder all = new StringBuilder();

        for (String object : product.output("inspect", table, "--store", product.store())
                .lines()
                .toList()) {
            all.append(product.output("inspect", table, object, "--store", product.store()));
        }

        assertThat(all).contains("SLOT", "ROOT", "light.parquet");
        Store store = Stores.open(product.store().toString());
        assertThat(product.output(
                        "inspect",
                        Catalog.placementOf(store, table).logFolder(store).location() + "/"
                                + SlotName.ofFence(0).objectName()))
                .contains("SLOT");
    }

    @Test
    void upgradeSwitchesAStoreOnceNoEarlierCoordinatorIsListed(@TempDir Path old) throws IOException {
        Store store = Stores.open(old.toString());
        Envelope.WITNESS.create(store, Catalog.FOLDER + "_coordinators/0000000000000004", "old:7420");

        assertThat(product.run("upgrade", "--store", store.location()).err()).contains("old:7420", "--force");
        assertThat(product.output("upgrade", "--store", store.location(), "--force"))
                .startsWith("Switched");
        assertThat(product.output("upgrade", "--store", store.location())).contains("already");
    }

    @Test
    void verifyNamesARetainedVersionThatLacksAFile() throws IOException {
        String plain = table + "-plain";
        product.output("create", plain, "--schema", "id long");
        for (String actions : List.of("{\"add\":{\"path\":\"light.parquet\",\"size\":1}}\n", REMOVE_LIGHT)) {
            assertThat(product.runWithInput(actions, "commit", plain).status()).isZero();
        }

        assertThat(product.output("verify", plain, "--data"))
                .contains("Version 2 is sound", "Version 1 is still offered, but its file light.parquet is missing")
                .isEqualTo(product.output("verify", plain, "--data", "--store", product.store()));

        Files.createFile(Path.of(product.store(), plain, "light.parquet"));
        assertThat(product.output("verify", plain, "--data")).doesNotContain("missing");
    }

    @Test
    void verifyIsNotFailedByARootThatOnlyOlderVersionsNeed() throws IOException {
        String imported = table + "-imported";
        try (LedgerlineClient client = LedgerlineClient.connect(url);
                Resources resources = Resources.temporary(96L << 20, 1L << 30)) {
            Ledger ledger = Ledger.embedded(Stores.open(product.store()), resources);
            ledger.create(imported, client.table(table).describe().definition().withRoot("retired://lake"));
            ledger.planner().close();
        }
        for (String actions : List.of(LIGHT, REMOVE_LIGHT)) {
            assertThat(product.runWithInput(actions, "commit", imported).status())
                    .isZero();
        }

        assertThat(product.output("verify", imported, "--data"))
                .contains("Version 2 is sound", "Version 1 is still offered, but its files could not be looked for");
    }

    @Test
    void verifyNamesAVersionWhoseLostFileAnImportRemoved(@TempDir Path delta) throws IOException {
        String imported = table + "-imported";
        String[] command = {"import", imported, "--store", product.store(), "--from-delta", delta.toString()};
        String[] verify = {"verify", imported, "--data", "--store", product.store()};
        Path log = Files.createDirectory(delta.resolve("_delta_log"));
        String schema = "{'type':'struct','fields':[{'name':'id','type':'long'}]}".replace("'", "\\\"");
        Files.writeString(log.resolve("%020d.json".formatted(0)), """
                {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
                {"metaData":{"id":"one","partitionColumns":[],"schemaString":"%s"}}
                {"add":{"path":"a","size":1}}
                {"remove":{"path":"never-listed","deletionTimestamp":%d}}
                """.formatted(schema, System.currentTimeMillis()));
        product.output(command);
        Files.writeString(log.resolve("%020d.json".formatted(1)), "{\"remove\":{\"path\":\"a\"}}");
        product.output(command);

        assertThat(product.output(verify)).contains("Version 1 is still offered, but its file a is missing");
        Files.createFile(delta.resolve("a"));
        assertThat(product.output(verify)).doesNotContain("missing");
    }

    @Test
    void upkeepWorksThroughACoordinatorAndOnTheStoreAlone() throws IOException {
        assertThat(product.output("checkpoint", table)).isEqualTo("Checkpointed version 1.\n");
        assertThat(product.output("checkpoint", table, "--full", "--store", product.store()))
                .isEqualTo("Checkpointed version 1.\n");
        assertThat(commit(REMOVE_LIGHT).status()).isZero();

        assertThat(product.output("verify", table)).contains("Version 2 is sound");
        assertThat(product.output("verify", table, "--store", product.store())).contains("Version 2 is sound");
        Product.Result absent = product.run("verify", table, "--data");
        assertThat(absent.status()).isOne();
        assertThat(absent.out()).contains(".parquet is missing");
        assertThat(product.run("verify", table, "--data", "--store", product.store())
                        .out())
                .isEqualTo(absent.out());
        assertThat(product.output("vacuum", table, "--dry-run")).isEmpty();
        assertThat(product.output("vacuum", table)).isEqualTo("Deleted 0 files.\n");
    }
}
