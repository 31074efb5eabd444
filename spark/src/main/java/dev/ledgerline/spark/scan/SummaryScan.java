package dev.ledgerline.spark.scan;

import dev.ledgerline.api.Summary;
import dev.ledgerline.api.SummaryRequest;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Summaries;
import dev.ledgerline.spark.PartitionText;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.scan.Aggregates.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.execution.datasources.v2.PartitionReaderFromIterator;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** Gives an aggregation's partial results: those that the log has, and one for each row of the few files that it cannot speak for. */
final class SummaryScan extends PlanScan {
    private final Aggregates aggregates;
    private final Pushed pushed;
    private @Nullable Summary summary;

    private record Counted(TableRef table, List<InternalRow> partials) implements TaskInput {
        @Override
        public Stream<FilePart> parts() {
            return Stream.empty();
        }
    }

    private SummaryScan(FileSelection files, Aggregates aggregates, Pushed pushed) {
        super(files, aggregates.columns(), pushed);
        this.aggregates = aggregates;
        this.pushed = pushed;
    }

    /** Empty if most of the plan would have to be read, which a plain scan does faster. */
    static Optional<SummaryScan> of(FileSelection files, Aggregates aggregates, Pushed pushed) {
        SummaryScan scan = new SummaryScan(files, aggregates, pushed);
        boolean byPartition =
                scan.columnsUsed().stream().anyMatch(aggregates.layout().partitionBy()::contains);
        SummaryRequest request = SummaryRequest.of(
                files.request(), byPartition, aggregates.stored(Kind.MIN), aggregates.stored(Kind.MAX));
        return Summaries.settle(files.table().client(), request, scan::beyond)
                .filter(summary -> Summaries.filesToRead(summary).stream()
                                .mapToLong(DataFile::size)
                                .sum()
                        <= summary.bytes() / 2)
                .map(summary -> {
                    scan.summary = summary;
                    return scan;
                });
    }

    /** Reads these files on the driver. */
    private String beyond(List<DataFile> extremes) {
        List<Extreme> sought = Stream.of(Kind.MIN, Kind.MAX)
                .flatMap(kind -> aggregates.stored(kind).stream()
                        .map(column -> new Extreme(aggregates.columns().all(), column, kind == Kind.MIN)))
                .toList();
        try (PartitionReader<InternalRow> rows = super.createReaderFactory()
                .createReader(new ListedFiles(
                        files().table(), extremes.stream().map(FilePart::whole).toList()))) {
            while (rows.next()) {
                InternalRow row = rows.get();
                sought.forEach(extreme -> extreme.add(row));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Conditions conditions = new Conditions(aggregates.layout());
        return sought.stream()
                .map(extreme -> Objects.requireNonNullElse(conditions.toSql(new Filter[] {extreme.beyond()}), "TRUE"))
                .collect(Collectors.joining(" OR "));
    }

    private List<DataFile> filesToRead() {
        return Summaries.filesToRead(Objects.requireNonNull(summary));
    }

    @Override
    public StructType readSchema() {
        return aggregates.partialSchema();
    }

    @Override
    public String description() {
        return super.description() + ", from the log but for " + filesToRead().size();
    }

    @Override
    public Statistics estimateStatistics() {
        long bytes = filesToRead().stream().mapToLong(DataFile::size).sum()
                + (long) readSchema().defaultSize()
                        * Objects.requireNonNull(summary).counted().size();
        return new Size(OptionalLong.of(bytes), OptionalLong.empty());
    }

    @Override
    List<TaskInput> divide() {
        StructType columns = aggregates.columns().all();
        BiFunction<InternalRow, Long, InternalRow> partials = aggregates.partials();
        List<TaskInput> tasks = new ArrayList<>(ListedFiles.divide(files().table(), filesToRead()));
        List<Summary.Count> counts = Objects.requireNonNull(summary).counted().stream()
                .filter(count -> pushed.partitions().holdsIn(count.partitionValues()))
                .toList();
        if (counts.isEmpty() && !aggregates.hasGroups()) {
            // Spark adds the partial counts up, and a sum of nothing is null.
            counts = List.of(new Summary.Count(Map.of(), 0));
        }
        tasks.add(new Counted(
                files().table(),
                counts.stream()
                        .map(count -> partials.apply(rowOf(count, columns), count.rows()))
                        .toList()));
        return tasks;
    }

    /** The columns that files hold are null. */
    private static InternalRow rowOf(Summary.Count count, StructType columns) {
        return new GenericInternalRow(Stream.of(columns.fields())
                .map(column -> PartitionText.parse(count.partitionValues().get(column.name()), column.dataType()))
                .toArray());
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
        return new Readers(aggregates, filesToRead().isEmpty() ? null : super.createReaderFactory());
    }

    private record Readers(Aggregates aggregates, @Nullable PartitionReaderFactory files)
            implements PartitionReaderFactory {
        @Override
        public PartitionReader<InternalRow> createReader(InputPartition input) {
            if (input instanceof Counted counted) {
                return new PartitionReaderFromIterator<>(
                        Trees.seq(counted.partials()).iterator());
            }
            BiFunction<InternalRow, Long, InternalRow> partials = aggregates.partials();
            return new MappedReader<>(
                    Objects.requireNonNull(files).createReader(input), row -> partials.apply(row, 1L));
        }
    }
}
