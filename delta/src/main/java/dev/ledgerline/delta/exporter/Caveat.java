package dev.ledgerline.delta.exporter;

/** What an export does about a reader that is not known to handle the table rightly. */
enum Caveat {
    /** Nothing in a log can help, and the reader gets an error by itself. */
    POLARS_MAY_FAIL("Polars' own scanner may fail on it, so pass use_pyarrow=True there."),
    BARS_KERNEL(
            "The log therefore spells that year with a plus, which Spark, delta-rs and Polars read, and on which Kernel fails."),
    BARS_DELTA_RS_WRITES("The log therefore has the writer feature domainMetadata: delta-rs refuses to write it, and"
            + " Spark does write it."),
    MAPS_COLUMNS("The log therefore uses column mapping, which Spark, Delta Kernel and delta-rs's QueryBuilder read,"
            + " and Polars and the rest of delta-rs refuse."),
    BARS_DELTA_RS("The log therefore has the reader feature variantShredding, which Spark and Delta Kernel read, and"
            + " Polars and delta-rs refuse.");

    private final String consequence;

    Caveat(String consequence) {
        this.consequence = consequence;
    }

    String notice(String cause, String remedy) {
        return cause + ". " + consequence + " To avoid that, " + remedy + " before the export.";
    }
}
