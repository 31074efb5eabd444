package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.rows.query.TablePlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryBesideAFaultTest {
    /** The list of all tables is busy while any one of them is. */
    @Test
    void aQueryAsksOnlyForTheNamesThatItMentions(@TempDir Path folder) throws IOException {
        try (TestCluster cluster = new TestCluster(folder);
                Proxy proxy = new Proxy(cluster, Duration.ofSeconds(3), call -> {
                    Proxy.Answer answer = call.forward();
                    return answer.body().contains("\"throttled\"") ? Proxy.Answer.ofItsOwn(503) : answer;
                })) {
            cluster.append("sound", "id\n1\n");
            cluster.append("throttled", "id\n2\n");
            Path rates = Files.writeString(folder.resolve("rates.csv"), "id\n1\n");

            try (Query query = new Rows(proxy.client)
                    .query("WITH ids AS (FROM SOUND) FROM ids JOIN '" + rates + "' USING (id)", At.newest())) {
                assertThat(query.plans()).extracting(TablePlan::table).containsExactly("sound");
            }
        }
    }
}
