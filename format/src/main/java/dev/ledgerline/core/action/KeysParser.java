package dev.ledgerline.core.action;

import static dev.ledgerline.api.LedgerlineException.badRequest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Turns an add's {@code keys} into hashes. It is handed one token at a time, so it also serves a line that is too long to
 * hold. What names no column that could be a key is skipped, as in {@code stats}. Not thread-safe.
 */
final class KeysParser {

    private enum Place {
        OUTSIDE,
        COLUMNS,
        SKIPPED,
        VALUES,
        COMPACT,
        HASHES
    }

    private static final ValueCodec NUMBERS = ExactNumberCodec.whole(Long.SIZE);

    private final ActionSchema schema;
    private final HashSink sink;
    private final int mostHeldBytes;
    private final Token token = new Token();
    private final LongVector number = new LongVector();
    private final BitSet seen = new BitSet();
    private Place place = Place.OUTSIDE;
    private int skippedDepth;

    // The column being read.
    private String name = "";
    private int leaf;
    private boolean isText;
    private boolean hasHashes;
    private int count;
    private byte[] hashes = {};
    private int length;

    /** @param mostHeldBytes a column with more hashes than this reaches the sink in pieces */
    KeysParser(ActionSchema schema, int mostHeldBytes, HashSink sink) {
        this.schema = schema;
        this.mostHeldBytes = mostHeldBytes;
        this.sink = sink;
    }

    /** Takes the current token, beginning with the first of the value of {@code keys}. False if it was the last. */
    boolean accept(JsonParser json) throws IOException {
        JsonToken kind = json.currentToken();
        place = switch (place) {
            case OUTSIDE -> begin(json);
            case COLUMNS -> amongColumns(json);
            case SKIPPED -> skip(kind);
            case VALUES -> kind == JsonToken.END_ARRAY ? endColumn() : addValue(json);
            case COMPACT -> inCompactForm(json);
            case HASHES -> kind == JsonToken.END_ARRAY ? Place.COMPACT : addHashes(json);
        };
        return place != Place.OUTSIDE;
    }

    private Place begin(JsonParser json) {
        JsonTokens.requireObject(json, "keys");
        seen.clear();
        return Place.COLUMNS;
    }

    private Place amongColumns(JsonParser json) throws IOException {
        JsonToken kind = json.currentToken();
        if (kind == JsonToken.END_OBJECT) {
            return Place.OUTSIDE;
        }
        ActionSchema.Column column = kind == JsonToken.FIELD_NAME ? null : schema.columns.find(json.currentName());
        if (column == null
                || !schema.dialect.knows(ActionField.KEYS)
                || kind == JsonToken.VALUE_NULL
                || !column.field.type().canBeKey()) {
            return skip(kind);
        }
        name = column.path;
        StreamId minimum = schema.streams.get(ActionSchema.Section.MIN.slot(column));
        leaf = minimum.column();
        isText = minimum.kind() == Kind.BYTES;
        hasHashes = false;
        count = 0;
        if (seen.get(leaf)) {
            throw refusal("appear twice.");
        }
        seen.set(leaf);
        if (!kind.isStructStart()) {
            throw refusal(
                    "are " + JsonTokens.describe(json) + ". Write a list of the file's values, such as [17,90211].");
        }
        return kind == JsonToken.START_ARRAY ? Place.VALUES : Place.COMPACT;
    }

    private Place skip(JsonToken kind) {
        skippedDepth += kind.isStructStart() ? 1 : kind.isStructEnd() ? -1 : 0;
        return skippedDepth == 0 ? Place.COLUMNS : Place.SKIPPED;
    }

    private Place addValue(JsonParser json) throws IOException {
        JsonToken kind = json.currentToken();
        if (kind == JsonToken.VALUE_NULL) {
            return Place.VALUES;
        }
        if (kind != JsonToken.VALUE_STRING && (isText || !kind.isNumeric())) {
            throw wrongValue(json);
        }
        try {
            if (isText) {
                token.set(json).encodeWhole(Integer.MAX_VALUE);
            } else {
                NUMBERS.parse(token.set(json), Rounding.EXACT, number, 0);
            }
        } catch (IllegalArgumentException notOfTheType) {
            throw wrongValue(json);
        }
        add(isText ? KeyHash.of(token.bytes, 0, token.byteCount) : KeyHash.of(number.get(0)));
        return Place.VALUES;
    }

    private Place inCompactForm(JsonParser json) throws IOException {
        JsonToken kind = json.currentToken();
        if (kind == JsonToken.END_OBJECT && hasHashes) {
            return endColumn();
        } else if (kind == JsonToken.START_ARRAY) {
            return Place.HASHES;
        } else if (kind == JsonToken.FIELD_NAME && json.currentName().equals("hashes") && !hasHashes) {
            hasHashes = true;
            return Place.COMPACT;
        }
        throw wrongCompactForm();
    }

    private Place addHashes(JsonParser json) throws IOException {
        byte[] packed = json.hasToken(JsonToken.VALUE_STRING) ? json.getBinaryValue() : null;
        if (packed == null || packed.length % KeyHash.BYTES != 0) {
            throw wrongCompactForm();
        }
        for (int at = 0; at < packed.length; at += KeyHash.BYTES) {
            add(KeyHash.get(packed, at));
        }
        return Place.HASHES;
    }

    private void add(long hash) {
        if (++count > KeyHash.MAX_FILE_KEYS) {
            throw LedgerlineException.tooLarge(
                    "the file has more than " + KeyHash.MAX_FILE_KEYS + " keys of '" + name
                            + "', which is the limit. Write smaller files, or leave the keys out and the file is judged by its bounds.");
        }
        if (length >= mostHeldBytes) {
            flush();
        }
        if (length == hashes.length) {
            hashes = Arrays.copyOf(hashes, Math.max(128 * KeyHash.BYTES, 2 * length));
        }
        KeyHash.put(hash, hashes, length);
        length += KeyHash.BYTES;
    }

    private Place endColumn() {
        flush();
        return Place.COLUMNS;
    }

    private void flush() {
        sink.accept(leaf, hashes, length);
        length = 0;
    }

    private LedgerlineException wrongValue(JsonParser json) throws IOException {
        return refusal("hold " + JsonTokens.describe(json) + ". Write "
                + (isText ? "strings of valid Unicode, in quotes." : "whole numbers of up to 64 bits."));
    }

    private LedgerlineException wrongCompactForm() {
        return refusal("are neither a list of values nor {\"hashes\":[\"BASE64\",...]} with five bytes for each hash.");
    }

    private LedgerlineException refusal(String problem) {
        return badRequest("the keys of '" + name + "' " + problem);
    }
}
