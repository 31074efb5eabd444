package dev.ledgerline.server.iceberg;

import static dev.ledgerline.server.Served.adds;
import static dev.ledgerline.server.Served.path;
import static org.apache.iceberg.expressions.Expressions.alwaysFalse;
import static org.apache.iceberg.expressions.Expressions.alwaysTrue;
import static org.apache.iceberg.expressions.Expressions.and;
import static org.apache.iceberg.expressions.Expressions.bucket;
import static org.apache.iceberg.expressions.Expressions.equal;
import static org.apache.iceberg.expressions.Expressions.greaterThan;
import static org.apache.iceberg.expressions.Expressions.in;
import static org.apache.iceberg.expressions.Expressions.isNull;
import static org.apache.iceberg.expressions.Expressions.lessThan;
import static org.apache.iceberg.expressions.Expressions.not;
import static org.apache.iceberg.expressions.Expressions.notEqual;
import static org.apache.iceberg.expressions.Expressions.notIn;
import static org.apache.iceberg.expressions.Expressions.or;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.server.Served;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Iceberg's own client, with no setting that is Ledgerline's. */
class IcebergCatalogTest {
    private static final Namespace DEFAULT = Namespace.of("default");
    private static final RESTCatalog catalog = new RESTCatalog();

    private static Path folder;
    private static Served served;

    @BeforeAll
    static void start(@TempDir Path temporary) {
        folder = temporary;
        served = new Served(folder);
        catalog.initialize(
                "test",
                Map.of("uri", served.url() + "/iceberg", "io-impl", "org.apache.iceberg.inmemory.InMemoryFileIO"));
    }

    @AfterAll
    static void stop() throws IOException {
        catalog.close();
        served.close();
    }

    @Test
    void aTableWithoutADotIsInTheDefaultNamespace() {
        served.create("listed");
        assertThat(catalog.listNamespaces()).contains(DEFAULT);
        assertThat(catalog.listTables(DEFAULT)).contains(TableIdentifier.of(DEFAULT, "listed"));
        assertThat(catalog.tableExists(TableIdentifier.of(DEFAULT, "absent"))).isFalse();
        assertThatThrownBy(() -> catalog.listTables(Namespace.of("other")))
                .isInstanceOf(NoSuchNamespaceException.class);
        assertThat(plan(load("listed").newScan())).isEmpty();
    }

    @Test
    void aNamespaceIsWhatComesBeforeTheLastDot() {
        served.commit(served.create("finance.invoices"), adds(0, 2));
        served.commit(served.create("finance.eu.west.invoices"), adds(0, 3));
        Namespace finance = Namespace.of("finance");
        Namespace west = Namespace.of("finance", "eu", "west");

        assertThat(catalog.listNamespaces()).containsExactly(DEFAULT, finance);
        assertThat(catalog.listNamespaces(finance)).containsExactly(Namespace.of("finance", "eu"));
        assertThat(catalog.listTables(finance)).containsExactly(TableIdentifier.of(finance, "invoices"));
        assertThat(catalog.listTables(Namespace.of("finance", "eu"))).isEmpty();
        assertThat(catalog.listTables(DEFAULT)).noneMatch(table -> table.name().contains("invoices"));
        assertThat(catalog.namespaceExists(Namespace.of("fin"))).isFalse();

        Table held = catalog.loadTable(TableIdentifier.of(west, "invoices"));
        served.commit("/v1/tables/finance.eu.west.invoices", adds(3, 4));
        assertThat(plan(held.newScan())).as("the version that was loaded").hasSize(3);
        for (String[] spelling : new String[][] {
            {"finance", "invoices"}, {"default", "finance.invoices"}, {"default", "finance", "invoices"}
        }) {
            assertThat(plan(catalog.loadTable(TableIdentifier.of(spelling)).newScan()))
                    .hasSize(2);
        }
    }

