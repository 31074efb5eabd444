package dev.ledgerline.server.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.core.write.commit.StockAppend;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AppendRequestTest {
    @Test
    void aTransactionMayHaveSeveralAppendsOfOneEpoch() {
        assertThat(transaction("18", "18")).isEqualTo(transaction("18"));
    }

    @Test
    void aTransactionOfSeveralEpochsIsRefusedSinceSomeMayBeRepeats() {
        assertThatThrownBy(() -> transaction("18", "19")).hasMessageContainingAll("several epochs", StockAppend.FINAL);
        assertThatThrownBy(() -> transaction("19", "18")).hasMessageContaining("several epochs");
    }

    private static StockAppend transaction(String... epochs) {
        return new AppendRequest(
                        "t",
                        Stream.of(epochs).map(AppendRequestTest::snapshot).toList(),
                        new Requirements(null, Map.of()))
                .toAppend();
    }

    private static JsonNode snapshot(String epoch) {
        return Json.mapper()
                .valueToTree(Map.of(
                        "sequence-number",
                        1,
                        "summary",
                        Map.of("ledgerline.app", "loader", "ledgerline.epoch", epoch)));
    }
}
