package dev.ledgerline.delta;

import dev.ledgerline.delta.importer.FileSource;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Something to import, whose writers go on working. */
interface ChangingSource {
    /** Returns what it did. */
    String change(Random random);

    /** As it is now. */
    FileSource open(Workspace workspace);

    /** As its own reader gives them now, each by {@link #textOf}, and sorted. */
    List<String> rows();

    /** Deletes every data file. */
    void retire();

    /** Leaves the nulls out, since a table keeps the columns that its source no longer has. */
    static String textOf(Map<String, ?> row) {
        Map<String, String> values = new TreeMap<>();
        row.forEach((column, value) -> {
            if (value != null) {
                values.put(column, value.toString());
            }
        });
        return values.toString();
    }
}
