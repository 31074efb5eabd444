package dev.ledgerline.core.action;

import static dev.ledgerline.api.LedgerlineException.badRequest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.core.action.ActionSchema.Column;
import dev.ledgerline.core.action.ActionSchema.Group;
import dev.ledgerline.core.action.ActionSchema.Section;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads an add's {@code stats} into vectors. What describes no column of the table is skipped, which is safe: a missing
 * statistic rules nothing out. Not thread-safe.
 */
final class StatsParser {
    private final ActionSchema schema;
    private final Slots slots;
    private final Token token = new Token();
    private final boolean fromDeltaLog;

    /** Of a Delta log's statistics that are being read. */
    private final List<LongVector> nullCounts = new ArrayList<>();

    /** Those of them whose column has a bound that is not kept, and so cannot contradict the count later. */
    private final List<LongVector> besideLostBounds = new ArrayList<>();

    private boolean hasBounds;
    private boolean conforms;

    StatsParser(ActionSchema schema, Slots slots) {
        this.schema = schema;
        this.slots = slots;
        fromDeltaLog = schema.dialect.isFromDelta();
    }

    /** Reads the value that the parser stands on: an object, or a string that holds one. Returns the flags that it sets. */
    int parse(JsonParser json) throws IOException {
        conforms = false;
        parseValue(json);
        return conforms ? RowBatch.CONFORMS : 0;
    }

    private void parseValue(JsonParser json) throws IOException {
        if (!json.hasToken(JsonToken.VALUE_STRING)) {
            parseObject(json);
            return;
        }
        token.set(json);
        try (JsonParser inner = JsonTokens.JSON.createParser(token.chars, token.start, token.length())) {
            if (inner.nextToken() != null && !inner.hasToken(JsonToken.VALUE_NULL)) {
                parseObject(inner);
            }
            if (inner.nextToken() != null) {
                throw badRequest("\"stats\" holds more than one JSON object.");
            }
        }
    }

