package dev.ledgerline.bench.command;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads counts such as {@code 60000000}, {@code 60_000_000}, {@code 60M} or {@code 500k}. */
public final class Count implements ITypeConverter<Long> {
    private static final Pattern COUNT = Pattern.compile("([0-9]{1,12}(?:\\.[0-9]{1,6})?)([km]?)");

    @Override
    public Long convert(String text) {
        Matcher count = COUNT.matcher(text.strip().replace("_", "").toLowerCase(Locale.ROOT));
        if (!count.matches()) {
            throw new TypeConversionException("'" + text + "' is not a count such as 5000, 500k or 60M");
        }
        int zeros = count.group(2).isEmpty() ? 0 : count.group(2).equals("k") ? 3 : 6;
        return new BigDecimal(count.group(1)).movePointRight(zeros).longValue();
    }
}