    @Test
    void aSpellingThatCouldMeanTwoTablesIsRefused() {
        served.create("twin");
        served.commit(served.create("default.twin"), adds(0, 1));

        assertThatThrownBy(() -> load("twin")).hasMessageContaining("could mean the table 'twin' or");
        assertThat(plan(load("default.twin").newScan())).hasSize(1);
    }

    @Test
    void filtersPruneAndWhatCannotBeTranslatedPrunesNothing() {
        served.commit(served.create("filtered"), adds(0, 9));
        int secondDay = (int) LocalDate.parse("2026-12-02").toEpochDay();
        Expression untranslatable = equal(bucket("id", 4), 1);

        assertThat(ids("filtered", and(greaterThan("id", 2), lessThan("id", 5))))
                .containsExactly(3, 4);
        assertThat(ids("filtered", not(greaterThan("id", 4))))
                .as("without a count of nulls, any file may hold one")
                .hasSize(9);
        assertThat(ids("filtered", not(greaterThan("day", secondDay - 1)))).containsExactly(0, 3, 6);
        assertThat(ids("filtered", in("id", 1, 8))).containsExactly(1, 8);
        assertThat(ids("filtered", equal("day", secondDay))).containsExactly(1, 4, 7);
        assertThat(ids("filtered", equal("day", "2026-12-02"))).containsExactly(1, 4, 7);
        assertThat(ids("filtered", alwaysFalse())).isEmpty();
        assertThat(ids("filtered", untranslatable)).hasSize(9);
        assertThat(ids("filtered", not(untranslatable))).hasSize(9);
        assertThat(ids("filtered", or(untranslatable, equal("id", 1)))).hasSize(9);
        assertThat(ids("filtered", and(untranslatable, equal("id", 1)))).containsExactly(1);
        Expression chain = IntStream.range(5, 300)
                .<Expression>mapToObj(id -> equal("id", id))
                .reduce(Expressions::or)
                .orElseThrow();
        assertThat(ids("filtered", chain)).containsExactly(5, 6, 7, 8);
    }

    @Test
    void keysPruneWhereBoundsCannot() {
        String table = served.create("keyed");
        served.send("PATCH " + table, "{\"keyColumns\":[\"note\"]}").expect(200);
        for (int id = 0; id < 3; id++) {
            served.commit(
                    table, adds(id, id + 1).replace("\"size\"", "\"keys\":{\"note\":[\"n" + id + "\"]},\"size\""));
        }
        served.commit(table, adds(3, 4));

        assertThat(ids("keyed", equal("note", "n1"))).containsExactly(1, 3);
        assertThat(ids("keyed", in("note", "n0", "n2", "n9"))).containsExactly(0, 2, 3);
        assertThat(ids("keyed", not(equal("note", "n1")))).hasSize(4);
    }

    @Test
    void theSpecificationsNewerSpellingsPruneToo() {
        served.commit(served.create("newer"), adds(0, 9));
        String id = "{'type':'reference','name':'id'}";

        assertThat(planned("{'type':'lt','left':" + id + ",'right':2}")).isEqualTo(2);
        assertThat(planned("{'type':'eq','left':" + id + ",'right':{'type':'literal','value':2}}"))
                .isOne();
        assertThat(planned("{'type':'in','child':" + id
                        + ",'values':{'type':'literals','values':[1,2,3],'data-type':'long'}}"))
                .isEqualTo(3);
        assertThat(planned("{'type':'is-null','child':{'type':'reference','name':'day'}}"))
                .isZero();
        assertThat(planned("{'type':'eq','left':'id','right':2}"))
                .as("text on the left is no column")
                .isEqualTo(9);
        assertThat(planned("{'type':'eq','left':" + id + ",'right':" + id + "}"))
                .isEqualTo(9);
    }

