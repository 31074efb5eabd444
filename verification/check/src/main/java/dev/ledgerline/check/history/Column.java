package dev.ledgerline.check.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The columns that conditions search. A value is a count of steps, which each column spells in its own type without
 * changing their order. A file's bounds follow from its size.
 */
public enum Column {
    SHIPMENT_ID("long"),
    /** Values share a beginning that is longer than a machine word. */
    TRACKING_NO("string"),
    WEIGHT_KG("double"),
    PRICE("decimal(12,2)"),
    /** Follows arrival, so the bounds of whole runs prune it. The others need an index. */
    EVENT_TIME("timestamp"),
    /** The key column. */
    PARCEL_ID("long");

    /** How many values a column has, unless it follows arrival. */
    public static final int VALUES = 1_000_000;

    /** The most steps between a file's bounds, but for one file in a thousand. */
    public static final int USUAL_SPAN = 499;

    private static final int FILES_PER_SECOND = 8;
    private static final Instant FIRST_TIME = Instant.parse("2026-12-01T00:00:00Z");

    private final String type;
    private final String field = name().toLowerCase(Locale.ROOT);

    Column(String type) {
        this.type = type;
    }

    public String type() {
        return type;
    }

    public String field() {
        return field;
    }

    public long minimum(DataFile file) {
        return this == EVENT_TIME
                ? file.size() / DataFile.DAYS / FILES_PER_SECOND
                : file.draw(field.hashCode(), VALUES);
    }

    public long maximum(DataFile file) {
        boolean wide = file.draw(~field.hashCode(), 1000) == 0;
        return minimum(file) + file.size() % (wide ? VALUES / 3 : USUAL_SPAN);
    }

    /** A few values, both bounds among them. One file in eight comes without, and one in fifty has only nulls. */
    public Optional<List<Long>> keys(DataFile file) {
        if (this != PARCEL_ID || file.draw(-2, 8) == 0) {
            return Optional.empty();
        }
        long span = maximum(file) - minimum(file);
        return Optional.of(
                file.draw(-3, 50) == 0
                        ? List.of()
                        : Stream.of(span, 0L, span / 2, span / 3)
                                .distinct()
                                .map(step -> minimum(file) + step)
                                .toList());
    }

    public JsonNode json(long step) {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        return switch (this) {
            case SHIPMENT_ID, PARCEL_ID -> nodes.numberNode(step);
            case TRACKING_NO -> nodes.textNode("HARROWGATE-" + (100L * VALUES + step));
            case WEIGHT_KG -> nodes.numberNode((step - VALUES / 2) / 8.0);
            case PRICE -> nodes.numberNode(BigDecimal.valueOf(step - VALUES / 4, 2));
            case EVENT_TIME ->
                nodes.textNode(FIRST_TIME.plusSeconds(step).toString().replace("Z", ".000Z"));
        };
    }

    String sql(long step) {
        JsonNode value = json(step);
        return value.isTextual() ? "'" + value.asText() + "'" : value.asText();
    }
}
