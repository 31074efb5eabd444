package dev.ledgerline.api.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexedColumnsTest {
    private static TableDefinition with(String settings) {
        String json = """
                {"schema":[{"name":"Id","type":"long"},{"name":"site","type":"string"},{"name":"kg","type":"double"},
                  {"name":"to","type":{"type":"struct","fields":[{"name":"zip","type":"string"}]}},
                  {"name":"tags","type":{"type":"array","elementType":"string"}}],
                 "partitionBy":["site"],%s}""".formatted(settings);
        return Json.readRequest(json.getBytes(UTF_8), TableDefinition.class);
    }

    @Test
    void namesTakeTheSchemasSpellingAndOutliveOtherChanges() {
        TableDefinition table = with("\"indexColumns\":[\"TO.zip\",\"kg\"],\"keyColumns\":[\"id\"]")
                .withColumns(List.of(Field.of("to.zip", DataType.Primitive.LONG)))
                .withCheckpointInterval(3);

        assertThat(table.indexColumns()).containsExactly("to.zip", "kg");
        assertThat(table.indexLeaves()).extracting(Leaf::ordinal).containsExactly(3, 2);
        assertThat(table.keyColumns()).containsExactly("Id");
        assertThat(Json.readRequest(Json.toBytes(table), TableDefinition.class)).isEqualTo(table);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "indexColumns":["gone"]    | not one of the table's columns
            "indexColumns":[null]      | indexColumns
            "indexColumns":["to"]      | STRUCT.FIELD
            "indexColumns":["tags"]    | has no bounds
            "indexColumns":["id","ID"] | twice
            "keyColumns":["kg"]        | whole numbers, strings or binary
            "keyColumns":["to.zip"]    | top-level
            "keyColumns":["site"]      | partitions the table
            "keyColumns":["a","b","c","d","e","f","g","h","i"] | The limit is 8
            """)
    void columnsThatCannotServeAreRefused(String settings, String reason) {
        assertThatThrownBy(() -> with(settings))
                .isInstanceOf(LedgerlineException.class)
                .hasMessageContaining(reason);
    }
}
