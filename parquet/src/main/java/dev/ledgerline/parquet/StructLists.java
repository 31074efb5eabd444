package dev.ledgerline.parquet;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;

/** Searches a file's pages for the lists and maps of structs that are null, or for those that are empty. No footer tells. */
public enum StructLists {
    NULL(-1),
    EMPTY(0);

    /** From the definition level of a list that is present. */
    private final int levelOffset;

    StructLists(int levelOffset) {
        this.levelOffset = levelOffset;
    }

    /** Whether a type has a list or a map of structs. PyIceberg leaves alone what lies in any other list or map. */
    public static boolean areIn(DataType type) {
        if (type instanceof DataType.Array array) {
            return array.elementType() instanceof DataType.Struct;
        } else if (type instanceof DataType.Map map) {
            return map.valueType() instanceof DataType.Struct;
        }
        return type instanceof DataType.Struct struct
                && struct.fields().stream().anyMatch(field -> areIn(field.type()));
    }

    /** Whether the column of this exact name has one, or pages that cannot be read. Empty if the file is absent or no Parquet. */
    public Optional<Boolean> mayBeIn(Pages pages, long size, String column) {
        StoredFooter footer = StoredFooter.of(pages.store(), pages.name(), size, StoredFooter.SMALL_SCHEMA_BYTES);
        if (footer == null) {
            return Optional.empty();
        }
        Map<List<String>, BitSet> levelsByLeaf = new HashMap<>();
        FileColumn.of(footer.schema())
                .children()
                .forEach(each -> collect(each, List.of(), 0, false, new BitSet(), levelsByLeaf));
        boolean[] found = {false};
        StoredFooter again = StoredFooter.of(
                pages.store(), pages.name(), size, StoredFooter.SMALL_SCHEMA_BYTES, Set.of(column), chunk -> {
                    BitSet levels = levelsByLeaf.get(chunk.metadata().getPath_in_schema());
                    found[0] = found[0] || (levels != null && mayHave(pages, chunk, levels));
                });
        return again == null ? Optional.empty() : Optional.of(found[0]);
    }

    /** Every leaf below a list shows its state, so the first one is searched for it. */
    private void collect(
            FileColumn node,
            List<String> above,
            int levelAbove,
            boolean inOtherList,
            BitSet sought,
            Map<List<String>, BitSet> levelsByLeaf) {
        List<String> path = new ArrayList<>(above);
        path.add(node.name());
        FieldRepetitionType repetition = node.element().getRepetition_type();
        boolean isOptional = repetition == FieldRepetitionType.OPTIONAL;
        int level = levelAbove + (isOptional || repetition == FieldRepetitionType.REPEATED ? 1 : 0);
        List<FileColumn> members = membersOf(node);
        boolean isLeftAlone = inOtherList || (!members.isEmpty() && !isStruct(members.get(members.size() - 1)));
        if (isOptional && !members.isEmpty() && !isLeftAlone) {
            sought.set(level + levelOffset);
        }
        if (node.children().isEmpty() && !sought.isEmpty()) {
            levelsByLeaf.put(path, sought);
        }
        for (int i = 0; i < node.children().size(); i++) {
            collect(node.children().get(i), path, level, isLeftAlone, i == 0 ? sought : new BitSet(), levelsByLeaf);
        }
    }

    private static boolean isStruct(FileColumn node) {
        return !node.children().isEmpty() && membersOf(node).isEmpty();
    }

    private static List<FileColumn> membersOf(FileColumn node) {
        SchemaElement element = node.element();
        ConvertedType converted = element.getConverted_type();
        if (converted == ConvertedType.LIST
                || (element.isSetLogicalType() && element.getLogicalType().isSetLIST())) {
            return node.listMembers();
        }
        boolean isMap = converted == ConvertedType.MAP
                || converted == ConvertedType.MAP_KEY_VALUE
                || (element.isSetLogicalType() && element.getLogicalType().isSetMAP());
        return isMap ? node.mapMembers() : List.of();
    }

    private static boolean mayHave(Pages pages, StoredChunk chunk, BitSet levels) {
        int width = Integer.SIZE - Integer.numberOfLeadingZeros(chunk.definedLevel());
        try {
            return !pages.allMatch(chunk, Set.of(), page -> {
                LongSupplier definitions = new PageNumbers.Runs(page.definitions(), width);
                return page.isDictionary()
                        || LongStream.generate(definitions)
                                .limit(page.count())
                                .noneMatch(level -> levels.get((int) level));
            });
        } catch (LedgerlineException e) {
            throw e;
        } catch (IOException | RuntimeException damaged) {
            return true;
        }
    }
}
