package dev.ledgerline.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.append.AppendOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.arrow.vectorized.VectorizedTableScanIterable;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.common.DynConstructors;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.Metadata;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Spark with Iceberg's runtime gives the same results as {@code ledgerline query}. */
class StockSparkTest extends StockSpark {
    private static final TableChange ADD_COLUMN =
            new TableChange(List.of(Field.of("added", DataType.Primitive.STRING)), null);

    private static final String REFUSAL = " has no Parquet field ids";
    private static final String NO_SUCH_FIELD = "Cannot find required field for ID 0";
    private static final String NAME_MAPPING = "schema.name-mapping.default";
    private static final Map<String, String> DECLARED = Map.of("header.Ledgerline-Name-Mapping", "true");

    @BeforeAll
    static void fill() throws IOException {
        for (int first = 0; first < 60; first += 20) {
            Path batch = batch(first, first + 20);
            append("shipments", batch, "day", "region");
            append("unpartitioned", batch);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"shipments", "unpartitioned"})
    void everyTypeReadsTheSame(String table) {
        assertThat(same("SELECT * FROM " + table)).hasSize(60);
        same("SELECT count(*) FROM " + table);
        same("SELECT count(kg), min(whole), max(seen), max(region), min(day) FROM " + table);
        same("SELECT day, count(*), sum(fee) FROM " + table + " GROUP BY day");
        same("SELECT a.id, b.box.width FROM " + table + " a JOIN unpartitioned b ON a.day = b.day AND b.id < 3");
    }

    @ParameterizedTest
    @FieldSource("FILTERS")
    void filtersSelectTheSameRows(String where) {
        assertThat(same("SELECT id FROM shipments WHERE " + where)).isNotEmpty().hasSizeLessThan(60);
        same("SELECT count(*) FROM shipments WHERE " + where);
        same("SELECT id FROM unpartitioned WHERE " + where);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ok    | ok
            tiny  | tiny = -128
            big   | big > 9007199254740992
            ratio | ratio <= CAST(0.1 AS FLOAT)
            kg    | kg < 2.5
            fee   | fee <> 1.5
            wide  | wide > 1
            seen  | seen < TIMESTAMP '2026-12-01 08:00:00.000001'
            clock | clock = '2026-12-01 08:00:00'
            """)
    void partitionsOfEveryTypeReadTheSame(String column, String where) throws IOException {
        append("by_" + column, batch(0, 12), column);
        assertThat(same("SELECT * FROM by_" + column)).hasSize(12);
        assertThat(same("SELECT id FROM by_" + column + " WHERE " + where))
                .isNotEmpty()
                .hasSizeLessThan(12);
    }

    @Test
    void changedColumnsReadTheSameAndEarlierVersionsKeepTheirs() throws IOException {
        append("changed", batch(0, 8), "ok");
        Path withoutIds = Path.of(client.table("changed").describe().location(), "plain.parquet");
        Files.copy(batch(9, 10), withoutIds);
        rows.register("changed", List.of(withoutIds.toString()), AppendOptions.DEFAULTS);
        List<String> before = same("SELECT * FROM changed");
        client.table("changed")
                .alter(new TableChange(
                        List.of(Field.of("region", DataType.Primitive.STRING)),
                        null,
                        null,
                        null,
                        null,
                        new ColumnChanges(
                                Map.of("id", "big", "big", "id"),
                                List.of("region", "box.inner"),
                                Map.of(
                                        "whole",
                                        DataType.Primitive.LONG,
                                        "tiny",
                                        DataType.Primitive.LONG,
                                        "ratio",
                                        DataType.Primitive.DOUBLE,
                                        "fee",
                                        DataType.parse("decimal(30,2)")),
                                Map.of("box", List.of(Field.of("inner", DataType.Primitive.LONG)))),
                        null));
        append(
                "changed",
                parquet("SELECT true ok, 3 id, 5000000000 whole, 'new' region, named_struct('inner', 1) box"));

        assertThat(same("SELECT * FROM changed")).hasSize(10);
        for (String where : List.of(
                "id = 3",
                "big = 9",
                "region IS NULL",
                "box.inner IS NULL",
                "whole > 4",
                "ratio > 0.1",
                "fee = 1.5",
                "tiny < 0")) {
            assertThat(same("SELECT id, big, tiny, whole, ratio, fee FROM changed WHERE " + where))
                    .isNotEmpty();
        }
        assertThat(fromSpark("SELECT * FROM changed VERSION AS OF 2")).isEqualTo(before);
        assertThat(fromSpark("SELECT * FROM changed VERSION AS OF 2 WHERE id = 9"))
                .hasSize(1)
                .isSubsetOf(before);
    }

    @Test
    void olderVersionsReadTheSame() throws IOException {
        append("aged", batch(0, 5), "day");
        TableClient aged = client.table("aged");
        long narrow = aged.describe().version();
        aged.alter(ADD_COLUMN);
        append("aged", batch(5, 10), "day");
        long newest = aged.describe().version();

        for (long version = 0; version <= newest; version++) {
            List<String> expected = query("SELECT * FROM aged", At.version(version));
            assertThat(fromSpark("SELECT * FROM aged VERSION AS OF " + version)).isEqualTo(expected);
            assertThat(fromSpark("SELECT * FROM `aged@" + version + "`")).isEqualTo(expected);
        }
        assertThat(fromSpark("SELECT * FROM aged TIMESTAMP AS OF '"
                        + aged.describe(At.version(narrow)).time() + "'"))
                .hasSize(5);
    }

    @Test
    void columnsThatHaveOtherNamesInTheFilesReadTheSame() throws IOException {
        createMapped("mapped", "id", "day", "kg", "tags", "extras").alter(ADD_COLUMN);
        append("mapped", parquet("SELECT id, day, kg, tags, extras, 'new' AS added FROM shipments"));

        assertThat(same("SELECT * FROM mapped WHERE added = 'new'")).hasSize(60);
    }

    @Test
    void anAddedColumnDoesNotTakeTheValuesOfOneThatDeltaDropped() throws IOException {
        TableClient table = createMapped("imported", "id", "tags");
        table.alter(ADD_COLUMN);
        Dataset<Row> stored = spark.sql("SELECT 7L AS id, array('a') AS tags, 'old' AS dropped, 'old' AS droppedToo");
        for (int id = 1; id <= 4; id++) {
            String name = stored.columns()[id - 1];
            stored = stored.withMetadata(name, Metadata.fromJson("{\"parquet.field.id\":" + id + "}"))
                    .withColumnRenamed(name, "col-" + id);
        }
        Path file = Files.move(parquet(stored), folder.resolve("a store/imported/old.parquet"));
        table.commit(Actions.of(List.of(DataFile.of("old.parquet", Files.size(file))), List.of()));

        assertThat(same("SELECT id, added FROM imported")).containsExactly("[7, null]");
        // Delta gives a list's elements no id, and Iceberg reads by name only where a file has no ids at all.
        assertThatThrownBy(() -> fromSpark("SELECT tags FROM imported")).hasStackTraceContaining("is not in the store");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            swapped | a=2 b=1     | ('a' has 2 there, and 1 here)
            unknown | a=11 b=12   | ('a' has 11 there, and 1 here)
            partial | a=1 b       | ('b' has none there, and 2 here)
            taken   | a=1 other=2 | ('other' has 2 there, which is another column's here)
            capital | a B         | spells the column 'b' as 'B'
            """)
    void aFileThatIcebergWouldMisreadIsRefusedByName(String table, String columns, String reason) throws IOException {
        append(table, parquet("SELECT 1L AS a, 2L AS b"));
        Path file = commitDirectly(table, columns);

        assertThatThrownBy(() -> fromSpark("SELECT * FROM " + table))
                .hasStackTraceContaining(file.toString())
                .hasStackTraceContaining(reason);
        assertThat(fromSpark("SELECT * FROM " + table + " VERSION AS OF 1")).containsExactly("[1, 2]");
    }

