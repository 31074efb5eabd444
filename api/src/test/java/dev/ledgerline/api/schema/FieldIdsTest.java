package dev.ledgerline.api.schema;

import static dev.ledgerline.api.schema.DataType.Primitive.LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.ledgerline.api.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FieldIdsTest {
    private static final int FAR = 1 << 30;
    private static final Field ID = Field.of("id", LONG);
    private static final Field WIDTH = Field.of("width", LONG);
    private static final Field FEES = Field.of("fees", new DataType.Map(LONG, new DataType.Array(LONG, true), true));
    private static final TableDefinition TABLE = TableDefinition.of(List.of(ID, box(WIDTH), FEES), List.of());

    @Test
    void columnsCountFromOneAndAllElseDepthFirstFarAbove() {
        assertThat(TABLE.numbers().ids()).containsExactly(1, 2, FAR + 1, 3, FAR + 2, FAR + 3, FAR + 4);
        assertThat(TABLE.leaves()).extracting(Leaf::ordinal).containsExactly(0, 1, 2);
    }

    @Test
    void deltasIdsAreKeptAndNoGapAmongThemIsFilled() {
        Field tags = new Field(
                "tags",
                new DataType.Array(LONG, true),
                true,
                Map.of(
                        Field.FIELD_ID_KEY,
                        4,
                        Field.PHYSICAL_NAME_KEY,
                        "col-4",
                        Field.MEMBER_IDS_KEY,
                        Map.of("col-4.element", 9)));
        TableDefinition imported = TableDefinition.of(List.of(mapped(ID, 7), tags, FEES), List.of());

        assertThat(imported.gaining(List.of(WIDTH), "t").numbers().ids())
                .containsExactly(7, 4, 9, FAR + 2, FAR + 3, FAR + 4, FAR + 5, FAR + 6);
    }

    @Test
    void aDefinitionThatOnlyGainsColumnsIsSpelledAndComparedWithoutIds() {
        TableDefinition grown = TableDefinition.of(List.of(ID), List.of()).gaining(List.of(box(WIDTH), FEES), "t");

        assertThat(grown).isEqualTo(TABLE);
        assertThat(new String(Json.toBytes(grown), UTF_8)).doesNotContain("fieldIds");
    }

    @Test
    void aNestedFieldChangesNoOtherIdOrKey() {
        TableDefinition grown = TABLE.withSchema(List.of(ID, box(WIDTH, Field.of("depth", LONG)), FEES))
                .gaining(List.of(Field.of("late", LONG)), "t")
                .withProperties(Map.of())
                .withCheckpointInterval(5);

        assertThat(grown.numbers().ids()).containsExactly(1, 2, FAR + 1, FAR + 5, 3, FAR + 2, FAR + 3, FAR + 4, 4);
        assertThat(grown.leaves())
                .extracting(Leaf::name, Leaf::ordinal)
                .containsExactly(
                        tuple("id", 0),
                        tuple("box.width", 1),
                        tuple("box.depth", 3),
                        tuple("fees", 2),
                        tuple("late", 4));
        assertThat(Json.readRequest(Json.toBytes(grown), TableDefinition.class)).isEqualTo(grown);
    }

    @Test
    void aColumnThatBringsAnIdTakesNoneThatWasGivenOut() {
        TableDefinition grown = TABLE.withColumns(
                List.of(mapped(Field.of("a", LONG), 2), mapped(Field.of("b", LONG), 5), Field.of("c", LONG)));

        assertThat(grown.nodes()).extracting(FieldNode::id).containsExactly(1, 2, 3, 4, 5, 6);
        assertThat(grown.numbers().ids()).startsWith(TABLE.numbers().ids().toArray(Integer[]::new));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'ids':[1],'statisticsKeys':[0,1]",
                "'ids':[1,2,3],'statisticsKeys':[0,1]",
                "'ids':[1,1],'statisticsKeys':[0,1]",
                "'ids':[0,1],'statisticsKeys':[0,1]",
                "'ids':[1,null],'statisticsKeys':[0,1]",
                "'ids':[1,2],'statisticsKeys':[0,2]",
                "'ids':[1,2]"
            })
    void numbersThatDoNotFitAreRefused(String numbers) {
        String json = "{'schema':[{'name':'a','type':'long'},{'name':'b','type':'long'}],"
                + "'fieldIds':{%s,'lastColumnId':2,'lastNestedId':%d}}".formatted(numbers, FAR);

        assertThatThrownBy(() -> Json.readRequest(json.replace('\'', '"').getBytes(UTF_8), TableDefinition.class))
                .hasMessageContaining("does not fit the schema");
    }

    private static Field box(Field... fields) {
        return Field.of("box", new DataType.Struct(List.of(fields)));
    }

    private static Field mapped(Field field, int id) {
        return new Field(field.name(), field.type(), true, Map.of(Field.FIELD_ID_KEY, id));
    }
}
