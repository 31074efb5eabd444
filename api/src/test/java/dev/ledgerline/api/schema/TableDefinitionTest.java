package dev.ledgerline.api.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableDefinitionTest {
    private static final String NESTED = """
            {'schema':[{'name':'day','type':'date'},
              {'name':'box','type':{'type':'struct','fields':[
                {'name':'price','type':'decimal(12, 2)','nullable':false,'metadata':{'delta.columnMapping.physicalName':'c1'}},
                {'name':'tags','type':{'type':'array','elementType':'string','containsNull':false}}]}},
              {'name':'labels','type':{'type':'map','keyType':'string','valueType':'timestamp_ntz'}}],
             'partitionBy':['day']}""";

    @Test
    void aDefinitionSurvivesItsOwnJson() {
        TableDefinition table = read(NESTED);
        String written = new String(Json.toBytes(table), UTF_8);

        assertThat(written).contains("\"retention\":\"P7D\"", "\"checkpointInterval\":100", "\"type\":\"date\"");
        assertThat(read(written)).isEqualTo(table);
    }

    @Test
    void addedColumnsLeaveEarlierLeavesInPlace() {
        TableDefinition table = read(NESTED);
        List<Leaf> widened = table.withColumns(List.of(Field.of("a", DataType.Primitive.LONG)))
                .leaves();

        assertThat(widened).startsWith(table.leaves().toArray(Leaf[]::new));
        assertThat(widened).map(Leaf::name).containsExactly("day", "box.price", "box.tags", "labels", "a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {}                                                                    | schema
            {'schema':[]}                                                         | at least one column
            {'schema':[null]}                                                     | needs a name
            {'schema':[{'name':'a'}]}                                             | has no
            {'schema':[{'name':'a','type':'int128'}]}                             | int128
            {'schema':[{'name':'a','type':'decimal(39,0)'}]}                      | 1 to 38
            {'schema':[{'name':'a','type':'long'},{'name':'A','type':'long'}]}    | twice
            {'schema':[{'name':'a','type':'long'}],'partitionBy':['b']}           | not a top-level column
            {'schema':[{'name':'a','type':'long'}],'partitionedBy':['a']}         | partitionedBy
            {'schema':[{'name':'a','type':'long'}],'retention':'a week'}          | such as P7D
            {'schema':[{'name':'a','type':'long'}],'retention':7}                 | such as P7D
            {'schema':[{'name':'a','type':'long'}],'keyRetention':'24'}           | such as P7D
            {'schema':[{'name':'a','type':'long'}],'checkpointInterval':0}        | 1 or more
            {'schema':[{'name':'a','type':'long'}                                 | Line 1
            """)
    void aBadDefinitionIsRefusedByItsCause(String json, String cause) {
        assertThatThrownBy(() -> read(json))
                .hasMessageContaining(cause)
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_REQUEST));
    }

    @Test
    void schemasPastTheLimitsAreTooLarge() {
        List<Field> wide = IntStream.rangeClosed(0, TableDefinition.MAX_LEAVES)
                .mapToObj(i -> Field.of("c" + i, DataType.Primitive.LONG))
                .toList();
        assertThat(TableDefinition.of(wide.subList(1, wide.size()), List.of()).leaves())
                .hasSize(2000);
        assertThatThrownBy(() -> TableDefinition.of(wide, List.of())).hasMessageContaining("limit is 2000");

        for (int depth : new int[] {17, 10_000}) {
            String type = "{'type':'array','elementType':".repeat(depth) + "'long'" + "}".repeat(depth);
            assertThatThrownBy(() -> read("{'schema':[{'name':'a','type':" + type + "}]}"))
                    .isInstanceOfSatisfying(
                            LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
        }
    }

    @Test
    void aColumnAddedToAMappedTableIsStoredUnderANameThatNoFileHolds() {
        Field status = Field.of("status", DataType.Primitive.STRING);
        TableDefinition plain = TableDefinition.of(List.of(Field.of("id", DataType.Primitive.LONG)), List.of());

        assertThat(renamed().gaining(List.of(status), "t").schema().get(1).physicalName())
                .startsWith("col-");
        assertThat(plain.gaining(List.of(status), "t").schema().get(1)).isEqualTo(status);
    }

    @Test
    void columnsThatStateTheSameStorageAreRefusedAtAnyDepth() {
        Field twin = Field.of("twin", DataType.Primitive.STRING).withPhysicalName("STATUS");
        DataType both = new DataType.Struct(List.of(renamed().schema().get(0), twin));

        for (Field added : List.of(twin, Field.of("list", new DataType.Array(both, true)))) {
            assertThatThrownBy(() -> renamed().gaining(List.of(added), "t"))
                    .hasMessageContainingAll("'legacy'", "'twin'");
        }
    }

    @Test
    void aStoredColumnThatSharesARenamedOnesNameOpensWithItsOwn() {
        TableDefinition table = read("{'schema':[{'name':'legacy','type':'string','metadata':"
                + "{'delta.columnMapping.physicalName':'status'}},{'name':'status','type':'string'}]}");

        assertThat(table.schema()).map(Field::physicalName).containsExactly("status", "status_1");
        assertThat(read(new String(Json.toBytes(table), UTF_8))).isEqualTo(table);
    }

    private static TableDefinition renamed() {
        return TableDefinition.of(
                List.of(Field.of("legacy", DataType.Primitive.STRING).withPhysicalName("status")), List.of());
    }

    private static TableDefinition read(String json) {
        return Json.readRequest(json.replace('\'', '"').getBytes(UTF_8), TableDefinition.class);
    }
}
