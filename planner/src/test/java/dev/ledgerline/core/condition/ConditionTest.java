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
            id = 1 /* open             | unclosed comment
            note = 'a' 'b'             | from 'b' on (line 1, column 12)
            note = E'a'                | a literal of type e
            note = X'6'                | cannot use X'6'
            id = -'1'                  | cannot use -'1'
            id = 1::double             | cannot use 1::double
            (id = 1) IS TRUE           | in place of a column
            id IN (1, KEY_SET('k'))    | A key set is used like this
            id BETWEEN SYMMETRIC 2 AND 1 | cannot use BETWEEN SYMMETRIC
            """)
    void aBadConditionIsRefusedWithItsCause(String sql, String cause) {
        assertThatThrownBy(() -> Condition.parse(sql, TABLE))
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_REQUEST))
                .hasMessageContaining(cause);
    }

    @Test
    void aKeywordOfAnyDialectCanNameAColumnWithoutQuotes() {
        String keywords =
                "in is between like escape distinct from isnull notnull symmetric binary as cast try_cast key_set"
                        + " date timestamp with double precision x case select interval ilike xor key order current number day"
                        + " asymmetric safe_cast time zone rlike regexp similar collate timestamptz timestamp_ntz float real";

        for (String name : keywords.split(" ", -1)) {
            for (String sql :
                    List.of("? = 1", "2 > ?", "NOT ? IN (1, 2) AND ? NOT IN (3)", "(? IS NULL) OR ? BETWEEN 1 AND 2")) {
                assertThat(SqlReader.read(sql.replace("?", name)))
                        .as(name)
                        .isEqualTo(SqlReader.read(sql.replace("?", '"' + name + '"')));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            a OR b AND NOT c = 1 OR d              | a OR (b AND (NOT (c = 1))) OR d
            a BETWEEN 1 AND 2 AND b                | (a >= 1 AND a <= 2) AND b
            !a && NOT NOT b                        | NOT a AND b
            a /* ' /* or */ */ = 1 -- '            | a = 1
            (a) = -(-(1)) AND 2>b                  | a=1 AND b<2
            a . "b""c".`d`                         | a.`b"c`.d
            a IN (.5, 5., 1E-3, 1.e2, + 1)         | a IN (0.5, 5, 0.001, 1e2, 1)
            1st ISNULL OR é$ NOTNULL               | "1st" IS NULL OR "é$" IS NOT NULL
            a = '2026-01-02'::date                 | a = DATE '2026-01-02'
            a = try_cast('1' AS double precision)  | a = DOUBLE '1'
            a = TIMESTAMP WITH TIME ZONE '2026-01-02 01:00:00+01:00' | a = TIMESTAMP '2026-01-02 00:00:00'
            a NOT LIKE BINARY 'b%'                 | NOT a LIKE 'b%'
            a in ((key_set('k')))                  | a IN (KEY_SET('k'))
            """)
    void twoSpellingsAreReadAlike(String sql, String plain) {
        assertThat(SqlReader.read(sql)).isEqualTo(SqlReader.read(plain));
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
