package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.serializer.KryoSerializer;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;

/** A process has one serializer, so the job that uses Kryo gets its own. */
class KryoTest extends OnSpark {
    static final class Job {
        private Job() {}

        public static void main(String[] coordinators) {
            SparkSession session = SparkSession.builder()
                    .master("local[1]")
                    .config("spark.driver.host", "127.0.0.1")
                    .config("spark.ui.enabled", false)
                    .config("spark.serializer", KryoSerializer.class.getName())
                    .config("spark.sql.catalog.ledger", LedgerlineCatalog.class.getName())
                    .config("spark.sql.catalog.ledger.coordinator", coordinators[0])
                    .getOrCreate();
            try {
                session.sql("DELETE FROM ledger.by_kryo WHERE id = 1");
            } finally {
                session.stop();
            }
        }
    }

    @Test
    void aStatementRemovesFiles() throws Exception {
        sql("CREATE TABLE ledger.by_kryo AS SELECT id FROM range(1, 3, 1, 1)");
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(
                "-cp",
                System.getProperty("java.class.path"),
                Job.class.getName(),
                spark.conf().get("spark.sql.catalog.ledger.coordinator")));
        Path log = FOLDER.resolve("kryo.log");

        Process job = new ProcessBuilder(command)
                .directory(FOLDER.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertThat(job.waitFor()).as(Files.readString(log)).isZero();
        } finally {
            job.destroyForcibly();
        }

        assertThat(rows("TABLE ledger.by_kryo")).containsExactly("{\"id\":2}");
    }
}
