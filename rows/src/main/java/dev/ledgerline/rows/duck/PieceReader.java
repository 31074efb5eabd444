package dev.ledgerline.rows.duck;

import dev.ledgerline.api.schema.Field;
import java.sql.SQLException;
import java.util.List;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBPreparedStatement;

/**
 * Reads a piece of a {@link StreamedTable} as it is computed. The driver ends a result that has failed as if it were
 * whole, so a marked row follows the last.
 */
final class PieceReader implements AutoCloseable {
    private final Engine engine;
    private final StreamedTable.Piece piece;
    private final List<Carrier> carriers;
    private final String select;
    private final DuckDBPreparedStatement statement;
    private final DuckDBChunkedResult chunks;
    private boolean isWhole;

    PieceReader(Engine engine, StreamedTable.Piece piece, List<Field> columns) {
        this.engine = engine;
        this.piece = piece;
        this.carriers =
                columns.stream().map(column -> Carrier.of(column.type())).toList();
        this.select = "SELECT false, %s FROM (%s)"
                .formatted(
                        Sql.list(columns, column -> Carrier.of(column.type()).pack(Sql.name(column.name()))),
                        piece.select());
        try {
            statement = engine.prepareStream(select + " UNION ALL SELECT true" + ", NULL".repeat(columns.size()));
            chunks = statement.query();
        } catch (SQLException e) {
            throw Engine.failure(e);
        }
    }

    /** Returns the number of rows, which is 0 only after the last. */
    int copyChunk(DuckDBDataChunkWriter out) {
        if (isWhole) {
            return 0;
        }
        if (!chunks.nextChunk()) {
            throw engine.failureOf(select);
        }
        DuckDBDataChunkReader chunk = chunks.chunk();
        isWhole = chunk.vector(0).getBoolean(chunk.rowCount() - 1);
        int rows = (int) chunk.rowCount() - (isWhole ? 1 : 0);
        for (int i = 0; i < carriers.size(); i++) {
            carriers.get(i).copy(chunk.vector(i + 1L), out.vector(i), rows);
        }
        if (isWhole && chunks.nextChunk()) {
            throw new IllegalStateException("DuckDB has changed the order of a UNION ALL");
        }
        return rows;
    }

    @Override
    public void close() throws SQLException {
        statement.close();
        engine.forgetLists();
        piece.release().run();
    }
}
