package dev.ledgerline.core.action;

import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;

final class BooleanCodec extends ValueCodec {
    private static final byte[] TRUE = JsonBuffer.literal("true");
    private static final byte[] FALSE = JsonBuffer.literal("false");

    BooleanCodec() {
        super(Kind.LONG);
    }

    @Override
    void parse(Token text, Rounding rounding, Vector into, int row) {
        boolean value = spells(text, TRUE);
        if (!value && !spells(text, FALSE)) {
            throw new IllegalArgumentException("Write true or false.");
        }
        ((LongVector) into).set(row, value ? 1 : 0);
    }

    @Override
    void write(Vector values, int row, JsonBuffer out) {
        out.raw(((LongVector) values).get(row) != 0 ? TRUE : FALSE);
    }

    private static boolean spells(Token text, byte[] word) {
        boolean same = text.length() == word.length;
        for (int i = 0; same && i < word.length; i++) {
            same = Character.toLowerCase(text.chars[text.start + i]) == word[i];
        }
        return same;
    }
}