    private void parseObject(JsonParser json) throws IOException {
        JsonTokens.requireObject(json, "stats");
        nullCounts.clear();
        besideLostBounds.clear();
        hasBounds = false;
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            if (json.nextToken() == JsonToken.VALUE_NULL) {
                continue;
            }
            switch (name) {
                case "numRecords" -> parseNumRecords(json);
                case "conforms" -> {
                    conforms = !fromDeltaLog && json.hasToken(JsonToken.VALUE_TRUE);
                    json.skipChildren();
                }
                case "minValues" -> parseSection(json, Section.MIN);
                case "maxValues" -> parseSection(json, Section.MAX);
                case "nullCount" -> parseSection(json, Section.NULL_COUNT);
                default -> json.skipChildren();
            }
        }
        if (!nullCounts.isEmpty()) {
            dropCountsOfOnlyNulls(hasBounds ? besideLostBounds : nullCounts);
        }
    }

    /** Polars can count too many nulls, which a conversion to Delta copies. Only bounds would give that away. */
    private void dropCountsOfOnlyNulls(List<LongVector> doubted) {
        int row = slots.row();
        LongVector records = (LongVector) slots.vector(ActionSchema.NUM_RECORDS_SLOT);
        for (LongVector nulls : doubted) {
            if (records.isPresent(row)
                    && nulls.isPresent(row)
                    && nulls.get(row) > 0
                    && nulls.get(row) == records.get(row)) {
                nulls.setMissing(row);
            }
        }
    }

    private void parseNumRecords(JsonParser json) throws IOException {
        LongVector counts = (LongVector) slots.vector(ActionSchema.NUM_RECORDS_SLOT);
        if (counts.isPresent(slots.row())) {
            throw badRequest("\"numRecords\" appears twice.");
        }
        if (fromDeltaLog && JsonTokens.count(json) < 0) {
            json.skipChildren();
        } else {
            counts.set(slots.row(), JsonTokens.requireCount(json, "numRecords"));
        }
    }

    private void parseSection(JsonParser json, Section section) throws IOException {
        JsonTokens.requireObject(json, section.jsonName);
        parseGroup(json, schema.columns, section);
    }

    private void parseGroup(JsonParser json, Group group, Section section) throws IOException {
        int expected = 0;
        while (true) {
            Column column = nextColumn(json, group, expected);
            if (json.hasToken(JsonToken.END_OBJECT)) {
                return;
            }
            JsonToken value = json.nextToken();
            if (column != null && value != JsonToken.VALUE_NULL) {
                parseColumn(json, column, section);
            } else {
                json.skipChildren();
            }
            expected = column == null || column.position + 1 == group.columns.length ? 0 : column.position + 1;
        }
    }

    /** Writers mostly follow the schema's order, and matching the expected name is cheaper than looking one up. */
    private static @Nullable Column nextColumn(JsonParser json, Group group, int expected) throws IOException {
        if (json.nextFieldName(group.columns[expected].name)) {
            return group.columns[expected];
        }
        return json.hasToken(JsonToken.FIELD_NAME) ? group.find(json.currentName()) : null;
    }

    private void parseColumn(JsonParser json, Column column, Section section) throws IOException {
        if (column.members != null) {
            if (json.isExpectedStartObjectToken()) {
                parseGroup(json, column.members, section);
            } else {
                json.skipChildren();
            }
        } else if (section == Section.NULL_COUNT && fromDeltaLog && schema.doubtfulNullCounts.contains(column.path)) {
            json.skipChildren();
        } else if (column.codec == null && (section != Section.NULL_COUNT || json.isExpectedStartObjectToken())) {
            json.skipChildren();
        } else {
            parseLeaf(json, column, section);
        }
        if (fromDeltaLog && section != Section.NULL_COUNT && column.members == null && !keptBound(column, section)) {
            besideLostBounds.add((LongVector) slots.vector(Section.NULL_COUNT.slot(column)));
        }
    }

    private boolean keptBound(Column leaf, Section section) {
        return leaf.codec != null && slots.vector(section.slot(leaf)).isPresent(slots.row());
    }

    private void parseLeaf(JsonParser json, Column leaf, Section section) throws IOException {
        Vector values = slots.vector(section.slot(leaf));
        if (values.isPresent(slots.row())) {
            throw badRequest(section.jsonName + " names the column '" + leaf.path + "' twice.");
        }
        try {
            if (section == Section.NULL_COUNT) {
                parseNullCount(json, (LongVector) values);
            } else if (leaf.codec != null) {
                hasBounds = true;
                parseBound(json, leaf, leaf.codec, section == Section.MIN ? Rounding.DOWN : Rounding.UP, values);
            }
        } catch (IllegalArgumentException e) {
            if (!fromDeltaLog) {
                throw badRequest(section.jsonName + " of the " + leaf.field.type() + " column '" + leaf.path + "' is "
                        + JsonTokens.describe(json) + ". " + e.getMessage());
            }
            json.skipChildren();
        }
    }

    private void parseNullCount(JsonParser json, LongVector counts) throws IOException {
        long count = JsonTokens.count(json);
        if (count < 0) {
            throw new IllegalArgumentException("Write a whole number of zero or more.");
        }
        counts.set(slots.row(), count);
        if (fromDeltaLog) {
            nullCounts.add(counts);
        }
    }

    private void parseBound(JsonParser json, Column leaf, ValueCodec codec, Rounding rounding, Vector values)
            throws IOException {
        // Bounds that were found as numbers, such as 9 and 10, are no bounds in the order of strings.
        if (codec.kind() == Kind.BYTES && !json.hasToken(JsonToken.VALUE_STRING)) {
            throw new IllegalArgumentException("Write a string in quotes.");
        }
        token.set(json);
        if (!fromDeltaLog || DeltaBounds.vet(leaf.field.type(), rounding, token)) {
            codec.parse(token, rounding, values, slots.row());
            if (fromDeltaLog && leaf.field.type() == DataType.Primitive.TIMESTAMP) {
                DeltaBounds.allowForCutOffset(rounding, (LongVector) values, slots.row());
            }
        }
    }
}
