package dev.ledgerline.rows.source;

/**
 * How a CSV file's text divides into rows.
 *
 * @param emptyRows for a row without any value: a spreadsheet's padding, or a program's row of nulls
 * @param repeatedHeaders for a row that reads like the header, and that the table's columns could hold
 * @param titleRows how many rows with text above the header are titles, even if the table could hold them
 * @param totalRows for a row that is labelled as a total, and holds a sum of the rows above, or a last row of sums
 */
public record CsvOptions(
        Quotes quotes, Doubtful emptyRows, Doubtful repeatedHeaders, int titleRows, Doubtful totalRows) {
    public static final CsvOptions DEFAULTS = new CsvOptions(Quotes.AUTO, Doubtful.REFUSE, Doubtful.REFUSE);

    public CsvOptions(Quotes quotes, Doubtful emptyRows, Doubtful repeatedHeaders) {
        this(quotes, emptyRows, repeatedHeaders, 0, Doubtful.REFUSE);
    }

    /** For a reader to which a row of nulls makes no difference. */
    public CsvOptions skippingEmptyRows() {
        return new CsvOptions(quotes, Doubtful.SKIP, repeatedHeaders, titleRows, totalRows);
    }

    /** What a quotation mark at the start of a cell means. */
    public enum Quotes {
        /** As {@link #DOUBLED}, but a cell between tabs or bars is refused if it would enclose whole rows. */
        AUTO,
        /** It opens a cell in which two marks stand for one, as in RFC 4180. */
        DOUBLED,
        /** It opens a cell in which a backslash stands before each mark and backslash, as Spark writes them. */
        BACKSLASH,
        /** It is text. */
        NONE
    }

    /** What becomes of a row that may or may not be data. */
    public enum Doubtful {
        REFUSE,
        SKIP,
        KEEP
    }
}
