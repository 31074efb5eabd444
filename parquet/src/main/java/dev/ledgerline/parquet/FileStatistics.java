package dev.ledgerline.parquet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Leaf;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One file's statistics, in Delta Lake's shape. */
public final class FileStatistics {
    private static final Pattern ROWS = Pattern.compile("\\{\"numRecords\":(\\d+)");

    private final ObjectNode json = JsonNodeFactory.instance.objectNode();

    public FileStatistics(long rows) {
        json.put("numRecords", rows);
    }

    /** The rows of a file whose statistics came from {@link #toJson}. */
    public static long rowsIn(String json) {
        Matcher count = ROWS.matcher(json);
        return count.lookingAt() ? Long.parseLong(count.group(1)) : 0;
    }

    public boolean rulesOutNulls(Field column) {
        return json.path("nullCount").path(column.name()).asLong(-1) == 0;
    }

    /** States that no plan needs to look into the file, if {@link Conformance} has found so. */
    public FileStatistics conforming(boolean conforms) {
        if (conforms) {
            json.put("conforms", true);
        }
        return this;
    }

    public String toJson() {
        return json.toString();
    }

    public void put(Leaf leaf, @Nullable JsonNode minimum, @Nullable JsonNode maximum, @Nullable JsonNode nullCount) {
        put("minValues", leaf, minimum);
        put("maxValues", leaf, maximum);
        put("nullCount", leaf, nullCount);
    }

    private void put(String kind, Leaf leaf, @Nullable JsonNode value) {
        if (value == null) {
            return;
        }
        ObjectNode parent = json.withObjectProperty(kind);
        List<String> path = leaf.path();
        for (String step : path.subList(0, path.size() - 1)) {
            parent = parent.withObjectProperty(step);
        }
        parent.set(path.get(path.size() - 1), value);
    }
}
