package dev.ledgerline.rows;

import static dev.ledgerline.rows.Schemas.struct;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A merge changes only the fields that each source row gives. */
class PartialRowsTest {
    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void fourEqualRows(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        DataType address = new DataType.Struct(
                List.of(new Field("zip", Primitive.LONG, false, Map.of()), Field.of("at", struct("x long; y long"))));
        List<Field> columns = List.of(
                Field.of("id", Primitive.LONG),
                Field.of("city", Primitive.STRING),
                new Field("status", Primitive.STRING, false, Map.of()),
                Field.of("kg", Primitive.LONG),
                Field.of("dest", address));
        cluster.client.create("t", TableDefinition.of(columns, List.of("city")));
        String row = """
                {"id":%s,"city":"Oslo","status":"new","kg":5,"dest":{"zip":9,"at":{"x":1,"y":2}}}
                """;
        cluster.append("t", row.formatted(1) + row.formatted(2) + row.formatted(3) + row.formatted(4));
    }

    @Test
    void anOmittedFieldKeepsItsValueAndANullClearsIt() {
        merge(cluster.file("""
                {"id":1,"status":"delivered"}
                {"id":2,"kg":7}
                {"id":3,"kg":null,"city":"Bern"}
                {"id":5,"city":"Rome","status":"new"}
                """));

        assertThat(cluster.select("SELECT id, city, status, kg, dest.zip FROM t"))
                .containsExactly(
                        "(1, Oslo, delivered, 5, 9)",
                        "(2, Oslo, new, 7, 9)",
                        "(3, Bern, new, NULL, 9)",
                        "(4, Oslo, new, 5, 9)",
                        "(5, Rome, new, NULL, NULL)");
    }

    @Test
    void theSameHoldsInsideStructs() {
        merge(cluster.file("""
                {"id":1,"dest":{"at":{"Y":7}}}
                {"id":2,"dest":{"zip":8,"at":null}}
                {"id":3,"dest":null}
                {"id":4,"dest":{}}
                """));

        assertThat(destinations())
                .containsExactly("(1, 9, 1, 7)", "(2, 8, NULL, NULL)", "(3, NULL, NULL, NULL)", "(4, 9, 1, 2)");
        assertThat(cluster.select("SELECT id FROM t WHERE dest.at IS NULL")).containsExactly("(2,)", "(3,)");
    }

    @Test
    void structsInCsvAndParquetMayOmitFieldsToo() {
        merge(cluster.file("id,dest\n1,\"{\"\"at\"\":{\"\"x\"\":null}}\"\n2,\n"));
        try (Engine engine = Engine.open()) {
            Path file = engine.scratch().newPath();
            engine.execute("COPY (SELECT 3 AS id, {'at': {y: 7}} AS dest) TO '" + file + "' (FORMAT parquet)");
            merge(file);
        }

        assertThat(destinations())
                .containsExactly("(1, 9, NULL, 2)", "(2, NULL, NULL, NULL)", "(3, 9, 1, 7)", "(4, 9, 1, 2)");
    }

    @Test
    void aRowThatLacksWhatItNeedsChangesNothing() {
        Map.of(
                        "{\"kg\":1}", "line 2: in the column 'id', the row leaves its key out",
                        "{\"id\":\"0002\"}", "would lose its leading zero",
                        "{\"id\":2,\"status\":null}", "line 2: in the column 'status', the value may not be null",
                        "{\"id\":2,\"dest\":{\"zip\":null}}", "'dest.zip' may not be null",
                        "{\"id\":6,\"city\":\"Rome\"}", "'status' may not be null",
                        "{\"id\":6,\"status\":\"new\"}", "lacks the partition column 'city'")
                .forEach((row, message) -> assertThatThrownBy(
                                () -> merge(cluster.file("{\"id\":1,\"city\":\"Bern\",\"status\":\"old\"}\n" + row)))
                        .hasMessageContaining(message));

        assertThat(cluster.client.table("t").describe().version()).isEqualTo(1);
    }

    private List<String> destinations() {
        return cluster.select("SELECT id, dest.zip, dest.at.x, dest.at.y FROM t");
    }

    private void merge(Path source) {
        cluster.rows.merge("t", source, List.of("id"), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
    }
}
