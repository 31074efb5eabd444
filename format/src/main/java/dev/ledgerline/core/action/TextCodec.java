package dev.ledgerline.core.action;

import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.Vector;

/** Strings and binary values, as the UTF-8 of their text. */
final class TextCodec extends ValueCodec {
    static final int LONGEST_BOUND_BYTES = 256;
    static final int LONGEST_PARTITION_VALUE_BYTES = 1024;

    /** A maximum this long has 32 characters or more, so it covers every string that starts with it. */
    private static final int COVERING_BYTES = 32 * 4;

    TextCodec() {
        super(Kind.BYTES);
    }

    @Override
    void parse(Token text, Rounding rounding, Vector into, int row) {
        if (rounding == Rounding.EXACT) {
            text.encodeWhole(LONGEST_PARTITION_VALUE_BYTES);
        } else if (!text.encode(LONGEST_BOUND_BYTES) && rounding == Rounding.UP && text.byteCount < COVERING_BYTES) {
            // The writer cut the text inside a surrogate pair. What precedes the cut bounds it only from below.
            into.setMissing(row);
            return;
        }
        ((BytesVector) into).set(row, text.bytes, 0, text.byteCount);
    }

    @Override
    void write(Vector values, int row, JsonBuffer out) {
        BytesVector texts = (BytesVector) values;
        out.string(texts.data(), texts.start(row), texts.length(row));
    }
}
