package dev.ledgerline.parquet;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Leaf;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;

/** The footer of a file that is to join a table whose columns may not be known yet. It is read once. */
public final class ForeignFooter {
    private final Map<List<String>, Stored> leaves = new LinkedHashMap<>();
    private final List<StoredChunk> kept = new ArrayList<>();
    private final Predicate<String> keeps;
    private final ParquetFile.Layout layout;
    private final long rows;

    private record Stored(StoredScalar scalar, ColumnBounds bounds) {}

    /**
     * Refuses a file that is no Parquet.
     *
     * @param keeps chooses, by their names, the columns whose chunks are kept
     */
    public ForeignFooter(FileBytes file, Predicate<String> keeps) {
        this.keeps = keeps;
        try {
            FooterParser footer = FooterParser.parse(file, FooterParser.Limits.NONE, column -> true, this::gather);
            layout = footer.layout();
            rows = footer.rowsInGroups();
        } catch (TException e) {
            throw ParquetFile.unreadable(file.name(), e);
        }
    }

    /** A float's bounds are spelled as doubles, which is right for a column of either type. */
    private void gather(StoredChunk chunk) {
        if (keeps.test(chunk.column())) {
            kept.add(chunk);
        }
        if (chunk.levels() < 2) {
            DataType type = chunk.leaf().type() == Primitive.FLOAT
                    ? Primitive.DOUBLE
                    : chunk.leaf().type();
            leaves.computeIfAbsent(
                            chunk.metadata().getPath_in_schema(),
                            path -> new Stored(chunk.leaf(), new ColumnBounds(type)))
                    .bounds
                    .add(chunk, false);
        }
    }

    public ParquetFile.Layout layout() {
        return layout;
    }

    public List<StoredChunk> keptChunks() {
        return kept;
    }

    public long rows() {
        return rows;
    }

    /** Its columns as their writer meant them. */
    public StoredSchema columns(String name) {
        if (layout.obstacle() != null) {
            throw LedgerlineException.badRequest(name + ": " + layout.obstacle());
        }
        try {
            return new StoredSchema(layout.schema(), layout.meanings(), layout.unknownAnnotations());
        } catch (RuntimeException e) {
            throw ParquetFile.unreadable(name, e);
        }
    }

    /** Why engines cannot read the file's column as this one, as the rest of a sentence that starts with the file. */
    public static Optional<String> misfit(StoredSchema file, Field column) {
        return file.column(column.physicalName())
                .flatMap(StoredColumn::notedType)
                .map(type -> "has a %s in the column '%s', which engines would read as bare numbers or bytes"
                        .formatted(type, column.name()))
                .or(() -> StoredTypes.misfit(file, column));
    }

    /**
     * Those that can be believed.
     *
     * @param leafOf gives the table's leaf for a path in the file and the type that is stored there, or null for none
     */
    public FileStatistics statistics(BiFunction<List<String>, DataType, @Nullable Leaf> leafOf) {
        FileStatistics statistics = new FileStatistics(rows);
        if (layout.origin().hasReliableStatistics()) {
            leaves.forEach((path, stored) -> {
                DataType type = stored.scalar.type();
                Leaf leaf = leafOf.apply(path, type);
                if (leaf != null
                        && (type.equals(leaf.type()) || type.widensTo(leaf.type()))
                        && !stored.scalar.isInLegacyCalendar(layout.origin())) {
                    stored.bounds.putInto(statistics, leaf, rows);
                }
            });
        }
        return statistics;
    }
}
