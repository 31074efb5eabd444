package dev.ledgerline.rows;

import dev.ledgerline.api.At;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.rows.append.Append;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.append.AppendReport;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.rows.rewrite.Assignment;
import dev.ledgerline.rows.rewrite.Erase;
import dev.ledgerline.rows.rewrite.MergeClauses;
import dev.ledgerline.rows.rewrite.Optimize;
import dev.ledgerline.rows.rewrite.OptimizeReport;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.RewriteReport;
import dev.ledgerline.rows.rewrite.Rewrites;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends, queries and changes rows. The process needs access to the tables' store. Thread-safe. */
public final class Rows {
    private final LedgerlineClient client;

    public Rows(LedgerlineClient client) {
        this.client = client;
    }

    /** Appends Parquet, CSV and JSON Lines files in one commit. A missing table is created from the first file. */
    public AppendReport append(String table, List<Path> files, AppendOptions options) {
        return new Append(client, table, options).copy(files);
    }

    /**
     * Commits Parquet files that lie under the table's folder, given as local paths or S3 URLs, without copying them.
     */
    public AppendReport register(String table, List<String> files, AppendOptions options) {
        return new Append(client, table, options).register(files);
    }

    /** Binds a {@code SELECT} to its tables as they are {@code at} some version. The caller closes it. */
    public Query query(String sql, At at) {
        return Query.prepare(client, sql, at);
    }

    /** Updates the rows whose keys are in the source and inserts its other rows, in one commit. */
    public RewriteReport merge(String table, Path source, List<String> keys, TextOptions text, RewriteOptions options) {
        return merge(table, source, keys, MergeClauses.UPSERT, text, options);
    }

    /** The same, with clauses that say which rows are deleted, updated and inserted. */
    public RewriteReport merge(
            String table,
            Path source,
            List<String> keys,
            MergeClauses clauses,
            TextOptions text,
            RewriteOptions options) {
        return new Rewrites(client, table, options).merge(source, keys, clauses, text);
    }

    /** Sets fields of the rows for which a condition in DuckDB's SQL is true, in one commit. */
    public RewriteReport update(String table, List<Assignment> set, String where, RewriteOptions options) {
        return new Rewrites(client, table, options).update(set, where);
    }

    /** Deletes the rows for which a condition in DuckDB's SQL is true, in one commit. */
    public RewriteReport delete(String table, String where, RewriteOptions options) {
        return new Rewrites(client, table, options).delete(where);
    }

    /**
     * Like {@link #delete}, and removes every copy of those rows from the table's folder, with all earlier versions.
     *
     * @param patience how long to wait for others who hold such a version
     */
    public Erase.Report erase(String table, String where, RewriteOptions options, Duration patience) {
        return new Erase(client, table, options, patience).run(where);
    }

    /** Packs the small files that a scan condition cannot rule out into files of about {@code targetBytes}. */
    public OptimizeReport optimize(String table, @Nullable String where, long targetBytes, @Nullable String author) {
        return Optimize.run(client.table(table), where, targetBytes, author);
    }

    /** The same with the table's own target size. */
    public OptimizeReport optimize(String table, @Nullable String where, @Nullable String author) {
        return Optimize.run(client.table(table), where, null, author);
    }
}
