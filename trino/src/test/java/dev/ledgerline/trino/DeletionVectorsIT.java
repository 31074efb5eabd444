package dev.ledgerline.trino;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(Cluster.Shared.class)
class DeletionVectorsIT {
    @Test
    void deletedRowsAreNeitherReadNorCounted(Cluster cluster) throws IOException {
        cluster.create("marked", "id long, name string");
        cluster.product.output("alter", "marked", "--deletion-vectors");
        cluster.append(
                "marked",
                IntStream.range(0, 300_000)
                        .mapToObj(id -> "{\"id\":" + id + ",\"name\":\"n" + id + "\"}\n")
                        .collect(Collectors.joining()));
        cluster.product.output("delete", "marked", "--where", "id < 20000 OR id % 1000 = 1");

        assertThat(cluster.client.table("marked").history(null, 1).get(0).deletionVectors())
                .isPositive();
        assertThat(cluster.rows("SELECT count(*) FROM marked")).containsExactly("[279720]");
        assertThat(cluster.rows("SELECT count(*) FROM marked WHERE rand() < 2")).containsExactly("[279720]");
        assertThat(cluster.rows("SELECT count(name), min(id) FROM marked")).containsExactly("[279720, 20000]");
        assertThat(cluster.rows("SELECT name FROM marked WHERE id BETWEEN 290000 AND 290002"))
                .containsExactlyInAnyOrder("[n290000]", "[n290002]");
    }
}
