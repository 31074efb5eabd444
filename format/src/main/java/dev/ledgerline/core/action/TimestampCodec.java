package dev.ledgerline.core.action;

import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;

final class TimestampCodec extends ValueCodec {
    private final boolean zoned;

    TimestampCodec(boolean zoned) {
        super(Kind.LONG);
        this.zoned = zoned;
    }

    @Override
    void parse(Token text, Rounding rounding, Vector into, int row) {
        ((LongVector) into).set(row, Times.parseTimestamp(text, rounding));
    }

    @Override
    void write(Vector values, int row, JsonBuffer out) {
        out.raw('"');
        Times.writeTimestamp(((LongVector) values).get(row), out);
        if (zoned) {
            out.raw('Z');
        }
        out.raw('"');
    }
}
