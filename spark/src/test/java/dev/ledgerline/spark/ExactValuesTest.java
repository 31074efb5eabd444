package dev.ledgerline.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.spark.scan.FileSelection;
import dev.ledgerline.spark.scan.PartitionFilter;
import dev.ledgerline.spark.write.Commit;
import dev.ledgerline.spark.write.Effect;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.temporal.JulianFields;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.sources.IsNull;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values are read, kept and compared as they are stored, whatever the session's settings, or else refused. */
class ExactValuesTest extends OnSpark {
    private static final Map<String, String> OLD_SPARK = Map.of("org.apache.spark.version", "2.4.8");

    private static void with(Map<String, String> settings, Runnable work) {
        settings.forEach(spark.conf()::set);
        try {
            work.run();
        } finally {
            settings.keySet().forEach(spark.conf()::unset);
        }
    }

    /** Commits a file of one row that Spark has not written. */
    private static void commit(String table, String columns, Map<String, String> footer, Consumer<Group> values)
            throws IOException {
        String name = UUID.randomUUID() + ".parquet";
        Path file = Path.of(client.table(table).describe().location(), name);
        MessageType schema = MessageTypeParser.parseMessageType("message row {" + columns + "}");
        try (ParquetWriter<Group> out = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(schema)
                .withExtraMetaData(footer)
                .build()) {
            Group row = new SimpleGroup(schema);
            values.accept(row);
            out.write(row);
        }
        DataFile add = DataFile.of(name, Files.size(file));
        client.table(table).commit(Actions.streamed(sink -> sink.add(add)));
    }

