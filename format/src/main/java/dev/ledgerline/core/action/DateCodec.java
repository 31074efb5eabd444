package dev.ledgerline.core.action;

import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;

final class DateCodec extends ValueCodec {
    DateCodec() {
        super(Kind.LONG);
    }

    @Override
    void parse(Token text, Rounding rounding, Vector into, int row) {
        ((LongVector) into).set(row, Times.parseDate(text));
    }

    @Override
    void write(Vector values, int row, JsonBuffer out) {
        out.raw('"');
        Times.writeDate(((LongVector) values).get(row), out);
        out.raw('"');
    }
}
