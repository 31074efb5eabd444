package dev.ledgerline.rows.append;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.TestCluster;
import dev.ledgerline.rows.duck.Engine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The table's column price was renamed to old, and its name was used again. Its file lacks the partition column. */
class OwnFilesTest {
    private static final String PATH = "any folder/a.parquet";

    @TempDir
    private Path folder;

    private TestCluster cluster;
    private Path file;

    @BeforeEach
    void createTable() {
        cluster = new TestCluster(folder);
        List<Field> columns = List.of(mapped("day", "day", 1), mapped("old", "price", 2), mapped("price", "col-3", 3));
        cluster.client.create("t", TableDefinition.of(columns, List.of("day")));
        file = Path.of(cluster.putParquet("t", PATH, "SELECT 250 AS price"));
        DataFile entry = DataFile.of(PATH, file.toFile().length()).withPartitionValues(Map.of("day", "7"));
        cluster.client.table("t").commit(Actions.of(List.of(entry), List.of()));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void copyingAFilesRowsAndRemovingItChangesNoRow() {
        append(file);
        remove();

        assertThat(cluster.select("FROM t")).containsExactly("(7, 250, NULL)");
    }

    @Test
    void otherInputBesideItGoesByTheNamesThatTheTableShows() throws IOException {
        Path other = Files.move(
                Path.of(cluster.putParquet("t", "b.parquet", "SELECT 8 AS day, 3 AS price")),
                folder.resolve("a.parquet"));

        append(Files.createSymbolicLink(folder.resolve("link"), file), other, cluster.file("day,price\n9,4\n"));
        remove();

        assertThat(cluster.select("FROM t")).containsExactly("(7, 250, NULL)", "(8, NULL, 3)", "(9, NULL, 4)");
    }

    @Test
    void aCopyOrARemovedFileIsNotReadByTheWrongNames() throws IOException {
        Path copy = Files.copy(file, folder.resolve("a.parquet"));
        assertThatThrownBy(() -> append(copy)).hasMessageContaining("a copy of the table's file " + file);

        remove();
        assertThatThrownBy(() -> append(file)).hasMessageContaining("first restore a version that lists it");
    }

    @Test
    void aFileThatCannotBeRegisteredForItsNamesCanBeAppended() {
        String added = cluster.putParquet("t", "c.parquet", "SELECT 8 AS day, 3 AS old, 4 AS price");

        assertThatThrownBy(() -> cluster.rows.register("t", List.of(added), AppendOptions.DEFAULTS))
                .hasMessageContaining("'old', which the table stores under the name 'price'. Append it without");
        append(Path.of(added));

        assertThat(cluster.select("FROM t WHERE day = 8")).containsExactly("(8, 3, 4)");
    }

    @Test
    void inputWithTheShownNamesIsNotComparedWithEveryFile() throws IOException {
        Path input = Files.move(
                Path.of(cluster.putParquet("t", "b.parquet", "SELECT 8 AS day, 3 AS old, 4 AS price")),
                folder.resolve("b.parquet"));
        // Only a listing of the whole table would come across this namesake.
        commitAbsentNamesakeOf(input);

        append(input);

        assertThat(cluster.select("FROM t WHERE day = 8")).containsExactly("(8, 3, 4)");
    }

    @Test
    void norIsInputWithFieldIds() throws IOException {
        Path input = folder.resolve("b.parquet");
        try (Engine engine = Engine.open()) {
            engine.execute("COPY (SELECT 8 AS day, 3 AS old, 4 AS price) TO '" + input + "' (FIELD_IDS 'auto')");
        }
        commitAbsentNamesakeOf(input);

        assertThatCode(() -> append(input)).doesNotThrowAnyException();
    }

    private void commitAbsentNamesakeOf(Path input) throws IOException {
        cluster.client.table("t").alter(new TableChange(List.of(), null, Map.of("requireFiles", "false")));
        DataFile namesake = DataFile.of("far/b.parquet", Files.size(input)).withPartitionValues(Map.of("day", "7"));
        cluster.client.table("t").commit(Actions.of(List.of(namesake), List.of()));
    }

    @Test
    void aCopyDoesNotBringBackAColumnThatWasDroppedAndAddedAgain() throws IOException {
        cluster.client.create(
                "u", TableDefinition.of(List.of(mapped("id", "id", 1), mapped("x", "col-3", 3)), List.of()));
        Path early = Path.of(cluster.putParquet("u", "early.parquet", "SELECT 1 AS id, 2 AS x"));
        Path late = Files.createDirectory(early.resolveSibling("aB")).resolve("late.parquet");
        try (Engine engine = Engine.open()) {
            engine.execute("COPY (SELECT 1 AS id, 2 AS x) TO '" + late + "' (FIELD_IDS {id: 1, x: 2})");
        }
        cluster.commit("u", "early.parquet", null);
        cluster.commit("u", "aB/late.parquet", null);

        for (Path own : List.of(early, late)) {
            Path copy = Files.copy(own, folder.resolve(own.getFileName()));
            assertThatThrownBy(() -> cluster.rows.append("u", List.of(copy), AppendOptions.DEFAULTS))
                    .hasMessageContaining("a copy of the table's file " + own);
        }
    }

    @Test
    void norDoesACopyFromASubfolderWithoutFieldIds() throws IOException {
        cluster.client.create(
                "u", TableDefinition.of(List.of(mapped("id", "id", 1), mapped("x", "col-3", 3)), List.of()));
        Path own = Path.of(cluster.putParquet("u", "aB/early.parquet", "SELECT 1 AS id, 2 AS x"));
        cluster.commit("u", "aB/early.parquet", null);
        Path copy = Files.copy(own, folder.resolve("early.parquet"));

        assertThatThrownBy(() -> cluster.rows.append("u", List.of(copy), AppendOptions.DEFAULTS))
                .hasMessageContaining("a copy of the table's file " + own);
    }

    @Test
    void onlyFilesThatMayHoldTheInputsFirstRowAreComparedWithIt() throws IOException {
        List<Field> columns = List.of(
                mapped("id", "id", 1),
                Field.of("it's", Primitive.STRING),
                Field.of("day", Primitive.DATE),
                Field.of("seen", Primitive.TIMESTAMP),
                mapped("x", "col-9", 9));
        cluster.client.create("u", TableDefinition.of(columns, List.of()));
        String row = "SELECT 1 AS id, 'a''b' AS \"it's\", DATE '2026-12-01' AS day,"
                + " TIMESTAMPTZ '2026-12-01 08:00:00.000001Z' AS seen, 2 AS x";
        Path input = Files.move(Path.of(cluster.putParquet("u", "b.parquet", row)), folder.resolve("b.parquet"));
        commitNamesake("other", input, "{\"minValues\":{\"id\":2}}");
        commitNamesake("later", input, "{\"nullCount\":{\"x\":0}}");

        assertThat(cluster.rows
                        .append("u", List.of(input), AppendOptions.DEFAULTS)
                        .rows())
                .isOne();

        String bounds = "{\"id\":1,\"it's\":\"a'b\",\"day\":\"2026-12-01\",\"seen\":\"2026-12-01T08:00:00.000Z\"}";
        commitNamesake("same", input, "{\"minValues\":%1$s,\"maxValues\":%1$s}".formatted(bounds));
        assertThatThrownBy(() -> cluster.rows.append("u", List.of(input), AppendOptions.DEFAULTS))
                .hasMessageContaining("same/b.parquet");
    }

    @Test
    void theSearchForAnOriginalTakesAnyColumnName() throws IOException {
        List<Field> columns = List.of(
                mapped("a\nb", "a", 1),
                mapped("c\rd", "c", 2),
                mapped("e\"`.\\\u2028é", "e", 3),
                mapped("x", "col-9", 9));
        cluster.client.create("u", TableDefinition.of(columns, List.of()));
        Path own = Path.of(cluster.putParquet("u", "aB/early.parquet", "SELECT 1 AS a, 2 AS x"));
        cluster.commit("u", "aB/early.parquet", null);
        Path copy = Files.copy(own, folder.resolve("early.parquet"));

        assertThatThrownBy(() -> cluster.rows.append("u", List.of(copy), AppendOptions.DEFAULTS))
                .hasMessageContaining("a copy of the table's file " + own);
    }

    private void commitNamesake(String subfolder, Path input, String stats) throws IOException {
        DataFile entry = new DataFile(subfolder + "/b.parquet", Files.size(input), 0, Map.of(), stats, true, null);
        cluster.client.table("u").commit(Actions.of(List.of(entry), List.of()));
    }

    private void append(Path... files) {
        cluster.rows.append("t", List.of(files), AppendOptions.DEFAULTS);
    }

    private void remove() {
        cluster.client.table("t").commit(Actions.of(List.of(), List.of(PATH)));
    }

    private static Field mapped(String name, String physical, int id) {
        return new Field(
                name, Primitive.INTEGER, true, Map.of(Field.PHYSICAL_NAME_KEY, physical, Field.FIELD_ID_KEY, id));
    }
}
