package dev.ledgerline.core.action;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON is written here with single quotes. */
class ActionParserTest {
    private static final TableDefinition TABLE = Json.readRequest(utf8("""
            {'schema':[{'name':'day','type':'date'},{'name':'port','type':'string'},{'name':'n','type':'long'},
              {'name':'kg','type':'double','metadata':{'delta.columnMapping.physicalName':'col-1'}},
              {'name':'s','type':'string'},{'name':'price','type':'decimal(20,2)'},
              {'name':'box','type':{'type':'struct','fields':[{'name':'at','type':'timestamp'},
                {'name':'tags','type':{'type':'array','elementType':'string'}}]}}],
             'partitionBy':['day','port'],'root':'/old'}"""), TableDefinition.class);
    private static final String FILE = "'path':'a','size':1,'partitionValues':{'day':'2026-12-01','port':null}";

    @Test
    void statisticsStayWithTheirColumnsWhenAFieldIsAddedBeforeThem() {
        List<Field> columns = new ArrayList<>(TABLE.schema());
        DataType.Struct box =
                (DataType.Struct) columns.remove(columns.size() - 1).type();
        List<Field> inBox = new ArrayList<>(box.fields());
        inBox.add(0, Field.of("depth", DataType.Primitive.LONG));
        columns.add(Field.of("box", new DataType.Struct(inBox)));
        TableDefinition grown = TABLE.withSchema(columns);
        String add = "{'add':{" + FILE + ",'stats':{'numRecords':3,'nullCount':{'n':0,'box':{'at':1,'tags':2}}}}}";

        JsonBuffer out = new JsonBuffer(0);
        new ActionWriter(grown)
                .add(parse(ActionSchema.of(TABLE), utf8(add)).adds().batch(), 0, out);

        assertThat(out.toString().strip().replace('"', '\'')).isEqualTo(add);
        assertThat(ActionDigest.ofAdds(
                        parse(ActionSchema.of(grown), utf8(add)).adds().batch()))
                .isEqualTo(digest(add));
    }

