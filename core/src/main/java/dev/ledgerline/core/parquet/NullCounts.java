package dev.ledgerline.core.parquet;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.Kind;
import dev.ledgerline.core.run.Vector;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the columns of a file that hold values where its footer counts only nulls. */
public final class NullCounts {
    private NullCounts() {}

    /** The file's hazards with these. It reads the pages of chunks in doubt, since a sound enum has bounds too. */
    public static List<Hazard> addedTo(
            List<Hazard> others, TableDefinition table, StoredFooter footer, Pages pages, long size) {
        if (footer.boundedNulls().isEmpty() || footer.origin().hasReliableStatistics()) {
            return others;
        }
        Vector oneNull = Kind.LONG.newVector();
        Set<String> hiding = new HashSet<>();
        StoredFooter.of(pages.store(), pages.name(), size, Integer.MAX_VALUE, footer.boundedNulls(), chunk -> {
            if (StoredChunk.hasBoundedNulls(chunk.metadata())
                    && chunk.levels() == 1
                    && !hiding.contains(chunk.column())
                    && (chunk.metadata().getPath_in_schemaSize() > 1
                            || !ConstantChunk.holdsOnly(pages, chunk, oneNull, 0)
                                    .orElse(false))) {
                hiding.add(chunk.column());
            }
        });
        List<Hazard> all = new ArrayList<>(others);
        for (int position = 0; position < table.schema().size(); position++) {
            Field column = table.schema().get(position);
            // StoredPartitions compares those.
            if (hiding.contains(column.physicalName()) && !table.partitionBy().contains(column.name())) {
                all.add(new Hazard(
                        position,
                        false,
                        Hazard.Cause.NULL_COUNT,
                        "stores the column '" + column.name() + "' with a false count of nulls in the footer"));
            }
        }
        return all;
    }
}
