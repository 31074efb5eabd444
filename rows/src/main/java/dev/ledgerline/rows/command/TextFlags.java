package dev.ledgerline.rows.command;

import dev.ledgerline.rows.source.TextOptions;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Mixed into the commands that read CSV and JSON. */
final class TextFlags {
    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "For text that is not Unicode, such as windows-1252.")
    private @Nullable Charset encoding;

    @Option(
            names = "--date-format",
            paramLabel = "PATTERN",
            description = "For dates that could be read two ways, such as dd/MM/yyyy. A time of day may follow.")
    private @Nullable String dateFormat;

    @Option(names = "--decimal-comma", description = "Read 1,234 as a little over one, and 1.234 as over a thousand.")
    private boolean decimalComma;

    @Option(names = "--decimal-point", description = "Read 1.234 as a little over one, and 1,234 as over a thousand.")
    private boolean decimalPoint;

    @Option(names = "--zero-padded", description = "Read 007 and +7 as the number 7, not as codes.")
    private boolean zeroPadded;

    @Option(names = "--null", paramLabel = "TEXT", description = "A word that stands for a missing value, such as NA.")
    private @Nullable String nullText;

    TextOptions options() {
        return new TextOptions(encoding, dateFormat, decimalComma, nullText, decimalPoint, zeroPadded);
    }
}
