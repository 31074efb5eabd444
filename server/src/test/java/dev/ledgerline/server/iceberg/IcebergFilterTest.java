package dev.ledgerline.server.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.server.Served;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In Iceberg's specification a term is true or false, and a null or a NaN is neither less nor greater than a value. */
class IcebergFilterTest {
    private static Served served;

    /** Each file holds one value, in a column and as its partition, and is named after it. */
    @BeforeAll
    static void start(@TempDir Path folder) {
        served = new Served(folder);
        served.send("PUT /v1/tables/t", """
                {"schema":[{"name":"kg","type":"double"},{"name":"part","type":"float"}],"partitionBy":["part"]}""").expect(201);
        for (String value : List.of("1", "5", "9", "NaN", "null")) {
            boolean isNull = value.equals("null");
            String json = value.equals("NaN") ? "\"NaN\"" : value;
            served.commit(
                    "/v1/tables/t", """
                    {"add":{"path":"%s","size":1,"partitionValues":{"part":%s},"stats":{"numRecords":1,\
                    "minValues":{"kg":%s},"maxValues":{"kg":%3$s},"nullCount":{"kg":%d}}}}""".formatted(value, isNull ? value : '"' + value + '"', json, isNull ? 1 : 0));
        }
    }

    @AfterAll
    static void stop() {
        served.close();
    }

    /** Spark takes NaN for the greatest number, so "gt" and "gt-eq" keep it too. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lt       | "value":5      | 1            | 5 9 NaN null
            lt-eq    | "value":5      | 1 5          | 9 NaN null
            gt       | "value":5      | 9 NaN        | 1 5 NaN null
            gt-eq    | "value":5      | 5 9 NaN      | 1 NaN null
            eq       | "value":5      | 5            | 1 9 NaN null
            not-eq   | "value":5      | 1 9 NaN null | 5
            in       | "values":[1,5] | 1 5          | 9 NaN null
            not-in   | "values":[1,5] | 9 NaN null   | 1 5
            is-null  |                | null         | 1 5 9 NaN
            not-null |                | 1 5 9 NaN    | null
            is-nan   |                | NaN          | 1 5 9 null
            not-nan  |                | 1 5 9 null   | NaN
            """)
    void aTermAndItsNegationKeepEveryFileWithAMatch(String type, String operand, String kept, String keptUnderNot) {
        for (String column : List.of("kg", "part")) {
            String term =
                    "{\"type\":\"%s\",\"term\":\"%s\"%s}".formatted(type, column, operand == null ? "" : "," + operand);

            assertKeeps(column, term, kept);
            assertKeeps(column, not(term), keptUnderNot);
            assertKeeps(column, not(not(term)), kept);
            assertKeeps(column, not("{\"type\":\"and\",\"left\":true,\"right\":" + term + "}"), keptUnderNot);
        }
    }

    /** A partition value is exact, but a minimum of NaN rules nothing out. */
    private static void assertKeeps(String column, String filter, String files) {
        String atMost = column.equals("kg") ? files + " NaN" : files;
        assertThat(planned(filter)).as(filter).contains(files.split(" ")).isSubsetOf(atMost.split(" "));
    }

    @Test
    void everyReleaseOfPyIcebergIsToldToLetTheServerPlan() {
        var overrides = served.get("/iceberg/v1/config").expect(200).json().get("overrides");

        assertThat(overrides.path("rest-scan-planning-enabled").asText()).isEqualTo("true");
        assertThat(overrides.path("scan-planning-mode").asText()).isEqualTo("server");
    }

    private static String not(String filter) {
        return "{\"type\":\"not\",\"child\":" + filter + "}";
    }

    private static List<String> planned(String filter) {
        return served
                .send("POST /iceberg/v1/namespaces/default/tables/t/plan", "{\"filter\":" + filter + "}")
                .expect(200)
                .json()
                .findValuesAsText("file-path")
                .stream()
                .map(path -> path.substring(path.lastIndexOf('/') + 1))
                .toList();
    }
}
