package dev.ledgerline.rows.rewrite;

import java.util.List;

/**
 * What a merge does with each row. The conditions are in DuckDB's SQL, over {@code source.COLUMN} and, for a match,
 * {@code target.COLUMN}.
 *
 * @param deleteIf which matches are deleted
 * @param updateIf which of the other matches are updated
 * @param insertIf which source rows without a match are inserted
 * @param newestBy source rows with one key are applied in the order of these columns, the greatest last. Without any,
 *     such rows are refused
 */
public record MergeClauses(String deleteIf, String updateIf, String insertIf, List<String> newestBy) {
    public static final String ALWAYS = "true";
    public static final String NEVER = "false";

    /** Updates every match, and inserts the other rows. */
    public static final MergeClauses UPSERT = new MergeClauses(NEVER, ALWAYS, ALWAYS, List.of());

    public MergeClauses withDeleteIf(String condition) {
        return new MergeClauses(condition, updateIf, insertIf, newestBy);
    }

    public MergeClauses withUpdateIf(String condition) {
        return new MergeClauses(deleteIf, condition, insertIf, newestBy);
    }

    public MergeClauses withInsertIf(String condition) {
        return new MergeClauses(deleteIf, updateIf, condition, newestBy);
    }

    public MergeClauses withNewestBy(List<String> columns) {
        return new MergeClauses(deleteIf, updateIf, insertIf, columns);
    }
}
