package dev.ledgerline.rows.source;

import dev.ledgerline.api.LedgerlineException;
import java.nio.charset.Charset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an input file cannot say about itself. The options for numbers leave JSON's own numbers alone.
 *
 * @param encoding null for Unicode, in the form that a byte order mark names
 * @param dateFormat a {@link java.time.format.DateTimeFormatter} pattern for dates that do not start with the year,
 *     or the unit of a count since 1970, such as {@code epoch-millis}
 * @param decimalComma whether {@code 1,234} is a little over one, and {@code 1.234} over a thousand
 * @param nullText a word that stands for a missing value, such as {@code NULL}
 * @param decimalPoint whether {@code 1.234} is a little over one, and {@code 1,234} over a thousand
 * @param zeroPadded whether {@code 007} and {@code +7} are the number 7, and not codes
 * @param storedTypes whether a Parquet column is read as it is stored, where its writer noted another meaning for it
 * @param folderColumns which {@code column=value} folders above the files are columns, or null if the user has not said
 */
public record TextOptions(
        @Nullable Charset encoding,
        @Nullable String dateFormat,
        boolean decimalComma,
        @Nullable String nullText,
        boolean decimalPoint,
        boolean zeroPadded,
        CsvOptions csv,
        boolean storedTypes,
        @Nullable List<String> folderColumns) {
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

    public TextOptions(
            @Nullable Charset encoding,
            @Nullable String dateFormat,
            boolean decimalComma,
            @Nullable String nullText,
            boolean decimalPoint,
            boolean zeroPadded) {
        this(encoding, dateFormat, decimalComma, nullText, decimalPoint, zeroPadded, CsvOptions.DEFAULTS, false, null);
    }

    public TextOptions withCsv(CsvOptions csv) {
        return new TextOptions(
                encoding,
                dateFormat,
                decimalComma,
                nullText,
                decimalPoint,
                zeroPadded,
                csv,
                storedTypes,
                folderColumns);
    }

    public TextOptions withStoredTypes(boolean storedTypes) {
        return new TextOptions(
                encoding,
                dateFormat,
                decimalComma,
                nullText,
                decimalPoint,
                zeroPadded,
                csv,
                storedTypes,
                folderColumns);
    }

    public TextOptions withFolderColumns(List<String> folderColumns) {
        return new TextOptions(
                encoding,
                dateFormat,
                decimalComma,
                nullText,
                decimalPoint,
                zeroPadded,
                csv,
                storedTypes,
                folderColumns);
    }
}
