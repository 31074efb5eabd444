package dev.ledgerline.rows;

import static dev.ledgerline.rows.Schemas.struct;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.rewrite.Assignment;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.RewriteReport;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpdateTest {
    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void twoPartitions(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        List<Field> columns = List.of(
                new Field("id", Primitive.LONG, false, Map.of()),
                Field.of("city", Primitive.STRING),
                Field.of("Net kg", Primitive.INTEGER),
                Field.of("note", Primitive.STRING),
                Field.of("box", struct("x long; y long")));
        cluster.client.create("t", TableDefinition.of(columns, List.of("city")));
        cluster.append("t", """
                {"id":1,"city":"Oslo","Net kg":5,"note":"7","box":{"x":1,"y":2}}
                {"id":2,"city":"Oslo","Net kg":6,"note":"word"}
                {"id":3,"city":"Bern"}
                """);
    }

    @Test
    void everyValueIsComputedFromTheRowAsItWas() {
        RewriteReport report = update("\"Net kg\" > 0", "ID = \"Net kg\"", "\"Net kg\"=t.id * 10 -- swapped");

        assertThat(cluster.select("SELECT id, \"Net kg\" FROM t")).containsExactly("(3, NULL)", "(5, 10)", "(6, 20)");
        assertThat(report).isEqualTo(new RewriteReport(2, 1, 1, 2, 0, 0, 1));
    }

    @Test
    void aValueIsNotComputedForOtherRows() {
        update("id = 1", "\"Net kg\" = note");

        assertThat(cluster.select("SELECT \"Net kg\" FROM t WHERE city = 'Oslo'"))
                .containsExactly("(6,)", "(7,)");
    }

    @Test
    void aRowMovesToItsNewPartition() {
        update("id = 2", "city = 'a=b, c'");

        assertThat(cluster.select("SELECT id FROM t WHERE city = 'a=b, c'")).containsExactly("(2,)");
        assertThat(cluster.select("SELECT id FROM t WHERE city = 'Oslo'")).containsExactly("(1,)");
    }

    @Test
    void aFieldOfAStructIsSetByItself() {
        update("id < 3", "box.y = 9");

        assertThat(cluster.select("SELECT id, box.x, box.y, box IS NULL FROM t"))
                .containsExactly("(1, 1, 9, false)", "(2, NULL, 9, false)", "(3, NULL, NULL, true)");
    }

    @Test
    void aNestedValueLosesNoField() {
        DataType box = struct("x long; y long");
        Field boxes = Field.of("boxes", new DataType.Map(Primitive.STRING, new DataType.Array(box, true), true));
        cluster.client.table("t").alter(new TableChange(List.of(boxes), null, null));

        update("id = 1", "box = row(3, 4)", "boxes = MAP {'a': [{'Y': 5}]}");

        assertThatThrownBy(() -> update("id = 1", "boxes = MAP {'a': [{'x': 1, 'z': 2}]}"))
                .hasMessageContaining("no field 'z'");
        assertThat(cluster.select("SELECT box.y, boxes['a'][1].y FROM t WHERE id = 1"))
                .containsExactly("(4, 5)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            colour = 1 | no column 'colour'
            id.x = 1 | no column 'id.x'
            id | no assignment
            id = 1, note = 'a' | malformed
            id = NULL | may not be null
            id = coalesce(note, '1') | word
            city = '' | empty value
            id = sum(id) | aggregate
            id = row_number() OVER () | window
            id = unnest([1, 2]) | UNNEST
            note = t | whole row
            note = uuid() | uuid()
            box = {'x': 1, 'z': 2} | no field 'z'
            box = NULL;box.x = 1 | set twice
            """)
    void aBadAssignmentChangesNothing(String assignments, String cause) {
        assertThatThrownBy(() -> update("true", assignments.split(";"))).hasMessageContaining(cause);

        assertThat(cluster.client.table("t").describe().version()).isOne();
    }

    private RewriteReport update(String where, String... set) {
        return cluster.rows.update("t", Stream.of(set).map(Assignment::parse).toList(), where, RewriteOptions.DEFAULTS);
    }
}
