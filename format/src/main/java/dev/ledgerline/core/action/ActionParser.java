package dev.ledgerline.core.action;

import static dev.ledgerline.api.LedgerlineException.badRequest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.EntryChecksum;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads lines of actions straight into columns. After a refusal its rows are undefined. Not thread-safe. */
public final class ActionParser {
    private static final byte[] BYTE_ORDER_MARK = JsonBuffer.literal("\uFEFF");
    private static final String ONE_PER_LINE = "Write one action, {\"add\":{...}} or {\"remove\":{...}}, on each line.";

    private final ActionSchema schema;
    private final ActionRows adds = new ActionRows();
    private final ActionRows removes = new ActionRows();
    private final StatsParser stats;
    private final KeysParser keys;
    private final PartitionParser partitions;

    // The action being read.
    private final Set<ActionField> seen = EnumSet.noneOf(ActionField.class);
    private final Token path = new Token();
    private long size;
    private long modificationTime;
    private long checksum;
    private int flags;
    private @Nullable DeletionVector vector;

    public ActionParser(ActionSchema schema) {
        this.schema = schema;
        Slots slots = new Slots(schema, adds.batch());
        stats = new StatsParser(schema, slots);
        partitions = new PartitionParser(schema, slots);
        keys = new KeysParser(schema, Integer.MAX_VALUE, (leaf, hashes, length) -> adds.batch()
                .bytes(StreamId.keys(leaf))
                .set(slots.row(), hashes, 0, length));
    }

    public ActionRows adds() {
        return adds;
    }

    public ActionRows removes() {
        return removes;
    }

    /**
     * Reads one line, which may be blank.
     *
     * @throws LedgerlineException {@code bad_request} or {@code too_large}, naming the line
     */
    public void parseLine(byte[] text, int start, int end, long line) {
        if (start == end) {
            return;
        }
        int first = afterByteOrderMark(text, start, end);
        try (JsonParser json = JsonTokens.JSON.createParser(text, first, end - first)) {
            requireUtf8(text, first, end);
            if (json.nextToken() != null) {
                parseEnvelope(json, line);
            }
        } catch (IOException | LedgerlineException e) {
            throw refusal(line, e);
        }
    }

    /** The JSON parser would let an overlong form through as another character. */
    static void requireUtf8(byte[] text, int start, int end) {
        if (!ByteSearch.isUtf8(text, start, end)) {
            throw badRequest("the text is not UTF-8. Save the actions as UTF-8.");
        }
    }

    static RuntimeException refusal(long line, Exception failure) {
        if (failure instanceof LedgerlineException e) {
            return refusal(e.code(), line, e.detail());
        } else if (failure instanceof StreamConstraintsException e) {
            String limit = e.getOriginalMessage().replaceFirst(", from `.*`", "");
            return refusal(ErrorCode.TOO_LARGE, line, "the JSON is past a limit. " + limit + ".");
        } else if (failure instanceof JsonEOFException) {
            return refusal(ErrorCode.BAD_REQUEST, line, "the JSON is cut off. " + ONE_PER_LINE);
        } else if (failure instanceof JsonProcessingException e) {
            String fault = e.getOriginalMessage().replaceFirst(" \\((start marker|for \\w+ starting) at .*", "");
            return refusal(ErrorCode.BAD_REQUEST, line, "the JSON is malformed. " + fault + ". " + ONE_PER_LINE);
        }
        return new UncheckedIOException((IOException) failure);
    }

    /** A failure of the request's body at one of its lines. */
    public static LedgerlineException refusal(ErrorCode code, long line, String cause) {
        return new LedgerlineException(code, "Refused at line " + line + ": " + cause + " Nothing was written.");
    }

    static int afterByteOrderMark(byte[] text, int start, int end) {
        int length = BYTE_ORDER_MARK.length;
        return end - start >= length && Arrays.equals(text, start, start + length, BYTE_ORDER_MARK, 0, length)
                ? start + length
                : start;
    }

    private void parseEnvelope(JsonParser json, long line) throws IOException {
        if (!json.isExpectedStartObjectToken()) {
            throw badRequest("this is " + JsonTokens.describe(json) + ", not an action. " + ONE_PER_LINE);
        }
        int actions = 0;
        for (String kind = json.nextFieldName(); kind != null; kind = json.nextFieldName()) {
            // Writers that print a table of actions give null for each kind that a row is not.
            if (json.nextToken() == JsonToken.VALUE_NULL) {
                continue;
            }
            if (++actions > 1) {
                break;
            }
            switch (kind) {
                case "add" -> parseAdd(json, line);
                case "remove" -> parseRemove(json, line);
                case "commitInfo", "end" -> json.skipChildren();
                default -> throw badRequest("the action " + Token.excerpt(kind) + " is not supported. " + ONE_PER_LINE);
            }
        }
        if (actions != 1 || json.nextToken() != null) {
            throw badRequest("there is " + (actions == 0 ? "no action. " : "more than one action. ") + ONE_PER_LINE);
        }
    }

