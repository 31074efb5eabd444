package dev.ledgerline.parquet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import java.io.IOException;
import java.util.Optional;

/** pandas stores an index of evenly spaced numbers as a range in the footer, which no other reader takes for a column. */
final class PandasIndex {
    static final String KEY = "pandas";

    private PandasIndex() {}

    /** The name of such a range. One without a name only numbers the rows. */
    static Optional<String> namedRangeIn(String note) {
        if (note.isEmpty()) {
            return Optional.empty();
        }
        try {
            return Json.mapper()
                    .reader()
                    .at("/index_columns")
                    .readTree(note)
                    .valueStream()
                    .filter(index -> index.path("kind").asText().equals("range") && index.hasNonNull("name"))
                    .map(index -> index.path("name"))
                    .map(JsonNode::asText)
                    .findFirst();
        } catch (IOException notByPandas) {
            return Optional.empty();
        }
    }
}
