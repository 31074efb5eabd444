package dev.ledgerline.spark;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;

/** Spells dates and times for conditions and statistics. Years outside 1 to 9999 have no spelling. */
public final class TimeLiterals {
    private static final DateTimeFormatter MICROS =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT);

    private TimeLiterals() {}

    public static Optional<String> date(int days) {
        LocalDate date = LocalDate.ofEpochDay(days);
        return isPlain(date.getYear()) ? Optional.of(date.toString()) : Optional.empty();
    }

    /** In UTC. */
    public static Optional<String> timestamp(long micros) {
        LocalDateTime time = DateTimeUtils.microsToLocalDateTime(micros);
        return isPlain(time.getYear()) ? Optional.of(MICROS.format(time)) : Optional.empty();
    }

    private static boolean isPlain(int year) {
        return year >= 1 && year <= 9999;
    }
}