    @Test
    void anAddComesBackAsItWasCommitted() {
        String add = "{'add':{'path':'day=2026-12-01/a%20b \\'é😀\\\\.parquet','size':48211,'modificationTime':5,"
                + "'dataChange':false,'root':'/old','partitionValues':{'day':'2026-12-01','port':''},"
                + "'stats':{'numRecords':3,'minValues':{'n':-9223372036854775808,'kg':-0.0,'s':''},"
                + "'maxValues':{'n':9007199254740993,'kg':'NaN','price':123456789012345678.91,"
                + "'box':{'at':'2026-12-01T08:00:00.000001Z'}},'nullCount':{'n':0,'box':{'at':1,'tags':2}}}}}";

        assertThat(reprint(add)).isEqualTo(add);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFF {'add':{FILE,'stats':{'numRecords':2,'maxValues':{'kg':1.5}}}}\r",
                "{'add':{FILE,'stats':'{\\'maxValues\\':{\\'kg\\':15e-1},\\'numRecords\\':2.0}'}}",
                "{'add':{'stats':{'maxValues':{'KG':'1.5','gone':{'x':1},'n':null},'tightBounds':true,'numRecords':2},FILE}}",
                "{'txn':null,'add':{FILE,'tags':{'a':'b'},'deletionVector':null,'baseRowId':4,'dataChange':true,"
                        + "'defaultRowCommitVersion':41,'clusteringProvider':'liquid',"
                        + "'stats':{'numRecords':2,'minValues':null,'maxValues':{'kg':1.5,'box':{}}}},'remove':null}"
            })
    void spellingChangesNeitherTheFileNorItsDigest(String spelling) {
        String plain = "{'add':{" + FILE + ",'stats':{'numRecords':2,'maxValues':{'kg':1.5}}}}";

        assertThat(reprint(spelling.replace("FILE", FILE))).isEqualTo(plain);
        assertThat(digest(spelling.replace("FILE", FILE))).isEqualTo(digest(plain));
        assertThat(digest(plain.replace("maxValues", "minValues"))).isNotEqualTo(digest(plain));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " \t\r", "\uFEFF", "{'commitInfo':{'operation':'WRITE'}}", "{'end':{'version':1}}"})
    void aLineWithoutMeaningAddsNothing(String line) {
        ActionParser parser = parse(ActionSchema.of(TABLE), utf8(line));

        assertThat(parser.adds().count() + parser.removes().count()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'add':{FILE}                                                          | cut off
            {'add':{FILE}} x                                                       | malformed
            {'add':{FILE}}{'remove':{'path':'b'}}                                  | more than one action
            {'add':{FILE},'remove':{'path':'b'}}                                   | more than one action
            {}                                                                     | no action
            [1]                                                                    | not an action
            {'cdc':{'path':'a'}}                                                   | cdc
            {'protocol':{'minReaderVersion':3}}                                    | protocol
            {'domainMetadata':{'domain':'a'}}                                      | domainMetadata
            {'sidecar':{'path':'a'}}                                               | sidecar
            {'metaData':{}}                                                        | metaData
            {'txn':{'appId':'a','version':1}}                                      | txn
            {'add':{FILE,'deletionVector':{'cardinality':1}}}                      | deletionVector
            {'remove':{'path':'a','deletionVector':{}}}                            | deletionVector
            {'add':{FILE,'data_change':false}}                                     | dataChange
            {'add':{FILE,'dataChange':'false'}}                                    | true or false
            {'add':{FILE,'path':'b'}}                                              | twice
            {'add':{FILE,'root':'/elsewhere'}}                                     | /old
            {'remove':{}}                                                          | path
            {'remove':{'path':5}}                                                  | string
            {'add':{'path':'a'}}                                                   | size
            {'add':{'path':'a','size':-1}}                                         | zero or more
            {'add':{'path':'a','size':1.5}}                                        | whole number
            {'add':{'path':'a','size':1e999999999}}                                | whole number
            {'add':{'path':'day=2026-12-01/port=x/a','size':1}}                    | lacks the partition column
            {'add':{'path':'a','size':1,'partitionValues':{'n':'1'}}}              | [day, port]
            {'add':{'path':'a','size':1,'partitionValues':{'day':'2026-02-30'}}}   | no such day
            {'add':{FILE,'stats':'{'}}                                             | cut off
            {'add':{FILE,'stats':5}}                                               | stats
            {'add':{FILE,'stats':{'minValues':{'n':'many'}}}}                      | long column 'n'
            {'add':{FILE,'stats':{'minValues':{'n':[1]}}}}                         | long column 'n'
            {'add':{FILE,'stats':{'minValues':{'n':1,'n':2}}}}                     | twice
            {'add':{FILE,'stats':{'maxValues':{'s':10}}}}                          | in quotes
            {'add':{FILE,'stats':{'maxValues':{'box':{'at':1700000000}}}}}         | box.at
            {'add':{FILE,'stats':{'nullCount':{'n':-1}}}}                          | zero or more
            """)
    void aBadLineIsRefusedByNumberAndCause(String line, String cause) {
        assertRefused(utf8(line.replace("FILE", FILE)), ErrorCode.BAD_REQUEST, cause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "/a",
                "a/",
                "a//b",
                ".",
                "./a",
                "a/../b",
                "a/..",
                "_ledgerline/x",
                "_ledgerline",
                "s3://b/a",
                "file:/a",
                "a\\u0000",
                "a\\ud83d"
            })
    void aPathThatIsNoFileOfTheTableIsRefused(String path) {
        assertRefused(utf8("{'remove':{'path':'" + path + "'}}"), ErrorCode.BAD_REQUEST, "the path");
    }

    @ParameterizedTest
    @ValueSource(strings = {"...", "..a/.b", "a/_ledgerline/b", "_ledgerline2/a", "t=08:00:/a", "%2e%2e/a", "a:b"})
    void anUnusualPathIsKeptLiterally(String path) {
        assertThat(removedPath(path)).isEqualTo(path);
    }

    @Test
    void aPathIsLimitedInBytes() {
        assertThat(removedPath("é".repeat(512))).hasSize(512);
        assertRefused(utf8("{'remove':{'path':'a" + "é".repeat(512) + "'}}"), ErrorCode.BAD_REQUEST, "1024 bytes");
    }

    @Test
    void textInAnotherEncodingIsRefused() {
        String line = "{\"remove\":{\"path\":\"café\"}}";

        assertRefused(line.getBytes(ISO_8859_1), ErrorCode.BAD_REQUEST, "UTF-8");
        assertRefused(line.getBytes(UTF_16), ErrorCode.BAD_REQUEST, "UTF-8");
        assertRefused(line.replace("é", "À¯").getBytes(ISO_8859_1), ErrorCode.BAD_REQUEST, "UTF-8");
    }

    @Test
    void deepNestingIsTooLarge() {
        assertRefused(utf8("{'commitInfo':" + "[".repeat(100_000)), ErrorCode.TOO_LARGE, "64");
    }

    @Test
    void aMaximumThatAnOldDeltaWriterCutShortStillCoversEmoji() {
        String prefix = "p".repeat(32);
        String add = "{'add':{" + FILE + ",'stats':{'numRecords':1,'maxValues':{'s':'CUT\uFFFD'}}}}";
        ActionSchema schema = ActionSchema.ofDeltaLog(TABLE);

        assertThat(reprint(schema, add.replace("CUT", prefix))).endsWith("{'s':'" + prefix + "'}}}}");
        assertThat(reprint(schema, add.replace("CUT", "short"))).doesNotContain("maxValues");
        assertThat(reprint(schema, add.replace("CUT", prefix.substring(1) + "?")))
                .doesNotContain("maxValues");
    }

    @Test
    void boundsThatSomeDeltaWritersGetWrongAreLeftOut() {
        String add = "{'add':{" + FILE + ",'stats':{'minValues':{'col-1':1.5,'n':'junk','price':1234567890123456.8},"
                + "'maxValues':{'col-1':2.5,'n':7,'price':1234567890123456.78}}}}";

        assertThat(reprint(ActionSchema.ofDeltaLog(TABLE), add))
                .endsWith("{'minValues':{'kg':1.5},'maxValues':{'n':7,'price':1234567890123456.78}}}}");
    }

    @ParameterizedTest
    @CsvSource({
        "'decimal(38,18)', 1.234567890123456700, 1.234567890123456789",
        "'decimal(18,2)', 1234567890123456.80, 1234567890123456.89",
        "'decimal(30,25)', 1.22E-23, 1.23E-23",
        "'decimal(30,25)', 0, 1E-25"
    })
    void aDecimalBoundThatWasRoundedAndPrintedAgainStillCoversItsValue(String type, String logged, BigDecimal value) {
        JsonNode stats = imported(
                "{'name':'d','type':'" + type + "'}",
                "{'minValues':{'d':" + (logged.equals("0") ? "" : "-") + logged + "},'maxValues':{'d':" + logged
                        + "}}");

        assertThat(stats.at("/maxValues/d").decimalValue()).isGreaterThanOrEqualTo(value);
        assertThat(stats.at("/minValues/d").decimalValue()).isLessThanOrEqualTo(value.negate());
    }

    @Test
    void anImportBelievesACountOfOnlyNullsOnlyFromAWriterOfBounds() {
        String columns = "{'name':'a','type':'long'},{'name':'b','type':'long'}";
        String counts = "'nullCount':{'a':2,'b':1},'numRecords':2";

        assertThat(imported(columns, "{" + counts + "}").get("nullCount")).hasToString("{\"b\":1}");
        assertThat(imported(columns, "{" + counts + ",'minValues':{'b':7}}").get("nullCount"))
                .hasSize(2);
    }

    @Test
    void norOneBesideABoundThatItLeavesOut() {
        String columns = "{'name':'a','type':'binary'},{'name':'b','type':'long'}";
        String stats = "{'numRecords':2,'nullCount':{'a':2,'b':1},'minValues':{%s'b':7}}";

        assertThat(imported(columns, stats.formatted("'a':'x',")).get("nullCount"))
                .hasToString("{\"b\":1}");
        assertThat(imported(columns, stats.formatted("'a':null,")).get("nullCount"))
                .hasSize(2);
    }

    @Test
    void anOldTimestampBoundAllowsForAnOffsetThatWasCutToMinutes() {
        String bound = "{'at':'1890-06-01T12:00:00.000+00:53'}";

        JsonNode stats =
                imported("{'name':'at','type':'timestamp'}", "{'minValues':" + bound + ",'maxValues':" + bound + "}");

        assertThat(stats.findValuesAsText("at"))
                .containsExactly("1890-06-01T11:06:00.000Z", "1890-06-01T11:08:00.000Z");
    }

    @Test
    void nullCountsThatAListOrAMapMayHaveOverwrittenAreLeftOut() {
        String scalars = "{'name':'id','type':'long'},{'name':'Value','type':'long'},{'name':'tags','type':'long'}";
        String box = ",{'name':'box','type':{'type':'struct','fields':[{'name':'value','type':'long'},"
                + "{'name':'tags','type':{'type':'array','elementType':'long'}}]}}";
        String counts = "{'nullCount':{'id':0,'value':0,'tags':0,'box':{'value':0,'tags':0}}}";

        assertThat(imported(scalars + box, counts)).hasToString("{\"nullCount\":{\"id\":0,\"box\":{\"value\":0}}}");
        assertThat(imported(scalars, counts).get("nullCount")).hasSize(3);
    }

    /** What an import keeps of the statistics. */
    private static JsonNode imported(String columns, String stats) {
        TableDefinition table = Json.readRequest(utf8("{'schema':[" + columns + "]}"), TableDefinition.class);
        byte[] line = utf8("{'add':{'path':'a','size':1,'stats':" + stats + "}}");
        JsonBuffer out = new JsonBuffer(0);
        new ActionWriter(table)
                .stats(parse(ActionSchema.ofDeltaLog(table), line).adds().batch(), 0, out);
        return assertDoesNotThrow(() -> JsonMapper.builder()
                .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                .build()
                .readTree(out.toString()));
    }

    private static void assertRefused(byte[] line, ErrorCode code, String cause) {
        assertThatThrownBy(() -> parse(ActionSchema.of(TABLE), line))
                .hasMessageContaining("line 7")
                .hasMessageContaining(cause)
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    private static String removedPath(String path) {
        byte[] line = utf8("{'remove':{'path':'" + path + "'}}");
        return parse(ActionSchema.of(TABLE), line).removes().batch().paths().text(0);
    }

    private static long digest(String line) {
        return ActionDigest.ofAdds(
                parse(ActionSchema.of(TABLE), utf8(line)).adds().batch());
    }

    private static String reprint(String line) {
        return reprint(ActionSchema.of(TABLE), line);
    }

    private static String reprint(ActionSchema schema, String line) {
        JsonBuffer out = new JsonBuffer(0);
        new ActionWriter(TABLE).add(parse(schema, utf8(line)).adds().batch(), 0, out);
        return out.toString().strip().replace('"', '\'');
    }

    private static ActionParser parse(ActionSchema schema, byte[] line) {
        ActionParser parser = new ActionParser(schema);
        parser.parseLine(line, 0, line.length, 7);
        return parser;
    }

    private static byte[] utf8(String json) {
        return json.replace('\'', '"').getBytes(UTF_8);
    }
}
