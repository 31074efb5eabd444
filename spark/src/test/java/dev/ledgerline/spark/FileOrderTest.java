package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.spark.sql.Row;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Spark runs lost tasks again, and samples in several actions, so one version must always give its rows in one order. */
class FileOrderTest extends OnSpark {
    @ParameterizedTest
    @CsvSource({"order_listed, ''", "order_sliced, WITH (filesPerTask = 100)"})
    void aCheckpointDoesNotChangeTheOrderOfRows(String table, String options) throws Exception {
        sql("CREATE TABLE ledger." + table + " (id INT, p INT) PARTITIONED BY (p)");
        for (int id : List.of(3, 1, 4, 2)) {
            sql("INSERT INTO ledger." + table + " VALUES (" + id + ", " + id + ")");
        }
        String query = "SELECT id FROM ledger." + table + " " + options;
        List<Row> before = spark.sql(query).collectAsList();

        product.output("checkpoint", table);

        assertThat(spark.sql(query).collectAsList()).hasSize(4).isEqualTo(before);
    }
}
