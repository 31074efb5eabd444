package dev.ledgerline.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;

/**
 * One Spark for {@code verification/model}, with its scratch files in the folder that the argument names. It answers
 * each line {@code ["try", SQL]} with the first value, and ends with its input.
 */
public final class Shell {
    private Shell() {}

    public static void main(String[] arguments) throws IOException {
        SparkConf settings = SparkCluster.settings(Path.of(arguments[0]), System.getenv("LEDGERLINE_COORDINATOR"))
                .setMaster("local[2]")
                .set("spark.sql.session.timeZone", "UTC");
        try (SparkSession spark = SparkSession.builder().config(settings).getOrCreate();
                BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                System.out.println(answer(spark, new ObjectMapper().readValue(line, String[].class)[1]));
            }
        }
    }

    private static String answer(SparkSession spark, String sql) {
        try {
            return "answer: "
                    + spark.sql(sql).collectAsList().stream()
                            .findFirst()
                            .map(row -> row.get(0))
                            .orElse("");
        } catch (Exception alsoScalasCheckedOnes) {
            String cause = ExceptionUtils.getRootCauseMessage(alsoScalasCheckedOnes);
            return ("failure: " + alsoScalasCheckedOnes + " From " + cause).replace('\n', ' ');
        }
    }
}
