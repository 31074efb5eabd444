package dev.ledgerline.core.keys;

import java.nio.ByteBuffer;

/** Some bytes of one of an index's objects. */
record Extent(int object, int offset, int length) {
    static final int BYTES = 3 * Integer.BYTES;
    static final Extent NONE = new Extent(0, 0, 0);

    static Extent readFrom(ByteBuffer in) {
        return new Extent(in.getInt(), in.getInt(), in.getInt());
    }

    void writeTo(ByteBuffer out) {
        out.putInt(object).putInt(offset).putInt(length);
    }
}
