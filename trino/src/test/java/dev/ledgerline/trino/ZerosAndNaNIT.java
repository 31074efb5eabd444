package dev.ledgerline.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.KnownBug;
import io.trino.Session;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
        cluster.create("endless", "id long, x float");
        List<String> values = List.of("\"Infinity\"", "\"-Infinity\"", "1", "2");
        for (String x : values) {
            cluster.append("endless", "{\"id\":%d,\"x\":%s}".formatted(values.indexOf(x) + 1, x));
        }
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "x IN (SELECT x FROM zeros WHERE id IN (2, 4))",
                "x IN (SELECT x FROM zeros WHERE id IN (1, 4))",
                "CASE WHEN x IN (0, 7) THEN id END > 0",
                "CASE WHEN coalesce(x, 1) IN (0, 7) THEN id END > 0",
                "CASE WHEN coalesce(x, 1) IN (0, id) THEN id END > 0",
                "CASE WHEN x IN (REAL '-0.0', 7) THEN id END > 0"
            })
    void aZeroThatTrinoWouldMissFailsTheQuery(String filter) {
        assertThatThrownBy(() -> idsWhere(filter)).hasMessageContaining("would not match with the other zero");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            x IN (SELECT x FROM zeros WHERE id = 2)                     | 1, 2
            CASE WHEN x IN (REAL '0.0', REAL '-0.0', 7) THEN id END > 0 | 1, 2
            CASE WHEN x IN (0, 2, 4, 6, 8, 10, 12, 14) THEN id END > 0  | 1, 2
            x IN (SELECT x FROM zeros WHERE id IN (3, 4))               | 4
            x IN (SELECT x FROM zeros WHERE id IN (2, 4)) OR id = 5     | 1, 2, 4, 5
            x > (SELECT min(x) - 1 FROM zeros)                          | 1, 2, 4
            CASE WHEN x IN (1.5, 7) THEN id END > 0                     | 4
            CASE WHEN TRY_CAST(x AS int) IN (0, 7) THEN id END > 0      | 1, 2
            CASE WHEN x IN (0, 1.5) THEN id END > 0 AND x > 1           | 4
            """)
    void oneThatItFindsOrNeverMeetsDoesNot(String filter, String ids) {
        assertThat(idsWhere(filter)).containsExactly(ids);
    }

    @Test
    void aJoinByManyKeysEquatesTheZeros() throws IOException {
        cluster.create("keys8", "x float");
        cluster.append(
                "keys8",
                IntStream.range(0, 8).mapToObj("{\"x\":%d}\n"::formatted).collect(Collectors.joining()));

        assertThat(cluster.rows("SELECT id FROM zeros JOIN keys8 USING (x)")).containsExactlyInAnyOrder("[1]", "[2]");
    }

    @Test
    void aJoinByConstantsEquatesTheZeros() {
        assertThat(cluster.rows("""
                SELECT a.id FROM zeros a JOIN (VALUES REAL '0', REAL '7') AS b (y) ON a.x = b.y
                JOIN zeros c ON c.x = a.x AND c.id IN (2, 4)""")).containsExactlyInAnyOrder("[1]", "[2]");
    }

    @Test
    @KnownBug(value = "trino-misses-a-reals-infinity", failsWith = "the rows that join a double's infinity")
    void aJoinWithDoublesFindsAnInfinity() throws IOException {
        cluster.create("wide", "y double");
        cluster.append("wide", "{\"y\":\"Infinity\"}\n{\"y\":1}");
        String count = "SELECT count(*) FROM endless JOIN wide ON x = y";

        assertThat(withoutDynamicFiltering(count)).isEqualTo(2L);
        assertThat(cluster.rows(count))
                .as("the rows that join a double's infinity")
                .containsExactly("[2]");
    }

    @Test
    void aJoinWithoutDynamicFilteringEquatesTheZeros() {
        assertThat(withoutDynamicFiltering("SELECT count(*) FROM zeros JOIN zeros b USING (x)"))
                .isEqualTo(5L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            x IN (REAL 'Infinity', REAL '1')                         | [[1, 3]]    | 4
            x IN (infinity(), 1e0)                                   | [[1, 3]]    | 4
            x IN (-infinity(), 1e0, 2e0) AND id > 1 AND id <= 3      | [[2, 3]]    | 2
            x IN (-infinity(), 1e0, 2e0) AND id >= 2 AND id < 3      | [[2]]       | 1
            x IN (infinity(), 2e0) AND (id IN (1, 4) OR id IS NULL)  | [[1, 4]]    | 2
            x IN (infinity(), 0e0)                                   | [[1]]       | 4
            x NOT IN (infinity(), 1e0)                               | [[2, 4]]    | 4
            x = 1 AND id > 2                                         | [[3]]       | 1
            """)
    void aListOfDoublesFindsAnInfinity(String filter, String ids, long mostRowsRead) {
        String sql = "SELECT array_agg(id ORDER BY id) FROM endless WHERE " + filter;
        assertThat(cluster.rows(sql)).containsExactly(ids);
        assertThat(cluster.statsOf(sql).getPhysicalInputPositions()).isLessThanOrEqualTo(mostRowsRead);
    }

    @Test
    @KnownBug(value = "trino-tells-the-zeros-of-a-real-apart", failsWith = "the rows that match 0.0")
    void aListOutsideAFilterFindsBothZeros() {
        assertThat(cluster.rows("SELECT count_if(x IN (0, 7)) FROM zeros"))
                .as("the rows that match 0.0")
                .containsExactly("[2]");
    }

    @Test
    @KnownBug(value = "trino-misses-a-reals-infinity", failsWith = "the rows with a double's infinity")
    void aListOfInfinitiesAloneFindsThem() {
        assertThat(cluster.rows("SELECT count(*) FROM endless WHERE x IN (infinity(), -infinity())"))
                .as("the rows with a double's infinity")
                .containsExactly("[2]");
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

    /** A column mask is planned as this subquery is. It would find the infinities, and hide lists from the connector. */
    @Test
    void aMaskWouldTradeOneMissForAnother() {
        String masked = "SELECT count(*) FROM (SELECT x * REAL '1' AS x FROM %s) WHERE %s";

        assertThat(cluster.rows(masked.formatted("endless", "x IN (infinity(), -infinity())")))
                .containsExactly("[2]");
        assertThat(cluster.rows(masked.formatted("zeros", "x IN (0, 7) OR x IS NULL")))
                .as("of three")
                .containsExactly("[2]");
    }

    private Object withoutDynamicFiltering(String sql) {
        Session session = Session.builder(cluster.trino.getDefaultSession())
                .setSystemProperty("enable_dynamic_filtering", "false")
                .build();
        return cluster.trino.execute(session, sql).getOnlyValue();
    }

    private List<String> idsWhere(String filter) {
        return cluster.rows("SELECT array_join(array_agg(id ORDER BY id), ', ') FROM zeros WHERE " + filter).stream()
                .map(row -> row.substring(1, row.length() - 1))
                .toList();
    }
}
