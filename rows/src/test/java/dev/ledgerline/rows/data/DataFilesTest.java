package dev.ledgerline.rows.data;

import static dev.ledgerline.rows.Schemas.rows;
import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataFilesTest {
    @AutoClose
    private final Engine engine = Engine.open();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            string         | a/b%20= é                      | a/b%20= é
            string         | NULL                           | NULL
            boolean        | true                           | true
            long           | -9223372036854775808           | -9223372036854775808
            decimal(38,2)  | 12345678901234567890.50        | 12345678901234567890.50
            double         | nan                            | NaN
            float          | -inf                           | -Infinity
            date           | 0001-01-01                     | 0001-01-01
            timestamp      | 2026-12-01 09:00:00.000001+01  | 2026-12-01T08:00:00.000001Z
            timestamp_ntz  | 2026-12-01 09:00:00.000001     | 2026-12-01 09:00:00.000001
            binary         | bytes                          | bytes
            """)
    void partitionValuesAreSpelledAsInDeltaLakeAndReadBack(String type, String value, String text) {
        TableDefinition table = table("id integer; part " + type, "part");
        String select = "SELECT id, %s AS part FROM (VALUES (1, %s), (2, NULL)) t(id, part)"
                .formatted(Sql.cast("part", DataType.parse(type)), Sql.text(value));

        List<LocalFile> files = write(table, select);

        assertThat(files)
                .extracting(file -> file.entry().partitionValues().get("part"))
                .containsOnly(text, null);
        assertThat(rows(engine, FileScan.of(engine, table, files))).isEqualTo(rows(engine, select));
    }

    @Test
    void aPartitionValueTooLongForAFolderNameIsKept() {
        DataFile file = write(table("id integer; part string", "part"), "SELECT 1 AS id, repeat('é', 900) AS part")
                .get(0)
                .entry();

        assertThat(file.path()).startsWith("part-");
        assertThat(file.partitionValues()).containsEntry("part", "é".repeat(900));
    }

    @Test
    void anEmptyPartitionValueAndAForbiddenNullAreRefused() {
        TableDefinition table = TableDefinition.of(
                List.of(new Field("id", Primitive.INTEGER, false, Map.of()), Field.of("part", Primitive.STRING)),
                List.of("part"));

        assertThatThrownBy(() -> write(table, "SELECT 1 AS id, '' AS part"))
                .hasMessageStartingWith("The partition column 'part' has an empty value");
        assertThatThrownBy(() -> write(table, "SELECT NULL::INTEGER AS id, 'a' AS part"))
                .hasMessage("The column 'id' may not be null.");
    }

    @Test
    void statisticsCoverEveryRowGroupAndNeverHideANaN() {
        List<LocalFile> files = write(table("id long; kg double; ratio double; seen timestamp; none string"), """
                SELECT i AS id, i / 2 AS kg, CASE WHEN i = 200000 THEN 'NaN'::DOUBLE ELSE 1 END AS ratio,
                    TIMESTAMPTZ '2026-12-01' + to_microseconds(i) AS seen, NULL::VARCHAR AS none
                FROM range(300000) t(i)""");

        assertThat(files).hasSize(1);
        assertThat(files.get(0).entry().stats()).isEqualTo("""
                {"numRecords":300000,"minValues":{"id":0,"kg":0.0,"seen":"2026-12-01T00:00:00Z"},\
                "maxValues":{"id":299999,"kg":149999.5,"seen":"2026-12-01T00:00:00.299999Z"},\
                "nullCount":{"id":0,"kg":0,"ratio":0,"seen":0,"none":300000},"conforms":true}""");
    }

    @Test
    void mappedColumnsAreStoredUnderTheirPhysicalNamesWithTheirIds() {
        DataType stop = new DataType.Struct(
                List.of(mapped("a", "b", 3, Primitive.INTEGER), mapped("b", "a", 4, Primitive.INTEGER)));
        TableDefinition table = TableDefinition.of(
                List.of(
                        mapped("day", "col-1", 1, Primitive.DATE),
                        mapped("stops", "col-2", 2, new DataType.Array(stop, true))),
                List.of("day"));
        String select = "SELECT DATE '2026-12-01' AS day, [{a: 1, b: 2}, NULL] AS stops";

        List<LocalFile> files = write(table, select);

        String path = Sql.text(files.get(0).path().toString());
        assertThat(rows(engine, "SELECT name, field_id FROM parquet_schema(" + path + ") WHERE field_id > 0"))
                .containsExactlyInAnyOrder("(col-1, 1)", "(col-2, 2)", "(element, 1073741825)", "(b, 3)", "(a, 4)");
        assertThat(rows(engine, "SELECT \"col-2\"[1].b FROM read_parquet(" + path + ")"))
                .containsExactly("(1,)");
        assertThat(rows(engine, FileScan.of(engine, table, files))).isEqualTo(rows(engine, select));
    }

    @Test
    void aFileIsReadByItsLiteralNameWithPartitionsFromItsEntryAndNullsForNewColumns(@TempDir Path folder) {
        Path wanted = folder.resolve("part=wrong[1]*.parquet");
        engine.execute("COPY (SELECT 7 AS file_index) TO '" + wanted + "' (FORMAT parquet)");
        engine.execute("COPY (SELECT 8 AS file_index) TO '" + folder.resolve("part=wrong1.parquet") + "'");
        LocalFile file = new LocalFile(DataFile.of("any", 1).withPartitionValues(Map.of("part", "right")), wanted);

        String scan = FileScan.of(engine, table("file_index long; part string; added date", "part"), List.of(file));

        assertThat(rows(engine, scan)).containsExactly("(7, right, NULL)");
    }

    private static Field mapped(String name, String physical, int id, DataType type) {
        return new Field(name, type, true, Map.of(Field.PHYSICAL_NAME_KEY, physical, Field.FIELD_ID_KEY, id));
    }

    private List<LocalFile> write(TableDefinition table, String select) {
        return new FileWriter(engine, table, FileWriter.DEFAULT_FILE_BYTES).write(select);
    }
}