    private static NanoTime int96(int year, long nanos) {
        return new NanoTime((int) LocalDate.of(year, 1, 1).getLong(JulianFields.JULIAN_DAY), nanos);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noSettingChangesAValueThatIsReadOrRewritten(boolean vectorized) throws IOException {
        String table = "settings" + vectorized;
        sql("CREATE TABLE ledger." + table + " (id INT, day DATE, at TIMESTAMP, box STRUCT<w: INT>)");
        commit(
                table,
                "optional int32 ID; optional int32 day (DATE); optional int96 at; optional group box { optional int32 W; }",
                Map.of(),
                row -> row.append("ID", 1)
                        .append("day", (int) LocalDate.of(1, 1, 1).toEpochDay())
                        .append("at", int96(1000, 0))
                        .addGroup("box")
                        .append("W", 2));
        String all = "SELECT id, string(day) day, unix_micros(at) at, box FROM ledger." + table;
        String expected = "{\"id\":1,\"day\":\"0001-01-01\",\"at\":-30610224000000000,\"box\":{\"w\":2}}";

        with(
                Map.of(
                        "spark.sql.parquet.enableVectorizedReader", String.valueOf(vectorized),
                        "spark.sql.parquet.datetimeRebaseModeInRead", "LEGACY",
                        "spark.sql.parquet.int96RebaseModeInRead", "LEGACY",
                        "spark.sql.parquet.int96AsTimestamp", "false",
                        "spark.sql.caseSensitive", "true"),
                () -> {
                    assertThat(rows(all)).containsExactly(expected);
                    sql("UPDATE ledger." + table + " SET id = id");
                });

        assertThat(version(table)).isEqualTo(2);
        assertThat(rows(all)).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource({"DATE, CORRECTED", "DATE, LEGACY", "TIMESTAMP, CORRECTED", "TIMESTAMP, LEGACY"})
    void theDaysThatTheOldCalendarLacksAreLikeAnyOther(String type, String parser) {
        String table = "ledger.gap" + type + parser;
        String day = "CAST(date_add(DATE '1582-10-04', 10) AS " + type + ")";
        sql("CREATE TABLE " + table + " (id INT, copy " + type + ", day " + type + ") PARTITIONED BY (day)");

        with(Map.of("spark.sql.legacy.timeParserPolicy", parser), () -> {
            sql(
                    "INSERT INTO " + table
                            + " SELECT id, d, d FROM (SELECT id, date_add(DATE '1582-10-04', int(id) - 4) d FROM range(14, 16))");
            assertThat(rows("SELECT id FROM " + table + " WHERE day = " + day + " AND copy = " + day))
                    .containsExactly("{\"id\":14}");
            sql("DELETE FROM " + table + " WHERE day = " + day);
        });

        assertThat(rows("SELECT id FROM " + table)).containsExactly("{\"id\":15}");
    }

    @Test
    void nanosecondsAreRefusedAndNotCut() throws IOException {
        sql("CREATE TABLE ledger.fine (id INT, at TIMESTAMP)");
        String columns = "optional int32 id; optional int96 at;";
        commit("fine", columns, Map.of(), row -> row.append("id", 1).append("at", int96(2026, 1000)));
        commit("fine", columns, Map.of(), row -> row.append("id", 2));
        assertThat(number("SELECT count(at) FROM ledger.fine")).isOne();

        commit("fine", columns, Map.of(), row -> row.append("id", 3).append("at", int96(2026, 1001)));

        assertThatThrownBy(() -> number("SELECT count(DISTINCT at) FROM ledger.fine"))
                .hasStackTraceContaining("'at' that is finer than a microsecond");
        assertThatThrownBy(() -> sql("UPDATE ledger.fine SET id = 0"))
                .hasStackTraceContaining("finer than a microsecond");
        assertThat(number("SELECT sum(id) FROM ledger.fine")).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theZoneOfAnOldSparksFileIsNotGuessed(boolean asInt96) throws IOException {
        String table = "zoneless" + asInt96;
        sql("CREATE TABLE ledger." + table + " (at TIMESTAMP)");
        String column = asInt96 ? "optional int96 at;" : "optional int64 at (TIMESTAMP(MILLIS,true));";
        for (int year : List.of(1900, 1899)) {
            long millis = LocalDate.of(year, 1, 1).toEpochDay() * 86_400_000;
            commit(
                    table,
                    column,
                    OLD_SPARK,
                    asInt96 ? row -> row.add("at", int96(year, 0)) : row -> row.add("at", millis));
        }

        assertThat(number("SELECT count(at) FROM ledger." + table + " VERSION AS OF 1"))
                .isOne();
        assertThatThrownBy(() -> number("SELECT count(at) FROM ledger." + table))
                .hasStackTraceContaining("the writer's time zone");
    }

    @Test
    void aLongerVarcharIsRefusedWithItsCause() {
        sql("CREATE TABLE ledger.limited_codes (code VARCHAR(4))");

        assertThatThrownBy(() -> sql("ALTER TABLE ledger.limited_codes ALTER COLUMN code TYPE VARCHAR(8)"))
                .hasMessageContaining("length limit of 'code'");
    }

    @Test
    void noNewColumnIsAChar() {
        sql("CREATE TABLE ledger.unpadded (code VARCHAR(4))");

        for (String statement : List.of(
                "CREATE TABLE ledger.padded (code CHAR(4))",
                "CREATE TABLE ledger.padded (box STRUCT<codes: ARRAY<CHAR(4)>>)",
                "ALTER TABLE ledger.unpadded ADD COLUMN depot CHAR(4)")) {
            assertThatThrownBy(() -> sql(statement)).hasMessageContaining("cannot be a CHAR(n)");
        }
    }

    @Test
    void aSessionThatPreservesTheLengthsOfStringsMakesTheSameColumns() {
        Jobs.withSetting("spark.sql.preserveCharVarcharTypeInfo", true, () -> {
            sql(
                    "CREATE TABLE ledger.preserved (code VARCHAR(4), box STRUCT<codes: ARRAY<VARCHAR(2)>>)",
                    "ALTER TABLE ledger.preserved ADD COLUMN depot VARCHAR(3)",
                    "INSERT INTO ledger.preserved VALUES ('ab', struct(array('c')), 'd')",
                    "CREATE TABLE ledger.preserved_as AS SELECT CAST(code AS VARCHAR(4)) code FROM ledger.preserved");

            assertThat(rows("SELECT * FROM ledger.preserved_as WHERE code = 'ab'"))
                    .containsExactly("{\"code\":\"ab\"}");
            assertThatThrownBy(() -> sql("INSERT INTO ledger.preserved (code) VALUES ('abcde')"))
                    .hasMessageContaining("EXCEED_LIMIT_LENGTH");
            assertThatThrownBy(() -> sql("CREATE TABLE ledger.padded (code CHAR(4))"))
                    .hasMessageContaining("cannot be a CHAR(n)");
        });
    }

    @Test
    void aCharColumnOfAnEarlierTableIsComparedAsItIsRead() throws IOException {
        String definition = """
                {"schema":[{"name":"id","type":"integer"},
                 {"name":"code","type":"string","metadata":{"__CHAR_VARCHAR_TYPE_STRING":"char(4)"}},
                 {"name":"depot","type":"string","metadata":{"__CHAR_VARCHAR_TYPE_STRING":"char(4)"}}],
                 "partitionBy":["depot"]}""";
        client.create("depots", Json.readRequest(definition.getBytes(UTF_8), TableDefinition.class));
        sql("INSERT INTO ledger.depots VALUES (1, 'a', 'A1'), (2, 'b', 'B1'), (3, 'c', 'A1x'), (4, 'd', 'C1')");
        // These are stored without their padding.
        Path rows =
                Files.writeString(FOLDER.resolve("depots.csv"), "id,code,depot\n11,a,A1\n13,c,D1\n14,d,D2\n16,f,D3\n");
        product.output("append", "depots", rows.toString());

        sql(
                "INSERT INTO ledger.depots REPLACE WHERE depot = 'A1' SELECT 5, 'e', 'A1'",
                "INSERT INTO ledger.depots REPLACE WHERE depot IN ('B1     ', 'Z') SELECT 6, 'f', 'B1'",
                "UPDATE ledger.depots SET id = 7 WHERE code = 'f'",
                "DELETE FROM ledger.depots WHERE code = 'd'",
                "MERGE INTO ledger.depots t USING (SELECT 'c   ' code) s ON t.code = s.code WHEN MATCHED THEN UPDATE SET id = 8",
                "CREATE OR REPLACE TABLE ledger.depots AS SELECT * FROM ledger.depots");

        assertThat(spark.sql("SELECT id FROM ledger.depots").as(Encoders.INT()).collectAsList())
                .containsExactlyInAnyOrder(5, 7, 7, 8, 8);
    }

    @Test
    void partitionFoldersHaveNoPunctuationThatAnotherEngineWouldSpellOtherwise() {
        sql("CREATE TABLE ledger.spelled PARTITIONED BY (place) AS SELECT 1 id, 'a b+c' place");

        assertThat(paths("spelled", null)).singleElement().asString().startsWith("place=a%20b%2Bc/");
    }

    @Test
    void aTimeIsNotRoundedToSkipRowGroupsOfMilliseconds() throws IOException {
        sql("CREATE TABLE ledger.millis (at TIMESTAMP)");
        commit("millis", "optional int64 at (TIMESTAMP(MILLIS,true));", Map.of(), row -> row.add("at", 1L));

        for (String test : List.of("<", "<>")) {
            assertThat(number("SELECT count(*) FROM ledger.millis WHERE at " + test + " timestamp_micros(1500)"))
                    .isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNullWhereTheTablePromisesNoneIsRefused(boolean vectorized) throws IOException {
        String table = "promised" + vectorized;
        sql("CREATE TABLE ledger." + table + " (id INT, kg INT NOT NULL, box STRUCT<w: INT NOT NULL>)");
        sql("INSERT INTO ledger." + table + " VALUES (1, 1, NULL), (2, 2, struct(2))");
        String columns = "optional int32 id; optional int32 kg; optional group box { optional int32 w; }";
        commit(table, columns, Map.of(), row -> row.append("id", 3).addGroup("box"));

        with(Map.of("spark.sql.parquet.enableVectorizedReader", String.valueOf(vectorized)), () -> {
            assertThat(rows("SELECT * FROM ledger." + table + " VERSION AS OF 1"))
                    .hasSize(2);
            for (String column : List.of("kg", "box")) {
                assertThatThrownBy(() -> rows("SELECT " + column + " FROM ledger." + table))
                        .hasStackTraceContaining("a null in the column '" + column + "'");
            }
            assertThatThrownBy(() -> sql("UPDATE ledger." + table + " SET id = 0"))
                    .hasStackTraceContaining("NOT NULL");
        });
    }

    @Test
    void aColumnWithANameThatSparkUsesKeepsItsValues() {
        sql(
                "CREATE TABLE ledger.indexed AS SELECT id, id + 10 AS _tmp_metadata_row_index FROM range(0, 2, 1, 1)",
                "UPDATE ledger.indexed SET id = 5 WHERE id = 0",
                "CREATE TABLE ledger.operated AS SELECT 1 id, 10 AS __row_operation");

        assertThat(number("SELECT sum(_tmp_metadata_row_index) FROM ledger.indexed"))
                .isEqualTo(21);
        assertThatThrownBy(() -> sql("UPDATE ledger.operated SET id = 2"))
                .hasMessageContaining("uses that name itself");
    }

    @Test
    void aFileIsRemovedUnreadOnlyIfItsOwnPartitionMatches() throws Exception {
        sql(
                "CREATE TABLE ledger.own (id INT, region STRING) PARTITIONED BY (region)",
                "INSERT INTO ledger.own VALUES (1, 'eu'), (2, NULL)");
        TableCatalog catalog =
                (TableCatalog) spark.sessionState().catalogManager().catalog("ledger");
        LedgerlineTable table = (LedgerlineTable) catalog.loadTable(Identifier.of(new String[0], "own"));
        FileSelection tooMany = FileSelection.plan(table.ref(), null, CaseInsensitiveStringMap.empty());
        PartitionFilter nulls = PartitionFilter.of(new Predicate[] {new IsNull("region").toV2()}, table.layout());

        new Commit(table.ref(), Effect.replacing("delete", tooMany, nulls, false), List.of()).apply(CommitOptions.NONE);

        assertThat(rows("SELECT id FROM ledger.own")).containsExactly("{\"id\":1}");
    }

    @ParameterizedTest
    @CsvSource({
        "status <> 'a' OR status <> 'b', 0",
        "id <> 5 OR id > 3, 0",
        "kg IS DISTINCT FROM 1 OR kg IS DISTINCT FROM 3, 0",
        "id = 1 AND id = 2, 3",
        "false, 3",
        "kg = NULL, 3",
        "id IN (SELECT id FROM range(0)), 3",
        "NOT EXISTS (SELECT 1 WHERE false), 0"
    })
    void aDeleteWhoseConditionIsTheSameForAllRowsTakesAllOrNone(String where, int left) {
        sql(
                "CREATE TABLE IF NOT EXISTS ledger.constant (id INT NOT NULL, status STRING NOT NULL, kg INT)",
                "INSERT OVERWRITE ledger.constant VALUES (1, 'a', 1), (2, 'b', NULL), (3, 'c', 3)",
                "DELETE FROM ledger.constant WHERE " + where);

        assertThat(number("SELECT count(*) FROM ledger.constant")).isEqualTo(left);
    }

    @Test
    void aNewTableTakesNoStorageNamesFromItsQuery() {
        String definition = """
                {"schema":[{"name":"name","type":"string","metadata":{"delta.columnMapping.physicalName":"name"}},
                 {"name":"box","type":{"type":"struct","fields":[
                   {"name":"w","type":"long","metadata":{"delta.columnMapping.physicalName":"col-2"}}]}}]}""";
        client.create("renamed", Json.readRequest(definition.getBytes(UTF_8), TableDefinition.class));

        sql(
                "INSERT INTO ledger.renamed VALUES ('a', struct(2))",
                "CREATE TABLE ledger.copied AS SELECT name AS old, upper(name) AS name, box FROM ledger.renamed");

        assertThat(rows("SELECT * FROM ledger.copied"))
                .containsExactly("{\"old\":\"a\",\"name\":\"A\",\"box\":{\"w\":2}}");
        assertThat(new String(Json.toBytes(client.table("copied").describe().schema()), UTF_8))
                .doesNotContain("columnMapping");
    }

    @Test
    void aContinuousStreamIsRefusedBeforeItWrites() throws Exception {
        sql("CREATE TABLE ledger.continuous (value BIGINT)");
        StreamingQuery stream = spark.readStream()
                .format("rate")
                .option("numPartitions", 1)
                .load()
                .select("value")
                .writeStream()
                .option("checkpointLocation", FOLDER.resolve("continuous").toString())
                .trigger(Trigger.Continuous("1 second"))
                .toTable("ledger.continuous");
        try {
            assertThatThrownBy(() -> stream.awaitTermination(120_000)).hasStackTraceContaining("micro-batches");
        } finally {
            stream.stop();
        }

        assertThat(version("continuous")).isZero();
    }

    @Test
    void aFilterKeepsItsValuesInAFileOfANarrowerType() throws IOException {
        sql("CREATE TABLE ledger.narrower (id BIGINT, box STRUCT<w: BIGINT>)");
        commit("narrower", "optional int32 id; optional group box { optional int32 w; }", Map.of(), row -> row.append(
                        "id", 2)
                .addGroup("box")
                .add("w", 2));

        for (String column : List.of("id", "box.w")) {
            assertThat(rows("SELECT id FROM ledger.narrower WHERE " + column + " NOT IN (1, 4294967298)"))
                    .hasSize(1);
        }
    }

    @Test
    void textThatIsNotUtf8IsNotWritten() {
        for (String value : List.of("string(X'FC')", "struct(map(1, array('a', NULL, string(X'FC'))))")) {
            assertThatThrownBy(() -> sql("CREATE TABLE ledger.latin AS SELECT " + value + " town"))
                    .hasStackTraceContaining("'town' holds text that is not UTF-8");
        }
    }

    @Test
    void aMapWithAKeyTwiceIsNotWritten() {
        String twice = "from_json('{\"a\":1,\"b\":2,\"a\":3}', 'map<string,int>')";
        for (String value : List.of(twice, "struct(map(1, array(CAST(map(1.1, 1, 1.2, 2) AS MAP<INT, INT>))))")) {
            assertThatThrownBy(() -> sql("CREATE TABLE ledger.twice AS SELECT " + value + " tags"))
                    .hasStackTraceContaining("'tags' has the same key twice");
        }
        with(
                Map.of("spark.sql.mapKeyDedupPolicy", "LAST_WIN"),
                () -> sql(
                        "CREATE TABLE ledger.twice AS SELECT map_from_entries(map_entries(" + twice + ")) tags,"
                                + " map(X'01', 1, X'02', 2) b, map(struct(1), 1, struct(2), 2) s, map(array(1), 1, array(2), 2) a"));
        assertThat(number("SELECT tags.a FROM ledger.twice")).isEqualTo(3);
    }

    @Test
    @KnownBug(value = "map-with-a-key-twice", failsWith = "the failure of a query with a limit")
    void suchAMapOfAnotherWriterFailsNoQuery() throws IOException {
        sql("CREATE TABLE ledger.doubled_keys (tags MAP<INT, INT>)");
        for (int file = 0; file < 10; file++) {
            commit(
                    "doubled_keys",
                    "optional group tags (MAP) { repeated group key_value { required int32 key; optional int32 value; } }",
                    Map.of(),
                    row -> {
                        var tags = row.addGroup("tags");
                        tags.addGroup(0).append("key", 1);
                        tags.addGroup(0).append("key", 1);
                    });
        }

        assertThat(catchThrowable(() -> product.output("query", "FROM doubled_keys LIMIT 20")))
                .as("the failure of a query with a limit")
                .isNull();
    }

    @Test
    void aStringThatIsNotUtf8SkipsNoRowGroup() throws IOException {
        sql("CREATE TABLE ledger.undecoded (s STRING)");
        commit(
                "undecoded",
                "optional binary s (STRING);",
                Map.of(),
                row -> row.add("s", Binary.fromConstantByteArray(new byte[] {-1})));

        assertThat(number("SELECT count(*) FROM ledger.undecoded WHERE s = string(X'FF')"))
                .isOne();
    }

    @Test
    void toTheFeedAllNaNsAreEqualAndTheTwoZerosDiffer() throws IOException {
        sql("CREATE TABLE ledger.nans (id INT, x DOUBLE, box STRUCT<f: FLOAT, m: MAP<INT, ARRAY<DOUBLE>>>)");
        Path folder = FOLDER.resolve("nans");
        spark.sql("SELECT id, x, named_struct('f', float(x), 'm', map(1, array(x, NULL))) box"
                        + " FROM VALUES (1, 0D), (2, double('NaN')) v(id, x)")
                .coalesce(1)
                .write()
                .option("compression", "none")
                .option("parquet.page.write-checksum.enabled", false)
                .parquet(folder.toString());
        // Java's writer has one form of NaN, so the sign is set afterwards.
        byte[] written = Files.readAllBytes(
                Path.of(URI.create(spark.read().parquet(folder.toString()).inputFiles()[0])));
        HexFormat hex = HexFormat.ofDelimiter(" ");
        byte[] signed = hex.parseHex(
                hex.formatHex(written).replace("00 00 f8 7f", "00 00 f8 ff").replace("00 00 c0 7f", "00 00 c0 ff"));
        Files.write(Path.of(client.table("nans").describe().location(), "signed.parquet"), signed);
        client.table("nans").commit(Actions.of(List.of(DataFile.of("signed.parquet", signed.length)), List.of()));

        sql("UPDATE ledger.nans SET x = -x WHERE id = 1");

        assertThat(rows("SELECT x FROM ledger.nans WITH (readChangeFeed = true, startingVersion = 2)"))
                .containsExactlyInAnyOrder("{\"x\":0.0}", "{\"x\":-0.0}");
    }

    @Test
    void enginesAndStatementsMatchTheSameRowsOfACharColumn() throws IOException {
        createWithAPaddedValue("codes");
        sql("UPDATE ledger.codes SET code = code", "INSERT INTO ledger.codes VALUES ('ab')");
        sql("ALTER TABLE ledger.codes SET TBLPROPERTIES (charPadding = 'removed')");
        commit("codes", "optional binary code (STRING);", Map.of(), row -> row.add("code", "ab"));

        assertThat(matchesOfQuery("codes")).isEqualTo(3);
        with(Map.of("spark.sql.readSideCharPadding", "false"), () -> {
            assertThat(rows("SELECT * FROM ledger.codes WHERE code = 'ab'")).hasSize(3);
            int selected =
                    rows("SELECT * FROM ledger.codes WHERE code LIKE 'ab'").size();
            sql("DELETE FROM ledger.codes WHERE code LIKE 'ab'");
            assertThat(rows("TABLE ledger.codes")).hasSize(3 - selected);
        });
    }

    @Test
    void paddingThatAnEarlierReleaseMayHaveStoredIsForSparkAloneUntilItIsRemoved() throws Exception {
        createWithAPaddedValue("old_codes");
        commit("old_codes", "optional binary code (STRING);", Map.of(), row -> row.add("code", "cd  "));
        String keys =
                Files.writeString(FOLDER.resolve("old_codes.csv"), "code\nab\n").toString();
        String delta = FOLDER.resolve("old_codes_delta").toString();

        for (List<String> command : List.of(
                List.of("query", "SELECT code FROM old_codes WHERE code = 'ab'"),
                List.of("query", "SELECT max(code) FROM old_codes"),
                List.of("files", "old_codes"),
                List.of("delete", "old_codes", "--where", "code = 'ab'"),
                List.of("merge", "old_codes", "--source", keys, "--on", "code"),
                List.of("export", "old_codes", "--store", product.store(), "--to-delta", delta))) {
            assertThat(product.run(command.toArray(String[]::new)).err())
                    .as("%s", command)
                    .contains("'code'", "UPDATE", "charPadding");
        }
        assertThat(icebergPlanOf("old_codes")).contains("charPadding");
        product.output("optimize", "old_codes");
        product.output("verify", "old_codes", "--data");
        assertThat(rows("SELECT * FROM ledger.old_codes WHERE code = 'ab'")).hasSize(1);

        sql(
                "UPDATE ledger.old_codes SET code = code",
                "ALTER TABLE ledger.old_codes SET TBLPROPERTIES (charPadding = 'removed')");

        assertThat(matchesOfQuery("old_codes")).isOne();
        assertThat(icebergPlanOf("old_codes")).contains("file-scan-tasks");
        assertThat(product.run("files", "old_codes", "--version", "1").err()).contains("charPadding");
        assertThat(product.run("restore", "old_codes", "--version", "1").err()).contains("charPadding");
        sql("ALTER TABLE ledger.old_codes UNSET TBLPROPERTIES (charPadding)");
        product.output("restore", "old_codes", "--version", "1");
        assertThat(product.run("files", "old_codes").err()).contains("charPadding");
    }

    private static String icebergPlanOf(String table) throws Exception {
        String coordinator =
                spark.conf().get("spark.sql.catalog.ledger.coordinator").split(",", -1)[0];
        HttpRequest plan = HttpRequest.newBuilder(
                        URI.create(coordinator + "/iceberg/v1/namespaces/default/tables/" + table + "/plan"))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString("{}"))
                .build();
        return HttpClient.newHttpClient()
                .send(plan, HttpResponse.BodyHandlers.ofString())
                .body();
    }

    @Test
    void aNestedCharIsStoredWithoutItsPaddingToo() throws IOException {
        String definition = """
                {"properties":{"charPadding":"removed"},"schema":[{"name":"box","metadata":{"__CHAR_VARCHAR_TYPE_STRING":
                 "struct<note:string,codes:array<char(4)>,places:map<char(4),char(4)>>"},
                 "type":{"type":"struct","fields":[{"name":"note","type":"string"},
                 {"name":"codes","type":{"type":"array","elementType":"string","containsNull":true}},
                 {"name":"places","type":{"type":"map","keyType":"string","valueType":"string","valueContainsNull":true}}]}}]}""";
        client.create("nested_codes", Json.readRequest(definition.getBytes(UTF_8), TableDefinition.class));

        sql(
                "INSERT INTO ledger.nested_codes SELECT struct('n ', array('ab', NULL), map('k', 'v'))",
                "INSERT INTO ledger.nested_codes SELECT NULL");

        String matching = "box.note = 'n ' AND box.codes[1] = 'ab' AND map_keys(box.places)[1] = 'k'"
                + " AND map_values(box.places)[1] = 'v' OR box IS NULL";
        assertThat(product.output("query", "SELECT count(*) FROM nested_codes WHERE " + matching, "--format", "csv")
                        .lines())
                .endsWith("2");
    }

    @Test
    void oneFieldOfAStructWithACharCanBeRead() {
        String definition = """
                {"schema":[{"name":"box","metadata":{"__CHAR_VARCHAR_TYPE_STRING":"struct<kg:int,code:char(4)>"},
                 "type":{"type":"struct","fields":[{"name":"kg","type":"integer"},{"name":"code","type":"string"}]}}]}""";
        client.create("boxed_codes", Json.readRequest(definition.getBytes(UTF_8), TableDefinition.class));
        sql("INSERT INTO ledger.boxed_codes SELECT struct(1, 'ab')");

        for (String pads : List.of("true", "false")) {
            with(Map.of("spark.sql.readSideCharPadding", pads), () -> assertThat(
                            number("SELECT length(box.code) FROM ledger.boxed_codes"))
                    .isEqualTo(4));
        }
    }

    private static void createWithAPaddedValue(String table) throws IOException {
        String definition = """
                {"schema":[{"name":"code","type":"string","metadata":{"__CHAR_VARCHAR_TYPE_STRING":"char(4)"}}]}""";
        client.create(table, Json.readRequest(definition.getBytes(UTF_8), TableDefinition.class));
        commit(table, "optional binary code (STRING);", Map.of(), row -> row.add("code", "ab  "));
    }

    private static int matchesOfQuery(String table) throws IOException {
        String found = product.output("query", "SELECT code FROM " + table + " WHERE code = 'ab'", "--format", "csv");
        return (int) found.lines().filter(line -> line.contains("ab")).count();
    }
}
