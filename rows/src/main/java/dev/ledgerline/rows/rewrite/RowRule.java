package dev.ledgerline.rows.rewrite;

import dev.ledgerline.rows.data.FileScan;

/** The SQL by which a task changes rows. Each row is decided once, by {@link #matches}. */
interface RowRule {
    /**
     * Decides the rows of a scan {@link FileScan#withFileNumbers with file numbers}, and returns the name of a table
     * with the {@link FileScan#ROW_ID} of each that matches.
     */
    String matches(String scan);

    /** Given a scan of the files that hold matches, a query for the rows that replace theirs. */
    String replacement(String scan, String matches);

    /** A condition on a row of the matches: whether the replacement leaves that row out. */
    String dropsMatch();
}
