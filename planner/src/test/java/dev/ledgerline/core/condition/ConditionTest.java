package dev.ledgerline.core.condition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What is refused, and how. The planner's tests show what accepted conditions mean. */
class ConditionTest {
    private static final TableDefinition TABLE = TableDefinition.of(
            List.of(
                    Field.of("id", Primitive.LONG),
                    Field.of("note", Primitive.STRING),
                    Field.of("due", Primitive.DATE)),
            List.of());

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            id = 1 garbage             | garbage
            id =                       | not valid SQL
            (id = 1                    | ends too early
            note = 'open               | not valid SQL
            id = 1; DROP TABLE t       | cannot use ;
            weight > 1                 | 'weight', which is not one of the table's columns: id, note, due
            note = "text"              | single quotes
            id = due                   | two columns
            id = 'many'                | of type long, with 'many'
            note = 5                   | of type string, with 5
            id IN (1, 'x', 2)          | with 'x'
            id IN (1, 2,)              | not valid SQL
            id IN (1,, 2)              | not valid SQL
            id IN ()                   | without a list
            id IN (SELECT 1)           | cannot use SELECT
            due = '2026-02-30'         | not a date
            due > TIMESTAMP 'noon'     | not a timestamp
            id + 1 = 2                 | cannot use
            id = 10 // 2 OR id = 7     | cannot use //
            // id = 1                  | cannot use //
            due = CAST('2026-01-02' AS DATE FORMAT 'YYYY-DD-MM') | cannot use
            due = CAST('2026-01-02 10:00:00.5' AS TIMESTAMP(0))  | cannot use
            lower(note) = 'a'          | lower(note)
            id LIKE '1%'               | needs a string column
            note ILIKE 'a%'            | ILIKE
            note LIKE 'a!' ESCAPE '!'  | ends in its escape
            id                         | of type long
            """)
    void aBadConditionIsRefusedWithItsCause(String sql, String cause) {
        assertThatThrownBy(() -> Condition.parse(sql, TABLE))
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_REQUEST))
                .hasMessageContaining(cause);
    }

    @Test
    void aKeywordOfAnyDialectCanNameAColumnWithoutQuotes() {
        List<String> keywords = Stream.of(CCJSqlParserConstants.tokenImage)
                .filter(image -> image.matches("<K_[A-Z_]+>"))
                .map(image -> image.substring("<K_".length(), image.length() - 1))
                .filter(word -> !word.matches("AND|OR|NOT|NULL|TRUE|FALSE"))
                .toList();
        assertThat(keywords).contains("KEY", "CURRENT", "CASE");

        for (String name : Stream.concat(keywords.stream(), Stream.of("number", "day", "date", "int4", "float8"))
                .toList()) {
            for (String sql :
                    List.of("? = 1", "2 > ?", "NOT ? IN (1, 2) AND ? NOT IN (3)", "(? IS NULL) OR ? BETWEEN 1 AND 2")) {
                assertThat(SqlReader.read(sql.replace("?", name)))
                        .as(name)
                        .isEqualTo(SqlReader.read(sql.replace("?", '"' + name + '"')));
            }
        }
    }

    static Stream<String> pastALimit() {
        return Stream.of(
                " ".repeat(Condition.MAX_LENGTH) + "TRUE",
                nested(Condition.MAX_DEPTH + 1),
                nested(100_000),
                "NOT ".repeat(10_000) + "TRUE",
                "id IN (" + "1,".repeat(Condition.MAX_LIST_VALUES) + "1)",
                "id=1 OR ".repeat(Condition.MAX_TOKENS / 4) + "id=1",
                "id = 1e999999999",
                "id = " + "9".repeat(100_000));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("pastALimit")
    void aConditionPastALimitIsTooLarge(String sql) {
        assertThatThrownBy(() -> Condition.parse(sql, TABLE))
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
    }

    @Test
    void aConditionAtTheLimitsIsAccepted() {
        String list = IntStream.range(0, Condition.MAX_LIST_VALUES)
                .mapToObj(i -> "" + 2 * i)
                .collect(Collectors.joining(","));

        assertThat(steps(nested(Condition.MAX_DEPTH))).isOne();
        assertThat(steps("id IN (" + list + ")")).isEqualTo(Condition.MAX_LIST_VALUES);
        assertThat(steps("id NOT IN (" + list + ")")).isEqualTo(Condition.MAX_LIST_VALUES + 1);
    }

    @Test
    void noTextKeepsEveryFile() {
        assertThat(Condition.parse(null, TABLE).rule()).isEqualTo(Rule.EVERY_FILE);
        assertThat(Condition.parse(" \n", TABLE).rule()).isEqualTo(Rule.EVERY_FILE);
    }

    @Test
    void jumbledSqlIsAcceptedOrRefusedButNeverBreaksTheParser() {
        List<String> words =
                List.of(("id note due \"id\" a.b = < <> ( ) ( ) , IN NOT AND OR BETWEEN LIKE ESCAPE IS NULL TRUE DATE"
                                + " TIMESTAMP CAST AS :: - + * . ! 1 2.5 0x1 X'1' 'a%' '' '2026-12-01' ' \" \\ -- /* é")
                        .split(" "));
        Random random = new Random(1);
        int refused = 0;
        for (int i = 0; i < 5_000; i++) {
            String sql = random.ints(1 + random.nextInt(6), 0, words.size())
                    .mapToObj(words::get)
                    .collect(Collectors.joining(" "));
            try {
                Condition.parse(List.of("", "id ", "note = ", "id IN (1, ").get(i % 4) + sql, TABLE);
            } catch (LedgerlineException e) {
                assertThat(e.code()).as(sql).isEqualTo(ErrorCode.BAD_REQUEST);
                refused++;
            }
        }
        assertThat(refused).isBetween(1, 4_999);
    }

    private static int steps(String sql) {
        return ((Rule.Term) Condition.parse(sql, TABLE).rule()).test().steps().size();
    }

    private static String nested(int depth) {
        return "(".repeat(depth) + "id = 1" + ")".repeat(depth);
    }

    @Test
    void aNullInALongListDoesNotCountItsValuesAsWords() {
        assertThat(SqlReader.read("id IN (NULL," + "1,".repeat(Condition.MAX_TOKENS / 2) + "2)"))
                .isInstanceOf(Expression.In.class);
    }
}
