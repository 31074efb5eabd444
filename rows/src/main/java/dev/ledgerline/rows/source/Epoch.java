package dev.ledgerline.rows.source;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A {@code --date-format} for times that are counted from the start of 1970, in UTC. */
enum Epoch {
    SECONDS(0),
    MILLIS(3),
    MICROS(6),
    NANOS(9);

    private static final Pattern COUNT = Pattern.compile("-?\\d{1,21}(\\.\\d{1,12})?([eE]\\+?\\d\\d?)?");
    private static final BigDecimal FIRST_SECOND = secondsUntil(1);
    private static final BigDecimal END_SECOND = secondsUntil(10_000);

    private final int fractionDigits;

    Epoch(int fractionDigits) {
        this.fractionDigits = fractionDigits;
    }

    static Optional<Epoch> named(@Nullable String format) {
        return Arrays.stream(values())
                .filter(unit -> unit.toString().equalsIgnoreCase(format))
                .findFirst();
    }

    static boolean isCount(String text) {
        return COUNT.matcher(text).matches();
    }

    /** Null if the text is no count. A year outside 1 to 9999 is taken for a sign of the wrong unit. */
    TimeText.@Nullable Moment parse(String text) {
        if (!isCount(text)) {
            return null;
        }
        if (text.contains("E+") && NumberText.leavesDigitsOut(text)) {
            throw new TimeText.Doubt(NumberText.SHORTENED);
        }
        BigDecimal seconds = new BigDecimal(text).movePointLeft(fractionDigits);
        if (seconds.compareTo(FIRST_SECOND) < 0 || seconds.compareTo(END_SECOND) >= 0) {
            throw new TimeText.Doubt("lies outside the years 1 to 9999 as " + this + ". Is it in a finer unit?");
        }
        BigDecimal whole = seconds.setScale(0, RoundingMode.FLOOR);
        BigDecimal nanos = seconds.subtract(whole).movePointRight(9);
        if (nanos.stripTrailingZeros().scale() > 0) {
            throw new TimeText.Doubt("is finer than the microseconds that a timestamp holds.");
        }
        return new TimeText.Moment(
                LocalDateTime.ofEpochSecond(whole.longValue(), nanos.intValue(), ZoneOffset.UTC), true, ZoneOffset.UTC);
    }

    private static BigDecimal secondsUntil(int year) {
        return BigDecimal.valueOf(LocalDateTime.of(year, 1, 1, 0, 0).toEpochSecond(ZoneOffset.UTC));
    }

    @Override
    public String toString() {
        return "epoch-" + name().toLowerCase(Locale.ROOT);
    }
}