    @Test
    void formsThatIcebergLacksAreRefusedWhereTheyAreUsed() throws IOException {
        append("forms", parquet("SELECT 1L AS id, TIMESTAMP '2026-12-01' AS seen, 'a' AS note"));
        spark.conf().set("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MILLIS");
        Path written = parquet("SELECT 2L AS id, TIMESTAMP '2026-12-01' AS seen, binary(repeat('a', 16)) AS note");
        spark.conf().set("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS");
        Path file = Files.move(written, folder.resolve("a store/forms/x"));
        client.table("forms").commit(Actions.of(List.of(DataFile.of("x", Files.size(file))), List.of()));

        assertThat(fromSpark("SELECT id FROM forms")).hasSize(2);
        assertThatThrownBy(() -> fromSpark("SELECT seen FROM forms")).hasStackTraceContaining("in milliseconds");
        assertThatThrownBy(() -> fromSpark("SELECT note FROM forms")).hasStackTraceContaining("'note' as a binary");
    }

    @Test
    void filtersOnTheExtremesOfAFloatSelectTheSameRows() throws IOException {
        List<String> extremes = Stream.of("-Infinity", "-3.4028235E38", "3.4028235E38", "Infinity")
                .map(text -> "CAST('" + text + "' AS FLOAT)")
                .toList();
        for (String value : Stream.concat(extremes.stream(), Stream.of("1.5F", "float(null)"))
                .toList()) {
            append("extremes", parquet("SELECT " + value + " AS x"));
        }

        for (String value : extremes) {
            for (String term : List.of(
                    "= %s",
                    "<> %s", "< %s", "<= %s", "> %s", ">= %s", "IN (%s, 1.5::FLOAT)", "NOT IN (%s, 1.5::FLOAT)")) {
                same("SELECT x FROM extremes WHERE x " + term.formatted(value));
            }
        }
    }

    @Test
    void theRemedyThatTheRefusalNamesWorks() throws IOException {
        append("cured", parquet("SELECT 1L AS a, 2L AS b"));
        Path file = commitDirectly("cured", "a=2 b=1");

        append("cured", file);
        client.table("cured")
                .commit(Actions.of(List.of(), List.of(file.getFileName().toString())));

        assertThat(same("SELECT * FROM cured")).containsExactly("[1, 2]", "[10, 20]");
    }

