package dev.ledgerline.rows.command;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.command.ColumnNames;
import dev.ledgerline.rows.source.CsvOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Mixed into the commands that read input files. */
final class TextFlags {
    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "For text that is not Unicode, such as windows-1252.")
    private @Nullable Charset encoding;

    @Option(
            names = "--date-format",
            paramLabel = "PATTERN",
            description = "For dates that could be read two ways, such as dd/MM/yyyy. A time of day may follow."
                    + " For counts since 1970: epoch-seconds, epoch-millis, epoch-micros or epoch-nanos.")
    private @Nullable String dateFormat;

    @Option(names = "--decimal-comma", description = "Read 1,234 as a little over one, and 1.234 as over a thousand.")
    private boolean decimalComma;

    @Option(names = "--decimal-point", description = "Read 1.234 as a little over one, and 1,234 as over a thousand.")
    private boolean decimalPoint;

    @Option(names = "--zero-padded", description = "Read 007 and +7 as the number 7, not as codes.")
    private boolean zeroPadded;

    @Option(names = "--null", paramLabel = "TEXT", description = "A word that stands for a missing value, such as NA.")
    private @Nullable String nullText;

    @Option(
            names = "--quotes",
            paramLabel = "STYLE",
            description =
                    "How CSV writes a quotation mark: doubled (RFC 4180), backslash (Spark), or none if marks are text.")
    private CsvOptions.Quotes quotes = CsvOptions.DEFAULTS.quotes();

    @Option(
            names = "--empty-rows",
            paramLabel = "ACTION",
            description = "For CSV rows without a value: skip them, or keep them as rows of nulls.")
    private CsvOptions.Doubtful emptyRows = CsvOptions.DEFAULTS.emptyRows();

    @Option(
            names = "--repeated-headers",
            paramLabel = "ACTION",
            description = "For CSV rows that read like the header and could be data: skip or keep them.")
    private CsvOptions.Doubtful repeatedHeaders = CsvOptions.DEFAULTS.repeatedHeaders();

    @Option(
            names = "--title-rows",
            paramLabel = "N",
            description = "Up to N rows with text above a CSV file's header are titles, even if they could be data.")
    private int titleRows;

    @Option(
            names = "--total-rows",
            paramLabel = "ACTION",
            description = "For CSV rows that sum up the rows above: skip or keep them.")
    private CsvOptions.Doubtful totalRows = CsvOptions.DEFAULTS.totalRows();

    @Option(
            names = "--stored-types",
            description = "Read Parquet's durations and extension types as the bare numbers or bytes that they store.")
    private boolean storedTypes;

    @Option(
            names = "--folder-columns",
            paramLabel = "COLUMNS",
            description = "Take just these columns from folders named COLUMN=VALUE above the files.")
    private List<String> folderColumns = new ArrayList<>();

    @Option(names = "--no-folder-columns", description = "Take no column from a folder's name.")
    private boolean noFolderColumns;

    TextOptions options() {
        if (noFolderColumns && !folderColumns.isEmpty()) {
            throw LedgerlineException.badRequest("Pass either --folder-columns or --no-folder-columns.");
        }
        List<String> folders = noFolderColumns || !folderColumns.isEmpty() ? ColumnNames.of(folderColumns) : null;
        CsvOptions csv = new CsvOptions(quotes, emptyRows, repeatedHeaders, titleRows, totalRows);
        return new TextOptions(
                encoding, dateFormat, decimalComma, nullText, decimalPoint, zeroPadded, csv, storedTypes, folders);
    }
}
