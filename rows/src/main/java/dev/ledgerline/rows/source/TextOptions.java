package dev.ledgerline.rows.source;

import dev.ledgerline.api.LedgerlineException;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * What a CSV or JSON file cannot say about itself. The options for numbers leave JSON's own numbers alone.
 *
 * @param encoding null for Unicode, in the form that a byte order mark names
 * @param dateFormat a {@link java.time.format.DateTimeFormatter} pattern for dates that do not start with the year
 * @param decimalComma whether {@code 1,234} is a little over one, and {@code 1.234} over a thousand
 * @param nullText a word that stands for a missing value, such as {@code NULL}
 * @param decimalPoint whether {@code 1.234} is a little over one, and {@code 1,234} over a thousand
 * @param zeroPadded whether {@code 007} and {@code +7} are the number 7, and not codes
 */
public record TextOptions(
        @Nullable Charset encoding,
        @Nullable String dateFormat,
        boolean decimalComma,
        @Nullable String nullText,
        boolean decimalPoint,
        boolean zeroPadded) {
    public static final TextOptions DEFAULTS = new TextOptions(null, null, false, null);

    public TextOptions {
        if (decimalComma && decimalPoint) {
            throw LedgerlineException.badRequest("Pass either --decimal-comma or --decimal-point.");
        }
    }

    public TextOptions(
            @Nullable Charset encoding, @Nullable String dateFormat, boolean decimalComma, @Nullable String nullText) {
        this(encoding, dateFormat, decimalComma, nullText, false, false);
    }
}
