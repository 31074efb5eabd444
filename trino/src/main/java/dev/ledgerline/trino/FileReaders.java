package dev.ledgerline.trino;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.parquet.ChangedColumns;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.Column;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.predicate.PredicateUtils;
import io.trino.parquet.predicate.TupleDomainParquetPredicate;
import io.trino.parquet.reader.ParquetReader;
import io.trino.parquet.reader.RowGroupInfo;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.TypeUtils;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.joda.time.DateTimeZone;
import org.roaringbitmap.RoaringBitmap;

/** Sets Trino's Parquet reader up for each file of a scan. It finds columns by their physical names, in any letter case. */
final class FileReaders {
    private static final int MOST_RANGES = 1000;

    private final TableDefinition table;
    private final ChangedColumns changed;
    private final List<TableColumn> columns;
    private final Map<TableColumn, Domain> filter;
    /** In full, unlike the {@code filter}. */
    private final Map<TableColumn, Domain> tested;

    private final TrinoTypes types;

    FileReaders(TableDefinition table, List<TableColumn> columns, TupleDomain<TableColumn> filter, TrinoTypes types) {
        this.table = table;
        this.changed = ChangedColumns.of(table);
        this.columns = columns;
        this.filter = filter.simplify(MOST_RANGES).getDomains().orElse(Map.of());
        this.tested = filter.filter((column, domain) -> column.isTestedByScan())
                .getDomains()
                .orElse(Map.of());
        this.types = types;
    }

    /** The file is closed with the result, or if this fails. */
    FileRows open(OpenFile file, AggregatedMemoryContext memory) {
        try {
            return Failures.reading(file.location(), () -> rowsOf(file, memory));
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    private FileRows rowsOf(OpenFile file, AggregatedMemoryContext memory) throws IOException {
        FileColumns stored = new FileColumns(file, changed, types);
        List<Column> read = new ArrayList<>();
        List<Function<SourcePage, Block>> outputs = new ArrayList<>();
        Map<ColumnDescriptor, Domain> bounded = new HashMap<>();
        List<TableColumn> needed = Stream.concat(
                        columns.stream(), tested.keySet().stream().filter(column -> !columns.contains(column)))
                .toList();
        for (TableColumn column : needed) {
            Field field = table.column(column.name()).orElseThrow();
            Decoding decoding = column.partitions() ? null : stored.decodingOf(field);
            if (decoding == null) {
                Block value = TypeUtils.writeNativeValue(
                        column.type(),
                        column.partitions() ? column.valueIn(file.piece().file().partitionValues(), table) : null);
                outputs.add(page -> RunLengthEncodedBlock.create(value, page.getPositionCount()));
                continue;
            }
            int channel = read.size();
            read.add(new Column(column.name(), decoding.field()));
            outputs.add(page -> decoding.convert(page.getBlock(channel)));
            Domain domain = filter.get(column);
            if (domain != null
                    && decoding.isDirect()
                    && decoding.field() instanceof PrimitiveField leaf
                    && stored.hasUsableBounds(field)) {
                bounded.put(leaf.getDescriptor(), domain);
            }
        }
        RoaringBitmap deleted = DeletedRows.of(file.piece().file().deletionVector());
        ParquetReader reader = new ParquetReader(
                Optional.ofNullable(file.metadata().getFileMetaData().getCreatedBy()),
                read,
                !deleted.isEmpty(),
                rowGroups(file, read, bounded),
                file,
                DateTimeZone.UTC,
                memory,
                OpenFile.OPTIONS,
                IllegalStateException::new,
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
        List<FileRows.Test> tests = tested.entrySet().stream()
                .map(test -> new FileRows.Test(outputs.get(needed.indexOf(test.getKey())), test.getValue()))
                .toList();
        return new FileRows(file, reader, outputs.subList(0, columns.size()), tests, deleted);
    }

    private static List<RowGroupInfo> rowGroups(OpenFile file, List<Column> read, Map<ColumnDescriptor, Domain> bounded)
            throws IOException {
        Map<List<String>, ColumnDescriptor> leaves = new HashMap<>();
        for (PrimitiveField leaf : ParquetReader.getPrimitiveFields(
                read.stream().map(Column::field).toList())) {
            leaves.put(List.of(leaf.getDescriptor().getPath()), leaf.getDescriptor());
        }
        TupleDomain<ColumnDescriptor> domains = TupleDomain.withColumnDomains(bounded);
        return PredicateUtils.getFilteredRowGroups(
                file.piece().start(),
                file.piece().length(),
                file,
                file.metadata(),
                List.of(domains),
                List.of(new TupleDomainParquetPredicate(domains, List.copyOf(bounded.keySet()), DateTimeZone.UTC)),
                leaves,
                DateTimeZone.UTC,
                MOST_RANGES,
                OpenFile.OPTIONS);
    }
}
