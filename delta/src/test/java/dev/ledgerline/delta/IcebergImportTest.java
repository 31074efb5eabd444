package dev.ledgerline.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.delta.iceberg.IcebergSnapshot;
import dev.ledgerline.delta.importer.FileImport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileMetadata;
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
    void aTableThatWasMovedIsFoundAroundItsMetadata() throws IOException {
        sql("CREATE TABLE $T USING iceberg AS SELECT 1 AS id");
        Path relative = location().relativize(Path.of(metadataFile()));
        Path moved = Files.move(location(), folder.resolve("moved"));

        workspace.importFrom(new IcebergSnapshot(moved.resolve(relative).toString(), 1 << 20));
        assertThat(Delta.rows(workspace.export())).containsExactly("{\"id\":1}");
    }

    @Test
    void pyIcebergsTableWithAnAddedFileIsReadByItsNameMapping() throws Exception {
        Path lake = Files.createDirectory(folder.resolve("lake"));
        String printed = Programs.withPyIceberg("writers/write_iceberg.py", lake);

        workspace.importFrom(new IcebergSnapshot(printed.lines().reduce("", (earlier, last) -> last), 1 << 20));

        assertThat(Delta.rows(workspace.export()))
                .containsExactly(
                        "{\"number\":1,\"city\":\"a b\"}",
                        "{\"number\":3,\"city\":null}",
                        "{\"number\":4,\"city\":\"Oslo\"}",
                        "{\"number\":5,\"city\":\"Oslo\"}");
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
        FileImport.Result result = workspace.importFrom(new IcebergSnapshot(metadataFile(), 1 << 20));
        var expected = Delta.spark().table(name);
        assertThat(Delta.rows(Delta.read(workspace.export()).selectExpr(expected.columns())))
                .isEqualTo(Delta.rows(expected));
        return result;
    }

    private void assertRefused(String problem) {
        assertThatThrownBy(() -> workspace.importFrom(new IcebergSnapshot(metadataFile(), 1 << 20)))
                .hasMessageContaining(problem);
        assertThat(workspace.withLedger(Ledger::tables)).isEmpty();
    }
}