    @Test
    void aNullPartitionIsNotEqualToAnythingAndNeverLess() {
        String nullDay = adds(9, 10).replace("\"2026-12-01\"", "null");
        served.commit(served.create("nulls"), adds(0, 2) + nullDay);
        assertThat(ids("nulls", notEqual("day", "2026-12-01"))).containsExactly(1, 9);
        assertThat(ids("nulls", not(equal("day", "2026-12-01")))).containsExactly(1, 9);
        assertThat(ids("nulls", notIn("day", "2026-12-01", "2026-12-02"))).containsExactly(9);
        assertThat(ids("nulls", isNull("day"))).containsExactly(9);
        assertThat(ids("nulls", not(lessThan("day", "2026-12-02")))).containsExactly(1, 9);
    }

    @Test
    void eachTaskCarriesTheFilterForReadersThatRelyOnIt() {
        served.commit(served.create("residual"), adds(0, 3));
        FileScanTask task =
                plan(load("residual").newScan().filter(equal("id", 2))).get(0);
        assertThat(task.residual()).hasToString(equal("id", 2).toString());
        assertThat(task.file().location())
                .isEqualTo(folder.resolve("store/residual/" + path(2)).toString());
        assertThat(task.file().recordCount()).isEqualTo(1);
        assertThat(task.file().fileSizeInBytes()).isEqualTo(100);
    }

    @Test
    void importedFilesAreFoundUnderTheirOwnRoot() throws IOException {
        Path old = folder.resolve("old");
        String root = "\"root\":\"" + old + "\",";
        served.send("PUT /v1/tables/imported", "{" + root + Served.DEFINITION.substring(1))
                .expect(201);
        served.commit("/v1/tables/imported", adds(0, 1).replace("\"size\"", root + "\"size\"") + adds(1, 2));
        assertThatThrownBy(() -> plan(load("imported").newScan())).hasMessageContaining("has no folder " + old);

        Files.createDirectory(old);
        assertThat(plan(load("imported").newScan()))
                .extracting(task -> task.file().location())
                .containsExactlyInAnyOrder(old + "/" + path(0), folder + "/store/imported/" + path(1));
    }

    @Test
    void partitionValuesOfEveryTypeArriveTyped() {
        served.send("PUT /v1/tables/typed", """
                {"schema":[{"name":"a","type":"boolean"},{"name":"b","type":"byte"},{"name":"c","type":"long"},
                  {"name":"d","type":"float"},{"name":"e","type":"double"},{"name":"f","type":"decimal(5,2)"},
                  {"name":"g","type":"decimal(30,1)"},{"name":"h","type":"timestamp"},{"name":"i","type":"timestamp_ntz"},
                  {"name":"j","type":"string"},{"name":"k","type":"binary"},{"name":"value","type":"long"}],
                 "partitionBy":["a","b","c","d","e","f","g","h","i","j","k"]}""").expect(201);
        served.commit("/v1/tables/typed", """
                {"add":{"path":"x","size":1,"partitionValues":{"a":"true","b":"-7","c":"9007199254740993","d":"0.1",\
                "e":"Infinity","f":"1.5","g":"12345678901234567890123","h":"1970-01-01 00:00:01.000002",\
                "i":"1969-12-31 23:59:59","j":"é\\"","k":"AB"}}}""");
        List<Object> expected = List.of(
                true,
                -7,
                9007199254740993L,
                0.1f,
                Double.POSITIVE_INFINITY,
                new BigDecimal("1.50"),
                new BigDecimal("12345678901234567890123.0"),
                1_000_002L,
                -1_000_000L,
                "é\"",
                ByteBuffer.wrap(new byte[] {65, 66}));

        for (int i = 0; i < expected.size(); i++) {
            String column = Character.toString('a' + i);
            List<FileScanTask> tasks = plan(load("typed").newScan().filter(equal(column, expected.get(i))));
            assertThat(tasks).as(column).hasSize(1);
            assertThat(tasks.get(0).partition().get(i, Object.class)).isEqualTo(expected.get(i));
            assertThat(tasks.get(0).residual()).as(column).isEqualTo(alwaysTrue());
            assertThat(tasks.get(0).file().recordCount()).isEqualTo(-1);
            assertThat(plan(load("typed").newScan().filter(notEqual(column, expected.get(i)))))
                    .as(column)
                    .isEmpty();
        }
    }

