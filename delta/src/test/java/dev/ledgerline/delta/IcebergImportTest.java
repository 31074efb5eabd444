package dev.ledgerline.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.delta.iceberg.IcebergSnapshot;
import dev.ledgerline.delta.importer.FileImport;
import dev.ledgerline.parquet.ChangedColumns;
import dev.ledgerline.parquet.StoredFooter;
import dev.ledgerline.parquet.StoredSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that Iceberg has written. Its own reading of them is the judge, against Delta's of an export, which goes by names. */
class IcebergImportTest {
    private static final String MERGE_ON_READ = "'write.delete.mode' = 'merge-on-read'";

    @TempDir
    Path folder;

    private String name;
    private Workspace workspace;

    @BeforeEach
    void open() {
        String catalog = "c" + UUID.randomUUID().toString().replace("-", "");
        String setting = "spark.sql.catalog." + catalog;
        Map.of(
                        "", "org.apache.iceberg.spark.SparkCatalog",
                        ".type", "hadoop",
                        ".cache-enabled", "false",
                        ".warehouse", folder.resolve("warehouse").toString())
                .forEach((key, value) -> Delta.spark().conf().set(setting + key, value));
        name = catalog + ".t";
        workspace = new Workspace(folder);
    }

    @AfterEach
    void close() {
        workspace.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void identityPartitionsCommentsAndBoundsAreKeptAndNoFileIsCopied(int format) throws IOException {
        sql(
                "CREATE TABLE $T (id INT NOT NULL COMMENT 'Its number', day DATE, city STRING, price DECIMAL(9,2),"
                        + " seen TIMESTAMP, tags MAP<STRING, ARRAY<STRUCT<w: INT>>>) USING iceberg"
                        + " PARTITIONED BY (day, city, price, bucket(2, id)) COMMENT 'Parcels'"
                        + " TBLPROPERTIES ('format-version' = " + format + ")",
                "INSERT INTO $T VALUES (1, DATE '2026-12-01', 'a+b %/ü', -1.5, now(), map('k', array(struct(1)))),"
                        + " (2, NULL, NULL, NULL, NULL, NULL), (3, NULL, 'gone', NULL, NULL, NULL)",
                "DELETE FROM $T WHERE city = 'gone'",
                "ALTER TABLE $T ALTER COLUMN id TYPE BIGINT");
        Map<Path, Long> before = Workspace.stamps(location());

        assertThat(importAndCompare().copies()).isZero();

        TableDefinition table = workspace.describe().definition();
        assertThat(table.partitionBy()).containsExactly("day", "city", "price");
        assertThat(List.of(Comments.of(table), Comments.of(table.schema().get(0))))
                .containsExactly("Parcels", "Its number");
        assertThat(table.cameWithMapping()).isFalse();
        assertThat(workspace.files().values())
                .map(file -> file.at("/stats/maxValues/id").asInt())
                .containsOnly(1, 2);
        assertThat(Workspace.stamps(location())).isEqualTo(before);
        assertThat(importAndCompare().version()).isOne();
    }

    @Test
    void columnsThatWereSwappedAfterTheLastWriteAreMappedWithoutACopy() {
        sql("CREATE TABLE $T USING iceberg AS SELECT 1 AS a, 2 AS b, 3 AS gone", "ALTER TABLE $T DROP COLUMN gone");
        swap("a", "b");

        assertThat(importAndCompare().copies()).isZero();
        assertThat(workspace.files().values())
                .map(file -> file.at("/stats/minValues/b").asInt())
                .containsExactly(1);
        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE)
                .alter(new TableChange(List.of(Field.of("gone", DataType.Primitive.INTEGER)), null)));
        assertThat(Delta.rows(workspace.export())).containsExactly("{\"b\":1,\"a\":2,\"gone\":null}");
    }

    @Test
    void filesOnBothSidesOfRenamesSwapsAndDropsAreReadAsIcebergReadsThem() {
        sql(
                "CREATE TABLE $T (a INT, b INT, again STRING, box STRUCT<w: INT, h: INT>, ids ARRAY<STRUCT<x: INT, y: INT>>)"
                        + " USING iceberg",
                "INSERT INTO $T SELECT id, -id, 'old', struct(1, 2), array(struct(3, 4)) FROM range(0, 50, 1, 1)");
        swap("a", "b");
        swap("box.w", "box.h");
        swap("ids.element.x", "ids.element.y");
        sql(
                "ALTER TABLE $T DROP COLUMN again",
                "ALTER TABLE $T ADD COLUMN again INT",
                "INSERT INTO $T VALUES (100, 200, struct(5, 6), array(struct(7, 8)), 9)");

        assertThat(importAndCompare().copies()).isOne();
        assertThat(importAndCompare().version()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void positionDeletesAndVectorsAreHonouredAlsoByASecondRun(int format) {
        sql(
                "CREATE TABLE $T USING iceberg TBLPROPERTIES (" + MERGE_ON_READ + ", 'format-version' = " + format
                        + ") AS SELECT id FROM range(0, 10, 1, 1)",
                "ALTER TABLE $T RENAME COLUMN id TO n",
                "INSERT INTO $T SELECT * FROM range(10, 5000, 1, 1)",
                "DELETE FROM $T WHERE n % 10 = 3 AND n < 10");
        assertThat(table().currentSnapshot().summary()).containsEntry("total-delete-files", "1");
        assertThat(importAndCompare().copies()).isOne();

        sql(
                "DELETE FROM $T WHERE n % 10 = 4",
                "ALTER TABLE $T ADD COLUMN note STRING FIRST", "INSERT INTO $T VALUES ('x', -1)");
        FileImport.Result second = importAndCompare();
        assertThat(List.of(second.adds(), second.removes())).containsExactly(3L, 2L);

        sql("ALTER TABLE $T DROP COLUMN note", "ALTER TABLE $T ADD COLUMN note STRING");
        assertThatThrownBy(this::importAndCompare).hasMessageContaining("renamed or dropped the column 'note'");
    }

    @Test
    void aColumnThatPartitionsOnlySomeFilesOrIsEmptyInOneIsReadFromTheFiles() {
        sql(
                "CREATE TABLE $T USING iceberg PARTITIONED BY (a, b) AS SELECT 1 AS a, '' AS b, 1 AS c",
                "INSERT INTO $T VALUES (1, NULL, 1)");
        table().updateSpec().addField("c").commit();
        sql("INSERT INTO $T VALUES (2, 'x', 2)");

        importAndCompare();
        assertThat(workspace.describe().partitionBy()).containsExactly("a");
    }

    @Test
    void aCopysDroppedColumnIsNotTakenForAWritersSlipOnceAnotherGetsItsName() {
        sql(
                "CREATE TABLE $T USING iceberg TBLPROPERTIES (" + MERGE_ON_READ
                        + ") AS SELECT id, 5 AS net FROM range(0, 2, 1, 1)",
                "DELETE FROM $T WHERE id = 1",
                "ALTER TABLE $T DROP COLUMN net",
                "ALTER TABLE $T ADD COLUMN kg INT");
        assertThat(importAndCompare().copies()).isOne();

        workspace.withLedger(
                ledger -> ledger.table(Workspace.TABLE).alter(TableChange.of(ColumnChanges.renaming("kg", "net"))));

        assertThat(Delta.rows(workspace.export())).containsExactly("{\"id\":0,\"net\":null}");
        Path copy = workspace.tableFolder().resolve(workspace.files().firstKey());
        StoredSchema stored = StoredFooter.of(copy, copy.toString()).columns().orElseThrow();
        ChangedColumns changed = ChangedColumns.of(workspace.describe().definition());
        changed.requireNoMisnaming(copy.toString(), stored, "kg");
        assertThatThrownBy(() -> changed.requireNoMisnaming("own.parquet", stored, "kg"))
                .hasMessageContaining("files hold as 'kg'");
    }

    @Test
    void equalityDeletesAreRefusedByName() {
        sql("CREATE TABLE $T USING iceberg AS SELECT 1 AS id");
        Table table = table();
        table.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                        .ofEqualityDeletes(1)
                        .withPath(location() + "/data/by-id.parquet")
                        .withFileSizeInBytes(9)
                        .withRecordCount(1)
                        .build())
                .commit();

        assertRefused("equality deletes, such as " + location() + "/data/by-id.parquet");
    }

    @Test
    void otherFormatsTypesAndDefaultsAreRefusedByName() {
        sql("CREATE TABLE $T USING iceberg TBLPROPERTIES ('format-version' = 3) AS SELECT 1 AS id");
        table().updateSchema()
                .addColumn("kg", Types.IntegerType.get(), Literal.of(7))
                .commit();
        assertRefused("'kg', whose initial-default");

        table().updateSchema()
                .deleteColumn("kg")
                .addColumn("token", Types.UUIDType.get())
                .commit();
        assertRefused("'token' has the type uuid");

        table().updateSchema().deleteColumn("token").commit();
        sql("ALTER TABLE $T SET TBLPROPERTIES ('write.format.default' = 'avro')", "INSERT INTO $T VALUES (2)");
        assertRefused("is AVRO, and not Parquet");
    }

    @Test
    void aMissingFileOrAManifestThatIsCutShortLeavesNoTable() throws IOException {
        sql("CREATE TABLE $T USING iceberg AS SELECT 1 AS id");
        Table table = table();
        Path manifest =
                Path.of(table.currentSnapshot().allManifests(table.io()).get(0).path());
        Files.move(location().resolve("data"), location().resolve("away"));
        assertRefused("is missing");

        byte[] whole = Files.readAllBytes(manifest);
        Files.write(manifest, Arrays.copyOf(whole, whole.length - 20));
        assertRefused(manifest.toString());
    }

    @Test
    void aTableCountsAsMovedOnlyIfItsNewPlaceIsGiven() throws IOException {
        sql("CREATE TABLE $T USING iceberg AS SELECT 1 AS id");
        Path relative = location().relativize(Path.of(metadataFile()));
        Path moved = Files.move(location(), folder.resolve("moved"));
        String file = moved.resolve(relative).toString();

        assertThatThrownBy(() -> workspace.iceberg(file)).hasMessageContaining("--moved-to");
        workspace.importFrom(workspace.iceberg(file, moved.toString()));
        assertThat(Delta.rows(workspace.export())).containsExactly("{\"id\":1}");
    }

    @Test
    void aTableWhoseMetadataLiesElsewhereKeepsItsOwnFiles() throws IOException {
        Path elsewhere = Files.createDirectories(folder.resolve("fast/t/metadata"));
        sql("CREATE TABLE $T USING iceberg AS SELECT 1 AS id");
        ObjectNode metadata = (ObjectNode) Workspace.json(Files.readString(Path.of(metadataFile())));
        ObjectNode snapshot = (ObjectNode) metadata.at("/snapshots/0");
        Path list = Files.move(Path.of(snapshot.path("manifest-list").asText()), elsewhere.resolve("snap.avro"));
        snapshot.put("manifest-list", list.toString());
        Path file = Files.writeString(elsewhere.resolve("1.metadata.json"), metadata.toString());

        workspace.importFrom(workspace.iceberg(file.toString()));

        assertThat(Delta.rows(workspace.export())).containsExactly("{\"id\":1}");
    }

    @Test
    void aHistoryIsNeverHeldInMemory() throws Exception {
        sql("CREATE TABLE $T USING iceberg AS SELECT 1 AS id");
        ObjectNode metadata = (ObjectNode) Workspace.json(Files.readString(Path.of(metadataFile())));
        ArrayNode snapshots = (ArrayNode) metadata.path("snapshots");
        JsonNode earlier = snapshots.get(0).<ObjectNode>deepCopy().put("snapshot-id", 7);
        IntStream.range(0, 150_000).forEach(unused -> snapshots.add(earlier));
        Path file = location().resolve("metadata/long.metadata.json");
        Json.mapper().writeValue(file.toFile(), metadata);

        assertThat(importInSmallHeap(file)).isEqualTo("read");
        snapshots.removeAll().add(earlier);
        metadata.put("current-snapshot-id", 7);
        IntStream.range(0, 1_000_000)
                .forEach(i -> metadata.withObject("/properties").put("key-" + i, "value"));
        Json.mapper().writeValue(file.toFile(), metadata);
        assertThat(importInSmallHeap(file)).isEqualTo("TOO_LARGE");
    }

    private static String importInSmallHeap(Path file) throws Exception {
        String java = ProcessHandle.current().info().command().orElseThrow();
        String printed = Programs.run(new ProcessBuilder(
                java,
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                Reading.class.getName(),
                file.toString()));
        return printed.lines().reduce("", (earlier, last) -> last);
    }

    /** Reads a metadata file, and says how that went. */
    static final class Reading {
        public static void main(String[] file) {
            try (TestResources test = TestResources.create(16 << 20)) {
                new IcebergSnapshot(file[0], null, 1 << 20, test.resources().memory());
                System.out.println("read");
            } catch (LedgerlineException e) {
                System.out.println(e.code());
            }
        }
    }

    @Test
    void aSecondRunRefusesADefaultThatTheHeldFilesLack() {
        sql("CREATE TABLE $T USING iceberg TBLPROPERTIES ('format-version' = 3) AS SELECT 1 AS id");
        importAndCompare();
        table().updateSchema()
                .addColumn("kg", Types.IntegerType.get(), Literal.of(7))
                .commit();

        assertThatThrownBy(this::importAndCompare).hasMessageContaining("'kg', whose initial-default");
        assertThat(workspace.describe().version()).isOne();
    }

    @Test
    void aFileThatIsListedTwiceIsRefusedByNameFirstOrLater() {
        sql("CREATE TABLE $T USING iceberg AS SELECT 1 AS id");
        importAndCompare();
        Table table = table();
        table.newAppend().appendFile(firstFile(table)).commit();

        assertThatThrownBy(this::importAndCompare).hasMessageContaining(".parquet twice");
        try (Workspace fresh = new Workspace(folder.resolve("fresh"))) {
            assertThatThrownBy(() -> fresh.importFrom(fresh.iceberg(metadataFile())))
                    .hasMessageContaining(".parquet' twice");
        }
    }

    @ParameterizedTest(name = "renamed: {0}")
    @ValueSource(booleans = {false, true})
    void aFileThatContradictsItsPartitionIsRefused(boolean isRenamed) {
        sql("CREATE TABLE $T USING iceberg AS SELECT id, if(id = 1, NULL, 'Oslo') AS depot FROM range(0, 3, 1, 1)");
        Table table = table();
        DataFile file = firstFile(table);
        if (isRenamed) {
            table.updateSchema().renameColumn("depot", "city").commit();
        }
        String column = isRenamed ? "city" : "depot";
        table.updateSpec().addField(column).commit();
        table.newDelete().deleteFile(file).commit();
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .withPath(file.location())
                        .withFileSizeInBytes(file.fileSizeInBytes())
                        .withRecordCount(3)
                        .withPartitionPath(column + "=Oslo")
                        .build())
                .commit();

        assertRefused("other values in '" + column + "' than its manifest's, Oslo");
    }

    @Test
    void partitionsOfEveryTypeAgreeWithTheirFilesAlsoOnceWidenedOrRenamed() {
        sql(
                "CREATE TABLE $T USING iceberg PARTITIONED BY (i, f, d, nan, n, at, local, flag, text) TBLPROPERTIES ("
                        + MERGE_ON_READ + ") AS SELECT id, 1 AS i, float(0.1) AS f, -0D AS d, double('NaN') AS nan,"
                        + " CAST(-1.5 AS DECIMAL(4,1)) AS n, TIMESTAMP '1969-12-31 23:59:59.5' AS at,"
                        + " TIMESTAMP_NTZ '2026-01-01 00:00:00' AS local, true AS flag, repeat('x', 90) AS text"
                        + " FROM range(0, 3, 1, 1)",
                "ALTER TABLE $T ALTER COLUMN i TYPE BIGINT",
                "ALTER TABLE $T ALTER COLUMN f TYPE DOUBLE",
                "ALTER TABLE $T ALTER COLUMN n TYPE DECIMAL(30,1)",
                "ALTER TABLE $T RENAME COLUMN flag TO mark",
                "DELETE FROM $T WHERE id = 1");

        workspace.importFrom(workspace.iceberg(metadataFile()));

        assertThat(workspace.describe().partitionBy()).hasSize(9);
        assertThat(workspace.files().values())
                .map(file -> file.at("/stats/numRecords").asInt())
                .containsExactly(2);
    }

    @Test
    void positionDeletesInAnotherPartitionThanTheirFileAreRefused() {
        sql(
                "CREATE TABLE $T USING iceberg PARTITIONED BY (p) TBLPROPERTIES (" + MERGE_ON_READ
                        + ") AS SELECT id, 1 AS p FROM range(0, 3, 1, 1)",
                "DELETE FROM $T WHERE id = 1");
        Table table = table();
        DeleteFile deletes = tasksOf(table).get(0).deletes().get(0);
        table.newRowDelta()
                .removeDeletes(deletes)
                .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                        .ofPositionDeletes()
                        .withPath(deletes.location())
                        .withFileSizeInBytes(deletes.fileSizeInBytes())
                        .withRecordCount(1)
                        .withPartitionPath("p=2")
                        .build())
                .commit();

        assertThat(Delta.spark().table(name).count()).isEqualTo(3);
        assertRefused("in another partition than that file's");
    }

    @Test
    void aFolderInsideTheTableIsNoPlainFolder() throws IOException {
        sql(
                "CREATE TABLE $T USING iceberg PARTITIONED BY (p) TBLPROPERTIES (" + MERGE_ON_READ
                        + ") AS SELECT id, 1 AS p FROM range(0, 3, 1, 1)",
                "DELETE FROM $T WHERE id = 1");
        Consumer<Path> importing = path -> workspace.importFrom(workspace.folder(Stores.open(path.toString())));

        assertThatThrownBy(() -> importing.accept(location().resolve("data/p=1")))
                .hasMessageContaining("part of an Iceberg table");
        Path apart = Files.move(location().resolve("data"), folder.resolve("apart"));
        assertThatThrownBy(() -> importing.accept(apart)).hasMessageContaining("lists rows that are deleted");
    }

    @Test
    void pyIcebergsTableWithAnAddedFileIsReadByItsNameMapping() throws Exception {
        Path lake = Files.createDirectory(folder.resolve("lake"));
        String printed = Programs.withPyIceberg("writers/write_iceberg.py", lake);

        workspace.importFrom(workspace.iceberg(printed.lines().reduce("", (earlier, last) -> last)));

        assertThat(Delta.rows(workspace.export()))
                .containsExactly(
                        "{\"number\":1,\"city\":\"a b\"}",
                        "{\"number\":3,\"city\":null}",
                        "{\"number\":4,\"city\":\"Oslo\"}",
                        "{\"number\":5,\"city\":\"Oslo\"}");
    }

    private static List<FileScanTask> tasksOf(Table table) {
        List<FileScanTask> tasks = new ArrayList<>();
        table.newScan().planFiles().forEach(tasks::add);
        return tasks;
    }

    private static DataFile firstFile(Table table) {
        return tasksOf(table).get(0).file();
    }

    private void sql(String... statements) {
        for (String statement : statements) {
            Delta.spark().sql(statement.replace("$T", name)).collectAsList();
        }
    }

    private void swap(String one, String other) {
        String struct = one.substring(0, one.lastIndexOf('.') + 1);
        table().updateSchema().renameColumn(one, "between").commit();
        table().updateSchema()
                .renameColumn(other, one.substring(struct.length()))
                .commit();
        table().updateSchema()
                .renameColumn(struct + "between", other.substring(struct.length()))
                .commit();
    }

    private Path location() {
        return folder.resolve("warehouse/t");
    }

    private Table table() {
        return new HadoopTables().load(location().toString());
    }

    private String metadataFile() {
        return ((BaseTable) table()).operations().current().metadataFileLocation();
    }

    private FileImport.Result importAndCompare() {
        FileImport.Result result = workspace.importFrom(workspace.iceberg(metadataFile()));
        var expected = Delta.spark().table(name);
        assertThat(Delta.rows(Delta.read(workspace.export()).selectExpr(expected.columns())))
                .isEqualTo(Delta.rows(expected));
        return result;
    }

    private void assertRefused(String problem) {
        assertThatThrownBy(() -> workspace.importFrom(workspace.iceberg(metadataFile())))
                .hasMessageContaining(problem);
        assertThat(workspace.withLedger(Ledger::tables)).isEmpty();
    }
}
