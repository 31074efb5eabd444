package dev.ledgerline.command;

import dev.ledgerline.api.Periods;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads periods such as {@code 250ms}, {@code 30s}, {@code 5m}, {@code 12h}, {@code 7d}, or ISO 8601's {@code P7D}. */
public final class Period implements ITypeConverter<Duration> {
    private static final Pattern SHORT = Pattern.compile("([0-9]{1,9})(ms|s|m|h|d|w)");

    @Override
    public Duration convert(String text) {
        if (text.strip().matches("[0-9]+M")) {
            throw new TypeConversionException(
                    "'" + text + "' could be months or minutes. Write a small m for minutes, or days such as 30d");
        }
        Matcher period = SHORT.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (period.matches()) {
            long amount = Long.parseLong(period.group(1));
            return switch (period.group(2)) {
                case "ms" -> Duration.ofMillis(amount);
                case "s" -> Duration.ofSeconds(amount);
                case "m" -> Duration.ofMinutes(amount);
                case "h" -> Duration.ofHours(amount);
                case "w" -> Duration.ofDays(7 * amount);
                default -> Duration.ofDays(amount);
            };
        }
        try {
            return Periods.parse(text);
        } catch (DateTimeParseException e) {
            throw new TypeConversionException("'" + text
                    + "' is not a period such as 30s, 12h, 7d, 2w or P7D. Months and years have no fixed length");
        }
    }
}
