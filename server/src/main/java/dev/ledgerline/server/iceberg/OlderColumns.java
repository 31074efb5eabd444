package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.parquet.ColumnLookup;
import dev.ledgerline.server.iceberg.Client.Skill;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.parquet.format.Type;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the files from before a column was added or widened, for a client whose filters misjudge them. They may have
 * conformed when they were committed. Immutable.
 */
final class OlderColumns {
    static final String BLOOM_FILTER = "has a Bloom filter from before a column was widened, which Trino misreads."
            + " Rewrite its rows, or from Spark send the header " + Client.HEADER;

    private static final String OTHER_ROUTE =
            ", which PyIceberg misjudges. Use the catalog without warehouse=manifests,"
                    + " or from Polars send the header " + Client.HEADER;

    private final TableDefinition table;
    private final Client client;

    /** The leaves that a filter can name, by their ids, without the partition columns. */
    private final Map<Integer, Leaf> scalars = new TreeMap<>();

    OlderColumns(TableDefinition table, Client client) {
        this.table = table;
        this.client = client;
        Map<Integer, Leaf> byKey = table.leaves().stream()
                .filter(leaf -> leaf.type().isScalar()
                        && !table.partitionBy().contains(leaf.path().get(0)))
                .collect(Collectors.toMap(Leaf::ordinal, leaf -> leaf));
        table.nodes().stream()
                .flatMap(FieldNode::all)
                .filter(node -> byKey.containsKey(node.statisticsKey()))
                .forEach(node -> scalars.put(node.id(), Objects.requireNonNull(byKey.get(node.statisticsKey()))));
    }

    /** If not, a file that is stated to conform needs no look at its footer. */
    boolean mayBeAmong(List<Selection> files) {
        return (!client.reads(Skill.NARROW_BLOOM_FILTERS)
                        && table.history().widenedIds().stream().anyMatch(this::has64Bits))
                || (!client.reads(Skill.LACKED_COLUMNS) && !files.stream().allMatch(this::haveValuesInAllLeaves));
    }

    /** The rest of a sentence that starts with the file's name. */
    Optional<String> problemOf(ColumnLookup.Gaps gaps) {
        Optional<String> lacked = firstOf(client.reads(Skill.LACKED_COLUMNS) ? Set.of() : gaps.lackedIds());
        return lacked.map(name -> "lacks '" + name + "'" + OTHER_ROUTE)
                .or(() -> firstOf(client.reads(Skill.NARROW_NUMBERS) ? Set.of() : in32Bits(gaps))
                        .map(name -> "has '" + name + "' in 32 bits" + OTHER_ROUTE));
    }

    boolean mayHaveBloomFilter(ColumnLookup.Gaps gaps) {
        return !client.reads(Skill.NARROW_BLOOM_FILTERS) && !in32Bits(gaps).isEmpty();
    }

    /** The rows of the files that have one of 32 bits for a leaf of 64. */
    RoaringBitmap withBloomFilters(Selection files, HazardSearch search) {
        List<List<String>> paths = scalars.entrySet().stream()
                .filter(leaf -> has64Bits(leaf.getKey()))
                .map(leaf -> HazardSearch.storedPathOf(table, leaf.getValue()))
                .toList();
        return search.find(
                files,
                List.of(BLOOM_FILTER, paths),
                HazardSearch.anyChunk(
                        paths,
                        (file, chunk) -> chunk.metadata().isSetBloom_filter_offset()
                                && Set.of(Type.INT32, Type.FLOAT)
                                        .contains(chunk.metadata().getType())));
    }

    private Optional<String> firstOf(Set<Integer> ids) {
        return ids.stream()
                .sorted()
                .map(scalars::get)
                .filter(Objects::nonNull)
                .map(Leaf::name)
                .findFirst();
    }

    private Set<Integer> in32Bits(ColumnLookup.Gaps gaps) {
        return gaps.narrowIds().stream().filter(this::has64Bits).collect(Collectors.toSet());
    }

    private boolean has64Bits(int id) {
        Leaf leaf = scalars.get(id);
        return leaf != null && (leaf.type() == DataType.Primitive.LONG || leaf.type() == DataType.Primitive.DOUBLE);
    }

    /** By the committed counts. A writer may count the rows of a column that it left out as nulls. */
    private boolean haveValuesInAllLeaves(Selection files) {
        BlockReader blocks = new BlockReader();
        LongVector records = new LongVector();
        LongVector nulls = new LongVector();
        for (int row = (int) files.rows().nextValue(0); row >= 0; ) {
            Part part = files.run().part(files.run().partOf(row));
            int block = part.blockOf(row);
            int first = part.blockFirstRow(block);
            int rows = part.blockRows(block);
            int[] live = files.rows().selectRange(first, (long) first + rows).toArray();
            blocks.readRecordCounts(part, block, 0, rows, records);
            for (Leaf leaf : scalars.values()) {
                blocks.read(part, StreamId.nullCount(leaf.ordinal()), block, 0, rows, nulls);
                for (int each : live) {
                    int i = each - first;
                    if (!records.isPresent(i) || !nulls.isPresent(i) || nulls.get(i) >= records.get(i)) {
                        return false;
                    }
                }
            }
            row = (int) files.rows().nextValue(first + rows);
        }
        return true;
    }
}
