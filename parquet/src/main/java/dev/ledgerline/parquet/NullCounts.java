package dev.ledgerline.parquet;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.codec.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the columns of a file in which a reader would wrongly skip a chunk that is said to hold only nulls. */
public final class NullCounts {
    private NullCounts() {}

    /** The file's hazards with these. It reads the pages of chunks in doubt, since a sound enum has bounds too. */
    public static List<Hazard> addedTo(
            List<Hazard> others, TableDefinition table, StoredFooter footer, Pages pages, long size) {
        Map<String, String> faults = faultsByColumn(footer, pages, size);
        if (faults.isEmpty() && footer.nullDictionaries().isEmpty()) {
            return others;
        }
        List<Hazard> all = new ArrayList<>(others);
        for (int position = 0; position < table.schema().size(); position++) {
            Field column = table.schema().get(position);
            boolean isPartition = table.partitionBy().contains(column.name());
            String fault = faults.get(column.physicalName());
            // StoredPartitions compares those.
            if (fault != null && !isPartition) {
                String problem = "stores the column '%s' with %s".formatted(column.name(), fault);
                all.add(new Hazard(position, false, Hazard.Cause.NULL_COUNT, problem));
            }
            for (List<String> stored : footer.nullDictionaries()) {
                List<String> leaf = namesOf(stored, List.of(column));
                if (leaf.size() == stored.size()) {
                    String problem = "stores '%s' as a categorical with a row group of only nulls, which IS NULL skips"
                            .formatted(String.join(".", leaf));
                    all.add(new Hazard(position, isPartition, Hazard.Cause.NULL_DICTIONARY, problem, leaf));
                }
            }
        }
        return all;
    }

    /** The table's names for as much of a file's path as it has. */
    private static List<String> namesOf(List<String> stored, List<Field> columns) {
        List<String> names = new ArrayList<>();
        List<Field> fields = columns;
        for (String name : stored) {
            Optional<Field> field = fields.stream()
                    .filter(each -> each.physicalName().equals(name))
                    .findFirst();
            if (field.isEmpty()) {
                break;
            }
            names.add(field.get().name());
            fields = field.get().type() instanceof DataType.Struct struct ? struct.fields() : List.of();
        }
        return names;
    }

    private static Map<String, String> faultsByColumn(StoredFooter footer, Pages pages, long size) {
        if (footer.doubtedNulls().isEmpty() || footer.origin().hasReliableStatistics()) {
            return Map.of();
        }
        Map<String, String> faults = new HashMap<>();
        StoredFooter.of(pages.store(), pages.name(), size, Integer.MAX_VALUE, footer.doubtedNulls(), chunk -> {
            if (StoredChunk.countsOnlyNulls(chunk.metadata())
                    && chunk.levels() == 1
                    && !faults.containsKey(chunk.column())) {
                Optional<Boolean> isTrue = ConstantChunk.holdsOnly(pages, chunk, Kind.LONG.newVector(), 0);
                if (isTrue.isEmpty() && mayBeMiscounted(pages, chunk)) {
                    faults.put(chunk.column(), "a count of nulls in the footer that cannot be checked");
                } else if (!isTrue.orElse(true)) {
                    faults.put(chunk.column(), "a false count of nulls in the footer");
                }
            }
        });
        return faults;
    }

    /** Each null is counted once for every page of a dictionary column, so the count of a single page is true. */
    private static boolean mayBeMiscounted(Pages pages, StoredChunk chunk) {
        try {
            return pages.hasSeveralOfDictionary(chunk);
        } catch (LedgerlineException e) {
            throw e;
        } catch (IOException | RuntimeException damaged) {
            return true;
        }
    }
}
