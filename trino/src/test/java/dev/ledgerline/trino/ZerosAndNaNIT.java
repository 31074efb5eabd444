package dev.ledgerline.trino;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.KnownBug;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** To a filter the two zeros are equal, and NaN equals nothing. */
@ExtendWith(Cluster.Shared.class)
record ZerosAndNaNIT(Cluster cluster) {
    @BeforeAll
    static void create(Cluster cluster) throws IOException {
        cluster.create("zeros", "id long, x float");
        cluster.append("zeros", """
                {"id":1,"x":-0.0}
                {"id":2,"x":0.0}
                {"id":3,"x":"NaN"}
                {"id":4,"x":1.5}
                {"id":5,"x":null}""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            x IN (0, 7)                       | 1, 2
            x IN (REAL '-0.0', 7)             | 1, 2
            x IN (REAL 'NaN', REAL '1.5', 0)  | 1, 2, 4
            x IN (0, 7) OR x IS NULL          | 1, 2, 5
            x IN (0, 7) OR id = 9             | 1, 2
            x IN (REAL '-0.0', 7) OR id = 5   | 1, 2, 5
            x NOT IN (0, 7)                   | 3, 4
            x NOT IN (0, REAL '-0.0')         | 3, 4
            x NOT IN (0, 7, 8) OR id = 5      | 3, 4, 5
            x NOT IN (0, 7, NULL) OR id = 4   | 4
            -x IN (0, 7, 8)                   | 1, 2
            x >= 0                            | 1, 2, 4
            x > 0                             | 4
            x <= REAL '-0.0'                  | 1, 2
            x <> 0                            | 3, 4
            x < 1 OR x >= 1                   | 1, 2, 4
            NOT x > 1                         | 1, 2, 3
            x IS NOT NULL                     | 1, 2, 3, 4
            x IS DISTINCT FROM 0              | 3, 4, 5
            x IS NOT DISTINCT FROM REAL 'NaN' | 3
            """)
    void aFilterOnARealGivesItsRows(String filter, String ids) {
        assertThat(idsWhere(filter)).containsExactly(ids);
    }

    @Test
    void aJoinThatEquatesNaNsKeepsThem() {
        assertThat(cluster.rows(
                        "SELECT a.id FROM zeros a JOIN zeros b ON a.x IS NOT DISTINCT FROM b.x AND b.id IN (3, 4)"))
                .containsExactlyInAnyOrder("[3]", "[4]");
    }

    @Test
    @KnownBug(value = "trino-tells-the-zeros-of-a-real-apart", failsWith = "the rows that match 0.0")
    void soDoesOneThatTrinoKeepsToItself() {
        assertThat(idsWhere("x IN (SELECT x FROM zeros WHERE id = 2) AND CASE WHEN x IN (0, 7) THEN id END > 0"))
                .as("the rows that match 0.0")
                .containsExactly("1, 2");
    }

    @Test
    @KnownBug(value = "trino-misses-a-reals-infinity", failsWith = "the rows with a double's infinity")
    void aListOfDoublesFindsAnInfinity() throws IOException {
        cluster.create("endless", "x float");
        cluster.append("endless", "{\"x\":\"Infinity\"}");
        String count = "SELECT count(*) FROM endless WHERE x IN ";

        assertThat(cluster.rows(count + "(REAL 'Infinity', REAL '1')")).containsExactly("[1]");
        assertThat(cluster.rows(count + "(infinity(), 1e0)"))
                .as("the rows with a double's infinity")
                .containsExactly("[1]");
    }

    /** Why no connector can mend those two. */
    @Test
    void trinoErrsWithoutAskingTheConnector() {
        assertThat(cluster.rows("SELECT x = 0, x IN (0, 7) FROM UNNEST(ARRAY[REAL '-0.0']) AS t (x)"))
                .containsExactly("[true, false]");
        assertThat(cluster.rows("EXPLAIN SELECT id FROM zeros WHERE x IN (infinity(), -infinity())"))
                .singleElement()
                .asString()
                .contains("Values")
                .doesNotContain("zeros");
    }

    private List<String> idsWhere(String filter) {
        return cluster.rows("SELECT array_join(array_agg(id ORDER BY id), ', ') FROM zeros WHERE " + filter).stream()
                .map(row -> row.substring(1, row.length() - 1))
                .toList();
    }
}