    @Test
    void olderVersionsAreSnapshotsWithTheColumnsThatTheyHad() {
        String table = served.create("aged");
        served.commit(table, adds(0, 1));
        served.send("PATCH " + table, "{\"addColumns\":[{\"name\":\"kg\",\"type\":\"double\"}]}")
                .expect(200);
        assertThat(load("aged").newScan().useSnapshot(2).schema().columns()).hasSize(4);
        assertThat(load("aged").newScan().useSnapshot(1).schema().columns()).hasSize(3);
        for (int id = 1; id <= 120; id++) {
            served.commit(table, adds(id, id + 1));
        }
        Table aged = load("aged");
        assertThat(aged.currentSnapshot().snapshotId()).isEqualTo(122);
        assertThat(plan(aged.newScan().useSnapshot(3))).hasSize(2);
        assertThat(plan(aged.newScan().useSnapshot(1))).hasSize(1);
        assertThat(load("aged@1").schema().columns()).hasSize(3);
        assertThat(plan(aged.newScan().asOfTime(aged.currentSnapshot().timestampMillis())))
                .hasSize(121);
        assertThat(plan(load("aged@1").newScan())).hasSize(1);
        assertThat(plan(load("aged@2999-01-01T00:00:00Z").newScan())).hasSize(121);
    }

    @Test
    void aLongPlanComesInPagesThatAnyCoordinatorServesAtThePlansVersion() {
        String table = served.create("paged");
        served.commit(table, adds(0, 45_000));
        assertThat(ids("paged", alwaysTrue()))
                .isEqualTo(IntStream.range(0, 45_000).boxed().toList());

        String route = "POST /iceberg/v1/namespaces/default/tables/paged";
        JsonNode tokens = served.send(route + "/plan", "{}").expect(200).json().get("plan-tasks");
        served.commit(table, adds(45_000, 45_010));
        assertThat(tokens).hasSize(5);
        try (Served other = new Served(folder)) {
            assertThat(tokens.valueStream()
                            .map(token -> other.send(route + "/tasks", "{\"plan-task\":" + token + "}")
                                    .expect(200))
                            .mapToInt(page -> page.json().get("file-scan-tasks").size())
                            .sum())
                    .isEqualTo(45_000);
        }
        served.send(route + "/tasks", "{\"plan-task\":\"made up\"}").expect(400);
    }

    @Test
    void writesAreRefusedWithTheReason() {
        served.create("untouched");
        TableIdentifier name = TableIdentifier.of(DEFAULT, "untouched");
        Table table = catalog.loadTable(name);
        assertThatThrownBy(() -> table.updateProperties().set("a", "b").commit())
                .hasMessageContaining("read-only");
        assertThatThrownBy(() -> catalog.dropTable(name)).hasMessageContaining("read-only");
        assertThatThrownBy(() -> catalog.createTable(TableIdentifier.of(DEFAULT, "new"), table.schema()))
                .hasMessageContaining("read-only");
    }

    private static int planned(String filter) {
        String request = "{\"filter\":" + filter.replace('\'', '"') + "}";
        return served.send("POST /iceberg/v1/namespaces/default/tables/newer/plan", request)
                .expect(200)
                .json()
                .get("file-scan-tasks")
                .size();
    }

    private static Table load(String name) {
        return catalog.loadTable(TableIdentifier.of(DEFAULT, name));
    }

    private static List<Integer> ids(String table, Expression filter) {
        return plan(load(table).newScan().filter(filter)).stream()
                .map(task -> Integer.parseInt(task.file().location().replaceAll(".*-|\\.parquet", "")))
                .sorted()
                .toList();
    }

    private static List<FileScanTask> plan(TableScan scan) {
        try (CloseableIterable<FileScanTask> tasks = scan.planFiles()) {
            List<FileScanTask> all = new ArrayList<>();
            tasks.forEach(all::add);
            return all;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
