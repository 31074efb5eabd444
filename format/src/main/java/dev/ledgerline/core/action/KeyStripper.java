package dev.ledgerline.core.action;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Reads a line of any length as it arrives. An add's keys leave as hashes, and the rest of the line is kept with
 * {@code "keys":{}} in their place. Not thread-safe.
 */
public final class KeyStripper {
    private static final int CHUNK_BYTES = 64 << 10;

    private final JsonParser json;
    private final KeysParser keys;
    private final long line;
    private final LongConsumer lengthCheck;
    private final JsonBuffer rest = new JsonBuffer(0);
    private final byte[] chunk = new byte[CHUNK_BYTES];
    private int chunkBytes;
    private long parsedBytes;
    private long bytesWithoutToken;
    private boolean isInKeys;

    /** @param lengthCheck refuses the length of the rest, or of one token, if that is too much to hold */
    public KeyStripper(ActionSchema schema, long line, LongConsumer lengthCheck, HashSink sink) {
        this.keys = new KeysParser(schema, CHUNK_BYTES, sink);
        this.line = line;
        this.lengthCheck = lengthCheck;
        try {
            json = JsonTokens.JSON.createNonBlockingByteArrayParser();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void feed(byte[] text, int start, int end) {
        for (int at = start; at < end; ) {
            int length = Math.min(end - at, chunk.length - chunkBytes);
            System.arraycopy(text, at, chunk, chunkBytes, length);
            at += length;
            chunkBytes += length;
            if (chunkBytes == chunk.length) {
                parse(startOfLastCharacter());
            }
        }
    }

    /** The rest of the line. If the line was cut off, so is this. */
    public JsonBuffer finish() {
        parse(chunkBytes);
        return rest;
    }

    private int startOfLastCharacter() {
        int start = chunkBytes - 1;
        while (start > chunkBytes - 4 && (chunk[start] & 0xC0) == 0x80) {
            start--;
        }
        return start;
    }

    private void parse(int length) {
        if (parsedBytes == 0) {
            // The parser would leave it out of its offsets.
            Arrays.fill(chunk, 0, ActionParser.afterByteOrderMark(chunk, 0, length), (byte) ' ');
        }
        try {
            ActionParser.requireUtf8(chunk, 0, length);
            strip(length);
        } catch (IOException | LedgerlineException e) {

            throw ActionParser.refusal(line, e);
        }
        lengthCheck.accept(Math.max(rest.size(), bytesWithoutToken));
        parsedBytes += length;
        chunkBytes -= length;
        System.arraycopy(chunk, length, chunk, 0, chunkBytes);
    }

    private void strip(int length) throws IOException {
        ((ByteArrayFeeder) json.getNonBlockingInputFeeder()).feedInput(chunk, 0, length);
        bytesWithoutToken += length;
        int keptFrom = 0;
        while (json.nextToken() != JsonToken.NOT_AVAILABLE) {
            bytesWithoutToken = 0;
            if (isInKeys) {
                isInKeys = keys.accept(json);
                keptFrom = isInKeys ? 0 : position() - 1;
            } else if (beginsKeys()) {
                rest.raw(chunk, keptFrom, position() - keptFrom);
                isInKeys = keys.accept(json);
            }
        }
        if (!isInKeys) {
            rest.raw(chunk, keptFrom, length - keptFrom);
        }
    }

    /** Where in the chunk the current token ends. */
    private int position() {
        return (int) (json.currentLocation().getByteOffset() - parsedBytes);
    }

    private boolean beginsKeys() {
        JsonStreamContext inner = json.getParsingContext();
        return json.hasToken(JsonToken.START_OBJECT)
                && inner.getNestingDepth() == 3
                && "keys".equals(inner.getParent().getCurrentName())
                && "add".equals(inner.getParent().getParent().getCurrentName());
    }
}
