package dev.ledgerline.core.table;

import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** 64 bits of a request's body, however it is cut into pieces. They are stored, so the function must never change. */
final class TextChecksum {
    private final CRC32C high = new CRC32C();
    private final CRC32 low = new CRC32();

    TextChecksum update(byte[] text, int length) {
        high.update(text, 0, length);
        low.update(text, 0, length);
        return this;
    }

    long value() {
        return high.getValue() << Integer.SIZE | low.getValue();
    }
}
