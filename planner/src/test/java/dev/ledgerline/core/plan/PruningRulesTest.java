package dev.ledgerline.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules that the documentation states, an example each. */
class PruningRulesTest {
    @ParameterizedTest(name = "{0} in [{1}, {2}]: {3} keeps it: {4}")
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            long      | 9007199254740992 | 9007199254740992 | x = 9007199254740993            | false
            long      | 1                | 2                | x > 1.99999999999999999999      | true
            long      | 1                | 2                | x > 2.0                         | false
            long      | 1                | 2                | x = '2'                         | true
            long      | 1                | 2                | 3 <= x                          | false
            long      | 1                | 2                | x < 'NaN'                       | true
            long      | 1                | null             | x > 1e30                        | true
            long      | 1                | 2                | x IN (-1, - 2, +3, 4)           | false
            long      | -1               | -1               | x IN (-1, 3)                    | true
            long      | 1                | 2                | x NOT IN (5, NULL)              | false
            long      | 1                | 2                | x NOT BETWEEN 1 AND 2           | false
            long      | 1                | 2                | 1 = 1 AND (X) = (1)             | true
            long      | 1                | 2                | 1 = 0 OR NULL                   | false
            long      | 1                | 1                | x IS DISTINCT FROM 1            | false
            long      | 1                | 1                | x IS NOT DISTINCT FROM 1        | true
            double    | 0.1              | 0.1              | x = 0.1                         | true
            double    | 0.1              | 0.1              | x = 0.10000000000000001         | true
            double    | 0.1              | 0.1              | x > 0.1 OR x < 0.100            | false
            double    | 9007199254740992 | 9007199254740992 | x >= 9007199254740993           | false
            double    | 9007199254740992 | 9007199254740992 | x < 9007199254740993            | true
            double    | -0.0             | -0.0             | x = 0                           | true
            double    | 0.0              | 0.0              | x > -1e-400 AND x < 1e-400      | true
            double    | 1                | "NaN"            | x > CAST('Infinity' AS double)  | true
            double    | 1                | "Infinity"       | x = 'NaN'                       | false
            double    | 1                | "Infinity"       | x > 1e400                       | true
            float     | 0.1              | 0.1              | x = 0.1                         | true
            float     | 0.1              | 0.1              | x = 0.10000000149011612         | true
            float     | 16777216         | 16777216         | x < 16777216.5                  | true
            float     | 16777216         | 16777216         | x = 16777217                    | false
            boolean   | false            | false            | x                               | false
            boolean   | false            | false            | NOT x AND x IS NOT TRUE         | true
            date      | "2026-12-01"     | "2026-12-01"     | x = '2026-12-01'                | true
            date      | "2026-12-01"     | "2026-12-01"     | x >= TIMESTAMP '2026-12-01 00:00:01' | false
            timestamp | null | "2026-12-01T10:00:00.000+02:00" | x >= '2026-12-01 08:00:00.000999'  | true
            timestamp | null | "2026-12-01T10:00:00.000+02:00" | x >= '2026-12-01T08:00:00.001Z'    | false
            timestamp_ntz | "2026-12-01T00:00:00" | null        | x < DATE '2026-12-01'              | false
            string    | "a_c"            | "a_c"            | x LIKE 'a!_b%' ESCAPE '!'       | false
            string    | "axb"            | "axb"            | x LIKE 'a_b%'                   | true
            string    | "axc"            | "axc"            | x NOT LIKE 'a_b%'               | true
            string    | "b"              | "c"              | x LIKE 'a%z'                    | false
            string    | "b"              | "c"              | x LIKE '%z'                     | true
            string    | "ab"             | "ab"             | x LIKE 'a'                      | false
            string    | "a\\\\'b"        | "a\\\\'b"        | x IN ('a\\''b', 'case;')        | true
            long      | 9                | 1                | x = 5 AND x = 50                | true
            long      | 1001             | 1000             | x = 5                           | true
            decimal(38,0) | 9            | 1                | x = 5                           | true
            boolean   | true             | false            | x AND NOT x                     | true
            string    | "b"              | "a"              | x LIKE 'z%'                     | true
            double    | "NaN"            | 9                | x = 50                          | true
            double    | "NaN"            | "NaN"            | x = 5                           | true
            float     | "NaN"            | null             | x = 5                           | true
            double    | 0.0              | -0.0             | x = 5                           | false
            timestamp | "2026-12-01T00:00:00.0005Z" | "2026-12-01T00:00:00Z" | x > '2027-01-01' | false
            timestamp | "2026-12-01T00:00:00.001Z"  | "2026-12-01T00:00:00Z" | x > '2027-01-01' | true
            string    | "abcdefghijklmnopqrstuvwxyz0123456" | "abcdefghijklmnopqrstuvwxyz012345" | x = 'z' | false
            string    | "abcdefghijklmnopqrstuvwxyz012345"  | "abcdefghijklmnopqrstuvwxyz01234"  | x = 'z' | true
            binary    | "ab"             | "ab"             | x = X'6162'                     | true
            binary    | "ab"             | "ab"             | x = X'61' OR x = X'6162'        | true
            binary    | "ab"             | "ab"             | x = X'61' OR x = X''            | false
            binary    | "ab"             | "ab"             | X'6162'  = x                    | true
            binary    | "ab"             | "ab"             | x IN ( X'61' , x'6162' )        | true
            binary    | "ab"             | "ab"             | x BETWEEN X'' AND X'61'         | false
            binary    | "ab"             | "ab"             | x = X'61'\tOR x = X'6162'       | true
            binary    | "ab"             | "ab"             | x >= X'6162ff01'                | false
            binary    | "a" | "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa" | x = X'6161616161616161616161616161616161616161616161616161616161616161ff01' | true
            binary    | "a" | "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa" | x > X'6161616161616161616161616161616161616161616161616161616161616161ff'   | true
            """)
    void aFileIsKeptOnlyIfItsBoundsAllowAMatch(
            String type, String minimum, String maximum, String where, boolean kept) {
        try (PlannerFixture fixture = new PlannerFixture(PlannerFixture.table(List.of(), "x " + type))) {
            fixture.add(Stream.of(file("{\"x\":" + minimum + "}", "{\"x\":" + maximum + "}", "{\"x\":0}")));

            assertThat(fixture.plan(where)).hasSize(kept ? 1 : 0);
        }
    }

    @Test
    void nestedAndOddlyNamedColumnsAreFound() {
        DataType number = DataType.Primitive.LONG;
        TableDefinition table = TableDefinition.of(
                List.of(
                        Field.of("a", new DataType.Struct(List.of(Field.of("b", number)))),
                        Field.of("a.b\"", number),
                        Field.of("year", number),
                        Field.of("tags", new DataType.Array(number, true))),
                List.of());
        String bounds = "{\"a\":{\"b\":1},\"a.b\\\"\":2,\"year\":3}";
        try (PlannerFixture fixture = new PlannerFixture(table)) {
            fixture.add(Stream.of(file(bounds, bounds, "{\"tags\":0}")));

            assertThat(fixture.plan("A.`b` = 1 AND \"a.b\"\"\" = 2 AND year = 3 AND a IS NULL AND tags IS NOT NULL"))
                    .hasSize(1);
            assertThat(fixture.plan("a.b = 2 OR \"a.b\"\"\" = 1 OR year IN (1, 2) OR tags IS NULL"))
                    .isEmpty();
        }
    }

    @Test
    void aColumnThatIsAllNullMatchesNoComparison() {
        try (PlannerFixture fixture = new PlannerFixture(PlannerFixture.table(List.of(), "x long"))) {
            fixture.add(Stream.of(file("{}", "{}", "{\"x\":10}")));

            assertThat(fixture.plan("x = 1 OR x <> 1 OR x IS NOT NULL")).isEmpty();
            assertThat(fixture.plan("x IS NULL")).hasSize(1);
        }
    }

    private static String file(String minimums, String maximums, String nullCounts) {
        return "{\"add\":{\"path\":\"f\",\"size\":1,\"stats\":{\"numRecords\":10,\"minValues\":" + minimums
                + ",\"maxValues\":" + maximums + ",\"nullCount\":" + nullCounts + "}}}\n";
    }
}