    private void parseAdd(JsonParser json, long line) throws IOException {
        partitions.beginAction();
        parseFields(json, true);
        if (!seen.contains(ActionField.SIZE)) {
            throw badRequest("the add has no \"size\". Give the file's length in bytes.");
        }
        JsonBuffer partitionText = partitions.text();
        int row = addEntry(adds, line);
        adds.batch().setPartitionValues(row, partitionText.array(), 0, partitionText.size());
        if (seen.contains(ActionField.CHECKSUM)) {
            adds.batch().longs(StreamId.CHECKSUMS).set(row, checksum);
        }
        if (vector != null) {
            VectorParser.store(vector, adds.batch(), row);
        }
    }

    private void parseRemove(JsonParser json, long line) throws IOException {
        parseFields(json, false);
        flags &= RowBatch.DATA_CHANGE;
        addEntry(removes, line);
    }

    private int addEntry(ActionRows rows, long line) {
        int row = rows.batch().addEntry(path.bytes, 0, path.byteCount, size, modificationTime, flags);
        rows.lines().set(row, line);
        return row;
    }

    private void parseFields(JsonParser json, boolean isAdd) throws IOException {
        String kind = isAdd ? "add" : "remove";
        JsonTokens.requireObject(json, kind);
        seen.clear();
        size = 0;
        modificationTime = 0;
        flags = RowBatch.DATA_CHANGE;
        vector = null;
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            ActionField field =
                    json.nextToken() == JsonToken.VALUE_NULL ? null : ActionField.named(name, schema.dialect);
            if (field == null) {
                json.skipChildren();
            } else if (seen.add(field)) {
                parseField(json, field, isAdd);
            } else {
                throw badRequest("\"" + name + "\" appears twice.");
            }
        }
        if (!seen.contains(ActionField.PATH)) {
            throw badRequest("the " + kind + " has no \"path\".");
        }
    }

    private void parseField(JsonParser json, ActionField field, boolean isAdd) throws IOException {
        switch (field) {
            case PATH -> parsePath(json);
            case DATA_CHANGE -> parseDataChange(json);
            case ROOT -> parseRoot(json);
            case DELETION_VECTOR -> {
                if (!isAdd) {
                    throw badRequest(
                            "a remove ends its path whatever the \"deletionVector\". Leave that out, or to change a file's vector send only the add.");
                }
                vector = VectorParser.parse(json);
                flags |= RowBatch.HAS_VECTOR;
            }
            default -> {
                if (isAdd) {
                    parseFileField(json, field);
                } else {
                    json.skipChildren();
                }
            }
        }
    }

    private void parseFileField(JsonParser json, ActionField field) throws IOException {
        switch (field) {
            case SIZE -> size = JsonTokens.requireCount(json, field.jsonName);
            case MODIFICATION_TIME -> modificationTime = JsonTokens.requireCount(json, field.jsonName);
            case CHECKSUM -> parseChecksum(json);
            case PARTITION_VALUES -> partitions.parse(json);
            case KEYS -> {
                while (keys.accept(json)) {
                    json.nextToken();
                }
            }
            default -> flags |= stats.parse(json);
        }
    }

    private void parseChecksum(JsonParser json) throws IOException {
        checksum = JsonTokens.requireCount(json, EntryChecksum.FIELD);
        if (checksum > EntryChecksum.MAX) {
            throw badRequest("\"crc32c\" is " + checksum + ". Give the file's CRC32C as an unsigned 32-bit number.");
        }
    }

    private void parsePath(JsonParser json) throws IOException {
        if (!json.hasToken(JsonToken.VALUE_STRING)) {
            throw badRequest("\"path\" is " + JsonTokens.describe(json) + ". Write a string in quotes.");
        }
        PathRules.check(path.set(json));
    }

    private void parseDataChange(JsonParser json) throws IOException {
        if (!json.currentToken().isBoolean()) {
            throw badRequest(
                    "\"dataChange\" is " + JsonTokens.describe(json) + ". Write true or false, without quotes.");
        }
        if (!json.getBooleanValue()) {
            flags &= ~RowBatch.DATA_CHANGE;
        }
    }

    private void parseRoot(JsonParser json) throws IOException {
        if (!json.getText().equals(schema.root) && !Objects.equals(SpareRoot.original(json.getText()), schema.root)) {
            throw badRequest("\"root\" is " + JsonTokens.describe(json) + ", but the table "
                    + (schema.root == null ? "has no root." : "has the root '" + schema.root + "'.")
                    + " Leave it out for a file in the table's own folder.");
        }
        flags |= RowBatch.EXTERNAL;
    }
}