    @Test
    void idsThatAgreeWithTheTableAreReadUntilANewColumnClaimsOne() throws IOException {
        append("agreeing", parquet("SELECT 1L AS a, 2L AS b"));
        commitDirectly("agreeing", "a=1 b=2 other=3");
        assertThat(same("SELECT * FROM agreeing")).containsExactly("[1, 2]", "[10, 20]");

        client.table("agreeing").alter(ADD_COLUMN);
        assertThatThrownBy(() -> fromSpark("SELECT * FROM agreeing")).hasStackTraceContaining("'other' has 3 there");
    }

    /** That reader ignores the name mapping, and takes a file's columns by position. */
    @Test
    void theGenericReaderFindsTheColumnsThatFollowANestedOne() throws Exception {
        append("generic", parquet("SELECT named_struct('x', 1L) AS box, 2L AS a, 3L AS b"));
        Table table = load("generic");

        try (var records = IcebergGenerics.read(table).select("a", "b").build()) {
            assertThat(records)
                    .map(record -> record.getField("a") + " " + record.getField("b"))
                    .containsExactly("2 3");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            gap       | a c         | a   | b c
            reordered | a c b       | a   | b c
            wider     | a b other   | a b | c
            shifted   | other a b c |     | a b c
            shorter   | a b         | a b c |
            numbered  | c=3 a=1     | a b c |
            """)
    void theGenericReaderFailsOnExactlyTheColumnsThatItWouldMisread(
            String table, String columns, String right, String wrong) throws Exception {
        append(table, parquet("SELECT 1L AS a, 2L AS b, 3L AS c"));
        Path file = commitDirectly(table, columns);

        same("SELECT * FROM " + table);
        for (String column : words(right)) {
            sameFromGenerics(table, column);
        }
        for (String column : words(wrong)) {
            assertGenericsFail(generics(table).select(column), file);
            assertGenericsFail(generics(table).select("a").where(Expressions.notNull(column)), file);
            assertGenericsFail(generics(table), file);
        }
    }

    @Test
    void theGenericReaderNeverGivesWrongRowsForFilesThatLackThePartitionColumn() throws Exception {
        append("split", parquet("SELECT 1L AS a, 2L AS part, 3L AS b, 4L AS c"), "part");
        Path file = Files.move(parquet("SELECT 10L AS a, 30L AS b, 40L AS c"), folder.resolve("a store/split/x"));
        Path unset = Files.copy(file, file.resolveSibling("y"));
        DataFile inPartition = DataFile.of("x", Files.size(file)).withPartitionValues(Map.of("part", "20"));
        DataFile inNull =
                DataFile.of("y", Files.size(unset)).withPartitionValues(Collections.singletonMap("part", null));
        client.table("split").commit(Actions.of(List.of(inPartition, inNull), List.of()));

        assertThat(same("SELECT * FROM split")).hasSize(3);
        sameFromGenerics("split", "a");
        assertThatThrownBy(() -> fromArrow("split", "part")).hasMessageContaining(REFUSAL);
        Expression twenty = Expressions.equal("part", 20);
        assertGenericsFail(generics("split").where(twenty), file);
        assertThat(read(generics("split").where(Expressions.equal("part", 2)), "c"))
                .containsExactly("[4]");

        append("split", parquet("SELECT * FROM split WHERE a = 10"));
        client.table("split").commit(Actions.of(List.of(), List.of("x", "y")));
        sameFromGenerics("split", "a", "part", "b", "c");
    }

    @Test
    void theGenericReaderFailsOnStructsOnlyInFilesWithoutIds() throws Exception {
        Path input = parquet("""
                SELECT array(1L, 2L) AS list, map('k', array(3L)) AS pairs,
                  named_struct('x', 4L) AS box, array(named_struct('x', 5L)) AS boxes""");
        append("deep", input);
        assertThat(read(generics("deep"), "box", "boxes"))
                .singleElement()
                .asString()
                .contains("4", "5");
        commitAsItIs("deep", input);
        Path table = folder.resolve("a store/deep");

        sameFromGenerics("deep", "list", "pairs");
        for (String column : List.of("box", "box.x", "boxes")) {
            assertGenericsFail(generics("deep").select(column), table);
        }
    }

    @Test
    void theGenericReaderFailsWhereAMappingIdIsNotThePositionInAFileWithoutIds() throws Exception {
        createMapped("renumbered", "id").alter(ADD_COLUMN);
        append("renumbered", parquet("SELECT 1L AS id, 'new' AS added"));

        sameFromGenerics("renumbered", "id", "added");
        String added = client.table("renumbered").describe().schema().get(1).physicalName();
        commitAsItIs("renumbered", parquet("SELECT 2L AS `col-1`, 'old' AS `" + added + "`"));

        sameFromGenerics("renumbered", "id");
        assertGenericsFail(generics("renumbered").select("added"), folder.resolve("a store/renumbered"));
    }

    @Test
    void theArrowReaderIsRefusedWhatItWouldMisread() throws Exception {
        append("arrow", parquet("SELECT 1L AS a, 2L AS b, 3L AS c"));
        Path file = commitDirectly("arrow", "a c b");

        assertThat(fromArrow("arrow", "a")).containsExactlyInAnyOrder(1L, 10L);
        assertThatThrownBy(() -> fromArrow("arrow", "b")).hasMessageContaining(file + REFUSAL);
    }

    @Test
    void aPartitionColumnThatFilesLackAtTheirEndIsRightOrFails() throws Exception {
        append("last", parquet("SELECT 1L AS a, 2L AS part"), "part");
        Path file = Files.move(parquet("SELECT 10L AS a"), folder.resolve("a store/last/x"));
        DataFile entry = DataFile.of("x", Files.size(file)).withPartitionValues(Map.of("part", "20"));
        client.table("last").commit(Actions.of(List.of(entry), List.of()));

        sameFromGenerics("last", "a", "part");
        List<Long> values = new ArrayList<>();
        Throwable failure = catchThrowable(() -> values.addAll(fromArrow("last", "part")));
        assertThat(failure).as("It gave %s", values).hasStackTraceContaining("ArrowBatchReader.read");
    }

    @Test
    void aClientMayDeclareThatItAppliesTheNameMapping() throws Exception {
        append("declared", parquet("SELECT 1L AS a, 2L AS b"));
        Path file = commitDirectly("declared", "b a");
        spark.conf().set("spark.sql.catalog.declaring", "org.apache.iceberg.spark.SparkCatalog");
        Map.of("type", "rest", "uri", coordinator.url() + "/iceberg", "header.Ledgerline-Name-Mapping", "true")
                .forEach((key, value) -> spark.conf().set("spark.sql.catalog.declaring." + key, value));
        spark.conf().set("spark.sql.caseSensitive", true);
        try {
            assertThatThrownBy(() -> fromSpark("SELECT * FROM declared")).hasStackTraceContaining(file + REFUSAL);
            assertThat(fromSpark("SELECT * FROM declaring.default.declared")).containsExactly("[1, 2]", "[20, 10]");
            Table declared = Spark3Util.loadIcebergTable(spark, "declaring.default.declared");
            assertThatThrownBy(() -> read(IcebergGenerics.read(declared), "a")).hasStackTraceContaining(NO_SUCH_FIELD);
        } finally {
            spark.conf().set("spark.sql.caseSensitive", false);
        }
    }

    @Test
    void flinkIsRefusedWhatItCouldMisread() throws Exception {
        append("flink", parquet("SELECT 1L AS a, 2L AS b, 3L AS c"));
        Path file = commitDirectly("flink", "a c b");

        assertThat(fromFlink(Map.of(), "flink", "a", Map.of())).containsExactlyInAnyOrder(1L, 10L);
        assertThatThrownBy(() -> fromFlink(Map.of(), "flink", "b", Map.of())).hasMessageContaining(file + REFUSAL);
        Map<String, String> mapped = Map.of(
                "snapshot-id", "2", NAME_MAPPING, load("flink").properties().get(NAME_MAPPING));
        assertThatThrownBy(() -> fromFlink(DECLARED, "flink", "b", mapped)).hasStackTraceContaining(NO_SUCH_FIELD);
    }

    /** The catalog cannot tell these requests from Spark's, so it is the empty delete file that stops them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readersWhoseRequestsAreSparksFailOnWhatTheyWouldMisread(boolean partitioned) throws Exception {
        String table = "alike_" + partitioned;
        append(
                table,
                parquet("SELECT 1L AS a, 2L AS b, 3L AS c, 4L AS part"),
                words(partitioned ? "part" : null).toArray(String[]::new));
        Path file =
                Files.move(parquet("SELECT 10L AS a, 30L AS c, 20L AS b"), folder.resolve("a store/" + table + "/x"));
        DataFile entry =
                DataFile.of("x", Files.size(file)).withPartitionValues(partitioned ? Map.of("part", "40") : Map.of());
        client.table(table).commit(Actions.of(List.of(entry), List.of()));
        Map<String, String> second = Map.of("snapshot-id", "2");
        TableScan likeSpark = load(table).newScan().caseSensitive(false);

        assertThat(same("SELECT * FROM " + table)).hasSize(2);
        assertThatThrownBy(() -> fromFlink(Map.of(), table, "b", second)).hasMessage(NO_SUCH_FIELD);
        assertThatThrownBy(() -> read(generics(table).caseInsensitive().useSnapshot(2), "b"))
                .hasMessage(NO_SUCH_FIELD);
        assertThatThrownBy(() -> fromArrow(likeSpark.useSnapshot(2).select("b")))
                .hasMessage("Cannot read files that require applying delete files");

        assertThat(fromFlink(Map.of(), table, "a", second)).containsExactlyInAnyOrder(1L, 10L);
        assertThat(fromArrow(likeSpark.useSnapshot(2).select("a"))).containsExactlyInAnyOrder(1L, 10L);
        assertThat(fromFlink(Map.of(), table, "b", Map.of("snapshot-id", "1"))).containsExactly(2L);
        assertThat(fromArrow(likeSpark.useSnapshot(1).select("b"))).containsExactly(2L);
    }

    @Test
    void theEmptyDeleteFileIsWrittenWhenAPlanNeedsItAndDeletesNothing() throws IOException {
        append("spared", parquet("SELECT 1L AS a, 2L AS b"));
        commitDirectly("spared", "b a");
        Path deletes = folder.resolve("a store/spared/_ledgerline/iceberg/empty-deletes.avro");

        assertThat(fromSpark("SELECT * FROM spared VERSION AS OF 1")).containsExactly("[1, 2]");
        assertThat(deletes).doesNotExist();
        assertThat(fromSpark("SELECT a, _pos, _deleted FROM spared"))
                .containsExactly("[1, 0, false]", "[20, 0, false]");

        Files.delete(deletes);
        assertThat(same("SELECT count(*) FROM spared")).containsExactly("[2]");
        assertThat(same("SELECT * FROM spared")).hasSize(2);
        assertThat(deletes).exists();
    }

    /** Without a nested column Spark reads in batches, and applies deletes with other code. */
    @Test
    void scalarsOfEveryTypeReadTheSameBesideTheEmptyDeleteFile() throws Exception {
        Dataset<Row> scalars = spark.table("unpartitioned").drop("box", "tags", "extras");
        append("scalars", parquet(scalars.limit(1)));
        Path file = Files.move(parquet(scalars.drop("ok")), folder.resolve("a store/scalars/x"));
        client.table("scalars").commit(Actions.of(List.of(DataFile.of("x", Files.size(file))), List.of()));

        assertThat(withDeletes("scalars", "seal")).containsExactly(file.toString());
        assertThat(same("SELECT * FROM scalars")).hasSize(61);
    }

    @Test
    void theOneMetadataFileServesLaterVersions() throws IOException {
        Path withoutIds = parquet("SELECT named_struct('x', 1L) AS box, 2L AS part");
        append("grown", withoutIds, "part");
        Path beside = Files.move(withoutIds, folder.resolve("a store/grown/beside.parquet"));
        rows.register("grown", List.of(beside.toString()), AppendOptions.DEFAULTS);
        assertThat(same("SELECT * FROM grown")).hasSize(2);
        client.table("grown").alter(ADD_COLUMN);
        append("grown", parquet("SELECT named_struct('x', 3L) AS box, 4L AS part, 'new' AS added"));

        assertThat(fromSpark("SELECT box.x, added, _partition.part FROM grown"))
                .containsExactly("[1, null, 2]", "[1, null, 2]", "[3, 'new', 4]");
        try (Stream<Path> files = Files.list(folder.resolve("a store/grown/_ledgerline/iceberg"))) {
            assertThat(files).hasSize(2);
        }
    }

    @Test
    void eachVersionsMetadataLocationIsNewToARefreshAndTheSameObjectOnS3() throws Exception {
        append("spelled", parquet("SELECT 1L AS a"));
        Table table = load("spelled");
        String before = TableUtil.metadataFileLocation(table);
        append("spelled", parquet("SELECT 2L AS a"));
        table.refresh();

        assertThat(table.currentSnapshot().snapshotId()).isEqualTo(2);
        // The class is not public, and the ones that use it need Amazon's libraries.
        DynConstructors.Ctor<Object> s3Uri = DynConstructors.builder()
                .hiddenImpl("org.apache.iceberg.aws.s3.S3URI", String.class)
                .build();
        for (String location : List.of(before, TableUtil.metadataFileLocation(table))) {
            assertThat(s3Uri.newInstance(location.replace(folder.toString(), "s3://bucket")))
                    .hasFieldOrPropertyWithValue(
                            "key",
                            "a store/spelled/_ledgerline/iceberg/" + table.uuid() + "-"
                                    + table.spec().specId() + ".metadata.json");
        }
    }

    @Test
    void everyPageOfALongPlanKnowsTheSelectedColumns() throws Exception {
        append("paged", parquet("SELECT 1L AS a, 2L AS b, 3L AS c"));
        Path file = commitDirectly("paged", "a c");
        List<DataFile> absent = IntStream.range(0, 25_000)
                .mapToObj(i -> DataFile.of("absent-" + i, 1))
                .toList();
        client.table("paged").alter(new TableChange(List.of(), null, Map.of("requireFiles", "false")));
        client.table("paged").commit(Actions.of(absent, List.of()));

        assertThat(withDeletes("paged", "a")).isEmpty();
        assertThat(withDeletes("paged", "c")).containsExactly(file.toString());
        assertThatThrownBy(() -> fromArrow("paged", "c")).hasStackTraceContaining(file + REFUSAL);
    }

    @Test
    void everyTypeReadsTheSameInAPartitionWhoseValueIsNaN() throws IOException {
        append("by_odd", batch(15, 25), "odd");

        assertThat(same("SELECT id FROM by_odd WHERE odd = 1")).hasSize(5);
        assertThat(same("SELECT * FROM by_odd")).hasSize(10);
    }

    @Test
    void aTableThatWasLoadedBeforeADropDoesNotReadTheNextOfItsName() throws Exception {
        append("reborn", parquet("SELECT 1L AS a"));
        Table loaded = load("reborn");
        client.table("reborn").drop();
        append("reborn", parquet("SELECT 2L AS a"));

        assertThatThrownBy(() -> read(IcebergGenerics.read(loaded), "a")).hasStackTraceContaining("Load it again");
        assertThat(same("SELECT * FROM reborn")).containsExactly("[2]");
        assertThatThrownBy(() -> read(IcebergGenerics.read(loaded), "a")).hasStackTraceContaining("partition spec");
    }

    @Test
    void neitherItsSnapshotsNorAskingWhetherItExistsMovesALoadedTable() throws Exception {
        for (String mode : List.of("refs", "all")) {
            try (RESTCatalog catalog = new RESTCatalog()) {
                catalog.setConf(spark.sessionState().newHadoopConf());
                catalog.initialize(
                        mode,
                        Map.of(
                                "uri",
                                coordinator.url() + "/iceberg",
                                "io-impl",
                                "org.apache.iceberg.hadoop.HadoopFileIO",
                                "snapshot-loading-mode",
                                mode));
                TableIdentifier name = TableIdentifier.of("default", "asked_" + mode);
                assertThat(catalog.tableExists(name)).isFalse();
                append(name.name(), parquet("SELECT 1L AS a"));
                Table loaded = catalog.loadTable(name);
                append(name.name(), parquet("SELECT 2L AS a"));

                assertThat(catalog.tableExists(name)).isTrue();
                assertThat(loaded.snapshots()).contains(loaded.currentSnapshot());
                assertThat(read(IcebergGenerics.read(loaded), "a")).containsExactly("[1]");
                assertThat(read(IcebergGenerics.read(catalog.loadTable(name)), "a"))
                        .containsExactly("[1]", "[2]");
                append(name.name(), parquet("SELECT 3L AS a"));
                loaded.refresh();
                assertThat(read(IcebergGenerics.read(loaded), "a")).containsExactly("[1]", "[2]", "[3]");
            }
        }
    }

    @Test
    void aTableIsReadAtTheVersionThatWasLoaded() throws Exception {
        append("held", parquet("SELECT 1L AS a"));
        Table loaded = load("held");
        append("held", parquet("SELECT 2L AS a"));

        assertThat(read(IcebergGenerics.read(loaded), "a")).containsExactly("[1]");
        loaded.refresh();
        assertThat(read(IcebergGenerics.read(loaded), "a")).containsExactly("[1]", "[2]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOlderTableOfTheSameCatalogFailsUntilItIsRefreshed(boolean isPartitioned) throws Exception {
        String name = "older_" + isPartitioned;
        String[] partitionBy = isPartitioned ? new String[] {"part"} : new String[0];
        append(name, parquet("SELECT 1L AS a, double('NaN') AS part"), partitionBy);
        Table old = load(name);
        append(name, parquet("SELECT 2L AS a, 2D AS part"), partitionBy);
        load(name);
        Table newer = load(name);

        for (Expression where :
                List.of(Expressions.alwaysTrue(), Expressions.equal("a", 1L), Expressions.equal("a", 9L))) {
            assertThatThrownBy(() -> read(IcebergGenerics.read(old).where(where), "a"))
                    .hasStackTraceContaining("Invalid partition specId");
        }
        assertThat(read(
                        IcebergGenerics.read(old)
                                .useSnapshot(old.currentSnapshot().snapshotId()),
                        "a"))
                .containsExactly("[1]");
        old.refresh();
        for (Table table : List.of(old, newer)) {
            assertThat(read(IcebergGenerics.read(table), "a")).containsExactly("[1]", "[2]");
            assertThat(table.newScan().planFiles()).hasSize(2);
            assertThat(read(IcebergGenerics.read(table).where(Expressions.equal("a", 9L)), "a"))
                    .isEmpty();
            assertThat(fromArrow(table.newScan().select("a").filter(Expressions.equal("a", 9L))))
                    .isEmpty();
        }
    }

    @Test
    void aTableThatWasLoadedBeforeADropDoesNotTakeAnEmptyPlanOfTheNext() throws Exception {
        append("emptied", parquet("SELECT 1L AS a, 1 AS part"), "part");
        Table loaded = load("emptied");
        long snapshot = loaded.currentSnapshot().snapshotId();
        client.table("emptied").drop();
        append("emptied", parquet("SELECT 2L AS a, 2 AS part"), "part");

        assertThat(same("SELECT * FROM emptied WHERE a = 1")).isEmpty();
        assertThat(same("SELECT count(*), max(a) FROM emptied WHERE part = 1")).hasSize(1);
        assertThat(same("SELECT count(*) FROM emptied WHERE part = 1")).containsExactly("[0]");
        assertThatThrownBy(() ->
                        read(IcebergGenerics.read(loaded).useSnapshot(snapshot).where(Expressions.equal("a", 1L)), "a"))
                .hasStackTraceContaining("Invalid partition specId");
    }

    @Test
    void aPartitionWhoseValueIsNaNCanBeRead() throws IOException {
        append(
                "nan",
                parquet("SELECT id, array(double('NaN'), 1D, null)[id] AS part, id AS other FROM range(3)"),
                "part",
                "other");

        assertThat(same("SELECT * FROM nan")).hasSize(3);
        for (String filter :
                List.of("part > 5", "part < 5", "part IS NULL", "part IS NOT NULL", "other = 0", "other = 1")) {
            assertThat(same("SELECT * FROM nan WHERE " + filter)).isNotEmpty();
        }
        same("SELECT count(*), max(part), min(other) FROM nan");
    }

    @Test
    @KnownBug(value = "iceberg-nan-partitions-and-mapped-lists", failsWith = "[col-1, list, eleme")
    void aListInAFileFromAMappedDeltaTableCanBeRead() throws IOException {
        TableClient table = createMapped("lists", "tags");
        Dataset<Row> stored = spark.sql("SELECT array('a') AS `col-1`")
                .withMetadata("col-1", Metadata.fromJson("{\"parquet.field.id\":1}"));
        Path file = Files.move(parquet(stored), folder.resolve("a store/lists/old.parquet"));
        table.commit(Actions.of(List.of(DataFile.of("old.parquet", Files.size(file))), List.of()));

        assertThatCode(() -> same("SELECT * FROM lists")).doesNotThrowAnyException();
    }

    @Test
    @KnownBug(value = "iceberg-count-hangs", failsWith = "whether the workers have ended")
    void aPlanThatIsLeftAtItsFirstDeleteFileFreesItsWorkers() throws Exception {
        append("left", parquet("SELECT 1L AS a, 2L AS b"));
        Path swapped = commitDirectly("left", "b a");
        List<DataFile> copies = new ArrayList<>();
        for (int i = 0; i < 1_100; i++) {
            copies.add(DataFile.of(
                    "copy-" + i, Files.size(Files.createLink(swapped.resolveSibling("copy-" + i), swapped))));
        }
        client.table("left").commit(Actions.of(copies, List.of()));
        ExecutorService workers = Executors.newSingleThreadExecutor();
        try {
            try (var tasks = load("left")
                    .newScan()
                    .caseSensitive(false)
                    .useSnapshot(3)
                    .planWith(workers)
                    .planFiles()) {
                var unread = tasks.iterator();
                for (boolean hasDeletes = false; !hasDeletes; ) {
                    hasDeletes = !unread.next().deletes().isEmpty();
                }
            }
            workers.shutdown();

            assertThat(workers.awaitTermination(1, TimeUnit.SECONDS))
                    .as("whether the workers have ended")
                    .isTrue();
        } finally {
            workers.shutdownNow();
        }
    }

    @Test
    void aFileThatHoldsAnotherPartitionValueIsRefusedWhereTheScanUsesIt() throws IOException {
        append("other", parquet("SELECT 1L AS a, 2L AS part"), "part");
        Path file = Files.move(parquet("SELECT 10L AS a, 3L AS part"), folder.resolve("a store/other/x"));
        DataFile entry = DataFile.of("x", Files.size(file)).withPartitionValues(Map.of("part", "2"));
        client.table("other").commit(Actions.of(List.of(entry), List.of()));

        assertThat(same("SELECT a FROM other")).hasSize(2);
        assertThatThrownBy(() -> fromSpark("SELECT a FROM other WHERE part = 2"))
                .hasStackTraceContaining("with another value");
    }

    @Test
    void aReaderByPositionThatClaimsToApplyTheMappingSwapsNoColumns() throws IOException {
        append("claimed", parquet("SELECT 1L AS a, 2L AS b"));
        commitDirectly("claimed", "b a");
        List<Long> values = new ArrayList<>();

        Throwable failure = catchThrowable(() -> values.addAll(fromFlink(DECLARED, "claimed", "b", Map.of())));

        assertThat(values).as("The failure was %s", failure).doesNotContain(20L);
    }

    @Test
    void aVersionFarBackHasOnlyItsOwnColumns() throws IOException {
        append("far", parquet("SELECT 1L AS a"));
        TableClient far = client.table("far");
        far.alter(ADD_COLUMN);
        far.alter(new TableChange(List.of(), null, Map.of("requireFiles", "false")));
        for (int i = 0; i < 101; i++) {
            far.commit(Actions.of(List.of(DataFile.of("absent-" + i, 1)), List.of()));
        }

        assertThat(fromSpark("SELECT * FROM far VERSION AS OF 1")).containsExactly("[1]");
        far.alter(new TableChange(List.of(Field.of("later", DataType.Primitive.LONG)), null));
        assertThat(fromSpark("SELECT * FROM far VERSION AS OF 1")).containsExactly("[1]");
        assertThat(spark.sql("SELECT * FROM far VERSION AS OF 2").columns()).containsExactly("a", "added");
    }

    @Test
    void filesWithoutStatisticsAreReadToBeCounted() throws IOException {
        append("bare", batch(0, 7));
        TableClient bare = client.table("bare");
        try (Plan plan = bare.plan(PlanRequest.ALL)) {
            for (var file : plan.toList()) {
                String add = "{\"add\":{\"path\":\"" + file.path() + "\",\"size\":" + file.size() + "}}";
                bare.commit(Actions.jsonLines(add.getBytes(StandardCharsets.UTF_8)));
            }
        }
        assertThat(same("SELECT count(*) FROM bare")).containsExactly("[7]");
        assertThat(same("SELECT a.id FROM bare a JOIN shipments b ON a.id = b.id"))
                .hasSize(7);
        assertThat(fromSpark("SELECT id FROM bare LIMIT 3")).hasSize(3);
    }

    @Test
    void writesAreRefusedWithTheReason() {
        assertThatThrownBy(() -> spark.sql("CREATE TABLE other (id long)")).hasStackTraceContaining("read-only");
        assertThatThrownBy(() -> spark.sql("INSERT INTO unpartitioned (id) VALUES (99)"))
                .hasStackTraceContaining("read-only");
        assertThatThrownBy(() -> spark.sql("DELETE FROM unpartitioned WHERE id = 1"))
                .hasStackTraceContaining("read-only");
        assertThatThrownBy(() -> spark.sql("DROP TABLE unpartitioned")).hasStackTraceContaining("read-only");
        assertThatThrownBy(() -> spark.sql("DROP TABLE unpartitioned PURGE")).hasStackTraceContaining("GC is disabled");
        assertThat(same("SELECT id FROM unpartitioned")).hasSize(60);
        assertThat(folder.resolve("a store/unpartitioned/data")).doesNotExist();
    }

    private static List<String> words(String text) {
        return text == null ? List.of() : List.of(text.split(" ", -1));
    }

    private static Table load(String table) throws Exception {
        return Spark3Util.loadIcebergTable(spark, "ledger.default." + table);
    }

    private static List<Long> fromFlink(
            Map<String, String> catalog, String table, String column, Map<String, String> options) throws IOException {
        return Flink.longs(coordinator.url() + "/iceberg", catalog, table, column, options);
    }

    private static IcebergGenerics.ScanBuilder generics(String table) throws Exception {
        return IcebergGenerics.read(load(table));
    }

    private static void sameFromGenerics(String table, String... columns) throws Exception {
        assertThat(read(generics(table).select(columns), columns))
                .isEqualTo(query("SELECT " + String.join(", ", columns) + " FROM " + table, At.newest()));
    }

    private static void assertGenericsFail(IcebergGenerics.ScanBuilder scan, Path file) {
        List<String> misread = new ArrayList<>();
        Throwable failure = catchThrowable(() -> scan.build().forEach(record -> misread.add(record.toString())));
        assertThat(failure)
                .as("It gave %s", misread)
                .hasMessageContaining(file.toString())
                .hasMessageContaining(REFUSAL);
    }

    private static List<Long> fromArrow(String table, String column) throws Exception {
        return fromArrow(load(table).newScan().select(column));
    }

    private static List<Long> fromArrow(TableScan scan) throws IOException {
        List<Long> values = new ArrayList<>();
        try (var batches = new VectorizedTableScanIterable(scan)) {
            batches.forEach(batch -> values.add(
                    batch.column(0).isNullAt(0) ? null : (Long) batch.column(0).getLong(0)));
        }
        return values;
    }

    private static List<String> read(IcebergGenerics.ScanBuilder scan, String... columns) throws IOException {
        List<String> spelled = new ArrayList<>();
        try (var records = scan.build()) {
            records.forEach(record -> spelled.add(
                    Values.spell(Stream.of(columns).map(record::getField).toList())));
        }
        return spelled.stream().sorted().toList();
    }

    private static List<String> withDeletes(String table, String column) throws Exception {
        Table loaded = load(table);
        try (var tasks = loaded.newScan()
                .select(column)
                .caseSensitive(false)
                .useSnapshot(loaded.currentSnapshot().snapshotId())
                .planFiles()) {
            return StreamSupport.stream(tasks.spliterator(), false)
                    .filter(task -> !task.deletes().isEmpty())
                    .map(task -> task.file().location())
                    .toList();
        }
    }

    /** Commits one row of 10, 20 and so on. Each of {@code columns} is a name, or {@code name=id}. */
    private static Path commitDirectly(String table, String columns) throws IOException {
        List<Column> values = new ArrayList<>();
        for (String column : columns.split(" ", -1)) {
            String[] parts = column.split("=", -1);
            String metadata = parts.length == 1 ? "{}" : "{\"parquet.field.id\":" + parts[1] + "}";
            values.add(functions.lit(10L * (values.size() + 1)).as(parts[0], Metadata.fromJson(metadata)));
        }
        return commitAsItIs(table, parquet(spark.range(1).select(values.toArray(Column[]::new))));
    }

    private static Path commitAsItIs(String table, Path written) throws IOException {
        Path file = Files.move(written, folder.resolve("a store/" + table + "/direct.parquet"));
        client.table(table).commit(Actions.of(List.of(DataFile.of("direct.parquet", Files.size(file))), List.of()));
        return file;
    }

    /** A table with some columns of {@code shipments}, named and numbered as Delta's column mapping would. */
    private static TableClient createMapped(String table, String... names) {
        TableDefinition shipments = client.table("shipments").describe().definition();
        List<Field> columns = new ArrayList<>();
        for (String name : names) {
            int id = columns.size() + 1;
            Map<String, Object> mapping = Map.of(Field.PHYSICAL_NAME_KEY, "col-" + id, Field.FIELD_ID_KEY, id);
            columns.add(new Field(name, shipments.column(name).orElseThrow().type(), true, mapping));
        }
        client.create(
                table,
                TableDefinition.of(
                        columns, Stream.of(names).filter("day"::equals).toList()));
        return client.table(table);
    }
}
