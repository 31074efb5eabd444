package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.upkeep.vacuum.StockFolders;
import dev.ledgerline.parquet.Pages;
import dev.ledgerline.parquet.StructLists;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** PyIceberg turns a null list or map of structs into an empty one, when it reads and when it writes. This refuses both. */
record NullLists(TableInfo table) {
    /** The property of a snapshot by which its writer states that it had none. */
    static final String NONE = "ledgerline.no-null-lists";

    /** Files outside its folder come from {@code add_files}, and were written by something else. */
    void requireNoneLost(Pages file, long size) {
        for (Field column : table.schema()) {
            if (StructLists.areIn(column.type())
                    && file.name().startsWith(StockFolders.of(table.id()).data() + "/")
                    && StructLists.EMPTY
                            .mayBeIn(file, size, column.physicalName())
                            .orElse(true)) {
                throw LedgerlineException.badRequest(
                        ("The column '%s' has an empty list or map of structs, which may have been null before PyIceberg stored it."
                                        + " Nothing was written. Append with Ledgerline's Python package, or if none was null, set the snapshot property %s=true.")
                                .formatted(column.name(), NONE));
            }
        }
    }

    /** The rows of the files that may have one, in any column. */
    RoaringBitmap among(Selection files, HazardSearch search) {
        RoaringBitmap found = new RoaringBitmap();
        table.schema().stream()
                .filter(column -> StructLists.areIn(column.type()))
                .forEach(column -> found.or(search.find(files, sought(column), test(column))));
        return found;
    }

    private static List<?> sought(Field column) {
        return List.of(StructLists.NULL, column.physicalName());
    }

    private static HazardSearch.Test test(Field column) {
        return (file, size) -> StructLists.NULL.mayBeIn(file, size, column.physicalName());
    }

    void requireNoneRead(Collection<Selection> files, BitSet selected, HazardSearch search) {
        selected.stream()
                .filter(position -> position < table.schema().size())
                .mapToObj(table.schema()::get)
                .filter(column -> StructLists.areIn(column.type()))
                .forEach(column -> search.requireNone(
                        files,
                        sought(column),
                        test(column),
                        ("may have a null list or map of structs in the column '%s', which PyIceberg would give as an empty one."
                                        + " Select other columns, or read the table with Ledgerline's Python package.")
                                .formatted(column.name())));
    }
}
