package dev.ledgerline.core.store;

import java.util.zip.CRC32C;

/** The checksum of all that is stored or spilled. */
public final class Crc32c {
    private Crc32c() {}

    public static int of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    public static int of(byte[] bytes, int offset, int length) {
        CRC32C sum = new CRC32C();
        sum.update(bytes, offset, length);
        return (int) sum.getValue();
    }
}
