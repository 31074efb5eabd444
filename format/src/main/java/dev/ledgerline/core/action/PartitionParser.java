package dev.ledgerline.core.action;

import static dev.ledgerline.api.LedgerlineException.badRequest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.action.ActionSchema.Column;
import java.io.IOException;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * Reads an add's {@code partitionValues} twice over: typed, for pruning, and as the text that plans give back. Every
 * partition column must be named, because taking a forgotten one for null would hide the file from queries.
 */
final class PartitionParser {
    private static final int LONGEST_TEXT_BYTES = 1 << 15;
    private static final byte[] NULL = JsonBuffer.literal("null");
    private static final int ABSENT = -1;

    private final ActionSchema.Group partitions;
    private final Slots slots;
    private final boolean checksSpelling;
    private final Token token = new Token();
    /** Each column's value as JSON, in the order in which they came. */
    private final JsonBuffer values = new JsonBuffer(64);

    private final int[] starts;
    private final int[] ends;
    private final JsonBuffer text = new JsonBuffer(64);

    PartitionParser(ActionSchema schema, Slots slots) {
        this.partitions = schema.partitions;
        this.slots = slots;
        this.checksSpelling = !schema.dialect.isRepeat();
        starts = new int[partitions.columns.length];
        ends = new int[partitions.columns.length];
    }

    void beginAction() {
        values.clear();
        Arrays.fill(starts, ABSENT);
    }

    void parse(JsonParser json) throws IOException {
        JsonTokens.requireObject(json, "partitionValues");
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            Column column = partitions.find(name);
            if (column == null) {
                throw badRequest(
                        "partitionValues names " + Token.excerpt(name) + ", but the table's partition columns are "
                                + Arrays.stream(partitions.columns)
                                        .map(known -> known.path)
                                        .toList() + ".");
            }
            if (starts[column.position] != ABSENT) {
                throw badRequest("partitionValues names '" + column.path + "' twice.");
            }
            starts[column.position] = values.size();
            if (json.nextToken() == JsonToken.VALUE_NULL) {
                values.raw(NULL);
            } else {
                parseValue(json, column);
            }
            ends[column.position] = values.size();
        }
    }

    /** The action's values as one JSON object in the table's order, or nothing if the table has no partitions. */
    JsonBuffer text() {
        text.clear();
        for (Column column : partitions.columns) {
            int start = starts[column.position];
            if (start == ABSENT) {
                throw badRequest(
                        "partitionValues lacks the partition column '" + column.path + "'. Give its value, or null.");
            }
            text.raw(column.position == 0 ? '{' : ',').raw(column.key);
            text.raw(values.array(), start, ends[column.position] - start);
        }
        if (text.size() > LONGEST_TEXT_BYTES) {
            throw LedgerlineException.tooLarge("partitionValues is longer than the limit of 32 KiB.");
        }
        return text.size() == 0 ? text : text.raw('}');
    }

    private void parseValue(JsonParser json, Column column) throws IOException {
        try {
            if (json.currentToken().isStructStart()) {
                throw new IllegalArgumentException("Write a string, or null.");
            }
            if (token.set(json).length() > 0) {
                Objects.requireNonNull(column.codec)
                        .parse(token, Rounding.EXACT, slots.vector(column.slot), slots.row());
                PartitionSpelling spelling = PartitionSpelling.of(column.field.type());
                if (spelling != null && checksSpelling) {
                    spelling.require(CharBuffer.wrap(token.chars, token.start, token.length()));
                }
            }
            token.encodeWhole(TextCodec.LONGEST_PARTITION_VALUE_BYTES);
            values.string(token.bytes, 0, token.byteCount);
        } catch (IllegalArgumentException e) {
            throw badRequest("the partition value of the " + column.field.type() + " column '" + column.path + "' is "
                    + JsonTokens.describe(json) + ". " + e.getMessage());
        }
    }
}
