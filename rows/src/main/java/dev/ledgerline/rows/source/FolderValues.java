package dev.ledgerline.rows.source;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a table's columns the values of {@link StatedFolders}, where the rows themselves leave them out. */
final class FolderValues {
    private static final Logger LOG = LoggerFactory.getLogger(FolderValues.class);

    private final TableDefinition table;
    private final StatedFolders folders;
    private final @Nullable List<Field> keys;
    private final @Nullable String nullText;
    private final TextValues values;
    private final Map<Field, StatedFolders.Column> byColumn = new LinkedHashMap<>();

    /** @param keys those of a merge, or null for an append */
    FolderValues(TableDefinition table, List<Path> files, TextOptions options, @Nullable List<Field> keys) {
        this.table = table;
        this.keys = keys;
        folders = new StatedFolders(files, options);
        nullText = options.nullText();
        // Programs spell these names, whatever marks the text in the files has.
        NumberText numbers = new NumberText(new TextOptions(null, null, false, null, true, options.zeroPadded()));
        values = new TextValues(numbers, new TimeText(options.dateFormat()), Set.of(DecimalMark.POINT));
        for (StatedFolders.Column folder : folders.columns()) {
            Optional<Field> column = Source.find(table, folder.name());
            if (column.isPresent()) {
                if (byColumn.put(column.get(), folder) != null) {
                    throw refusal(
                            folder,
                            folder.firstFile(),
                            "another folder names the column '" + column.get().name() + "' too.");
                }
            } else if (folders.isMeant(folder)) {
                throw refusal(folder, folder.firstFile(), Source.unknownColumn(folder.name(), table));
            } else {
                LOG.warn(
                        "The folder {}=VALUE above the input is no column of the table, and is left out.",
                        folder.name());
            }
        }
    }

    /** The columns that a file's folders state. */
    List<Field> columnsOf(Path file) {
        return byColumn.entrySet().stream()
                .filter(column -> column.getValue().values().containsKey(file))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The value of one of those, as {@link TextValues} gives it. */
    @Nullable
    Object of(Path file, Field column) {
        StatedFolders.Column folder = Objects.requireNonNull(byColumn.get(column));
        if (keys != null && !keys.contains(column) && !folders.isChosen()) {
            throw refusal(
                    folder, file, "the merge may be meant to set the column '" + column.name() + "', or to keep it.");
        }
        String text = folder.values().get(file);
        if (text == null || text.equals(nullText)) {
            if (!column.nullable()) {
                throw refusal(folder, file, "the value may not be null.");
            }
            return null;
        }
        if (!column.type().isScalar() || column.type() == Primitive.BINARY) {
            throw refusal(folder, file, "a name cannot hold a " + column.type() + ".");
        }
        if (text.isEmpty() && table.partitionBy().contains(column.name())) {
            throw refusal(folder, file, "the value is empty, and a partition would keep it as null.");
        }
        try {
            return values.convert(new Cells.Quoted(text), column.type());
        } catch (BadValue e) {
            throw refusal(folder, file, String.valueOf(e.getMessage()));
        }
    }

    private static LedgerlineException refusal(StatedFolders.Column folder, Path file, String problem) {
        return LedgerlineException.badRequest(
                "%s, folder %s=VALUE: %s%s".formatted(file, folder.name(), problem, StatedFolders.CHOICE));
    }
}
