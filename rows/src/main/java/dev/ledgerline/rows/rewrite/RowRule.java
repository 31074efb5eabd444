package dev.ledgerline.rows.rewrite;

import dev.ledgerline.rows.data.FileScan;

/** The SQL by which a task changes rows. */
interface RowRule {
    /**
     * Given a scan {@link FileScan#withFileNumbers with file numbers}, a query for the number of each matched row's
     * file.
     */
    String matches(String scan);

    /** Given a scan of the files that hold matches, a query for the rows that replace them, with the same columns. */
    String replacement(String scan);
}
