package dev.ledgerline.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class JsonTest {
    @Test
    void thousandsOfNamesThatDifferOnlyInTheirDigitsAreRead() throws IOException {
        Map<String, Integer> names = new TreeMap<>();
        for (int i = 0; i < 30_000; i++) {
            names.put(String.format(Locale.ROOT, "ingest-worker-2026-12-%02d-w%03d", i / 300, i % 300), i);
        }
        byte[] json = Json.toBytes(names);

        assertThat(Json.mapper().readValue(json, Object.class)).isEqualTo(names);
        assertThat(Json.readRequest(json, Object.class)).isEqualTo(names);
    }
}
