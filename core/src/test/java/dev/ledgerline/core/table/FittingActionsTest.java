package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.sort.ChangeBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An add is accepted only if it means the same to the table and to all its readers. JSON has single quotes here. */
class FittingActionsTest {
    private final TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION);

    @AfterEach
    void close() {
        fixture.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            integer       | 1.0                       | 1
            long          | 1e3                       | -1000
            long          | ١٢                        | +012
            decimal(9,2)  | ١٢                        | 1.2E+1
            double        | 0x1p3                     | -Infinity
            float         | ' 1'                      | 1.0E-5
            timestamp_ntz | 2026-12-01 10:00:00+02:00 | 2026-12-01T10:00:00.000Z
            timestamp     | 2026-12-01 10:00+02:00    | 2026-12-01 10:00:00.5+02:00
            timestamp     | 2026-12-01t10:00:00z      | 2026-12-01
            """)
    void aPartitionValueThatReadersWouldTakeOtherwiseIsRefused(String type, String odd, String plain) {
        Table table = create("a", "'schema':[{'name':'p','type':'" + type + "'}],'partitionBy':['p']");

        assertRefused(ErrorCode.BAD_REQUEST, () -> handle(table, "'partitionValues':{'p':'" + odd + "'}"));
        assertThat(table.commitHandle(handle(table, "'partitionValues':{'p':'" + plain + "'}"), CommitOptions.NONE)
                        .version())
                .isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'schema':[{'name':'d','type':'date'}]                     | 'dataChange':true
            'schema':[{'name':'e','type':'date'}],'partitionBy':['e'] | 'partitionValues':{'e':'2026-12-01'}
            'schema':[{'name':'d','type':'long'}],'partitionBy':['d'] | 'partitionValues':{'d':'1'}
            'schema':[{'name':'d','type':'date'}],'partitionBy':['d'],'root':'/old' | 'partitionValues':{'d':null},'root':'/old'
            'schema':[{'name':'d','type':'date'},{'name':'s','type':'string'}],'partitionBy':['d'] | 'partitionValues':{'d':null},'stats':{'maxValues':{'s':'z'}}
            """)
    void aHandleThatWasMadeForAnotherTableIsRefused(String other, String fields) {
        byte[] handle = handle(create("a", other), fields);
        Table table =
                create("b", "'schema':[{'name':'d','type':'date'},{'name':'kg','type':'double'}],'partitionBy':['d']");

        assertRefused(ErrorCode.BAD_REQUEST, () -> table.commitHandle(handle, CommitOptions.NONE))
                .hasMessageContaining("another table");
    }

    @Test
    void aRepeatIsKnownInASpellingThatOnlyEarlierReleasesAccepted() {
        Table table = create("a", "'schema':[{'name':'p','type':'timestamp'}],'partitionBy':['p']");
        CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("k");
        String add = "{'add':{'path':'f','size':1,'partitionValues':{'p':'2026-01-01T08:00%sZ'}}}";
        byte[] plain = utf8(add.formatted(":00"));
        byte[] odd = utf8(add.formatted(""));
        table.commitLines(plain, plain.length, keyed);

        assertThat(table.commitLines(odd, odd.length, keyed).version()).isOne();
        assertRefused(ErrorCode.BAD_REQUEST, () -> table.commitLines(odd, odd.length, keyed.withIdempotencyKey("new")));
    }

    private Table create(String name, String definition) {
        fixture.ledger().create(name, Json.readRequest(utf8("{" + definition + "}"), TableDefinition.class));
        return fixture.ledger().table(name);
    }

    private static byte[] handle(Table table, String fields) {
        byte[] line = utf8("{'add':{'path':'f','size':1," + fields + "}}");
        try (ChangeBuilder builder = table.newChange()) {
            builder.feed(line, 0, line.length);
            return builder.finish().toBytes();
        }
    }

    private static byte[] utf8(String json) {
        return json.replace('\'', '"').getBytes(UTF_8);
    }
}
