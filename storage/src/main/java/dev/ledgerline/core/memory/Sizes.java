package dev.ledgerline.core.memory;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Spells byte counts for messages. */
public final class Sizes {
    private static final List<String> UNITS = List.of("bytes", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

    private Sizes() {}

    /** Such as {@code 512 bytes}, {@code 1.5 MiB} or {@code 20 GiB}. */
    public static String describe(long bytes) {
        int unit = bytes <= 0 ? 0 : (63 - Long.numberOfLeadingZeros(bytes)) / 10;
        BigDecimal amount =
                BigDecimal.valueOf(bytes).divide(BigDecimal.valueOf(1L << (10 * unit)), 1, RoundingMode.HALF_UP);
        return amount.stripTrailingZeros().toPlainString() + " " + UNITS.get(unit);
    }
}
