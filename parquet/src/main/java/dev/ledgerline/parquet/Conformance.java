package dev.ledgerline.parquet;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.Rounding;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.run.codec.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Admits a file that another program wrote for a table, if every engine reads it as that program meant. Thread-safe. */
public final class Conformance {
    private final TableDefinition table;
    private final ColumnLookup columns;
    private final Hazards hazards;
    private final FooterStatistics statistics;
    private final StoredText text = new StoredText();
    private volatile @Nullable Verdict last;

    /** @param isComplete whether such a file has field ids and all partition columns */
    private record Verdict(StoredFooter footer, Optional<String> misfit, boolean isComplete) {}

    public Conformance(TableDefinition table) {
        this.table = table;
        columns = new ColumnLookup(table);
        hazards = new Hazards(table);
        statistics = FooterStatistics.of(table);
    }

    /**
     * Reads the file's footer and its text, and returns its statistics.
     *
     * @param lacksNaN whether the writer has counted no NaN in a leaf, which few footers tell
     * @throws LedgerlineException {@code bad_request} if the file does not fit the table, or is not as stated
     */
    public FileStatistics admit(
            Pages file, long size, Map<String, @Nullable String> partitionValues, Predicate<Leaf> lacksNaN) {
        StoredPartitions partitions = new StoredPartitions(table, vectorsOf(file, partitionValues)::get, 0, file);
        FooterStatistics.Gathering gathered = statistics.gather(lacksNaN);
        StoredFooter footer = StoredFooter.ofSize(
                file.store(),
                file.name(),
                size,
                partitions.andThen(gathered).andThen(chunk -> requireUtf8(file, chunk)));
        if (footer == null || footer.columns().isEmpty()) {
            throw refusal(file, "is missing, or is no Parquet file of " + size + " bytes");
        }
        Verdict verdict = judge(footer);
        if (verdict.misfit.isPresent()) {
            throw refusal(file, verdict.misfit.get());
        }
        List<Hazard> ofPartitions = partitions.addedTo(List.of());
        for (Hazard hazard : ofPartitions) {
            if (hazard.cause() == Hazard.Cause.OTHER_PARTITION) {
                throw refusal(file, hazard.problem());
            }
        }
        FileStatistics stated = gathered.finish(footer.records());
        requireValues(file, stated, partitionValues, footer.records());
        return footer.origin().hasReliableStatistics()
                ? stated.conforming(verdict.isComplete
                        && ofPartitions.isEmpty()
                        && footer.nullDictionaries().isEmpty())
                : new FileStatistics(footer.records());
    }

    /** For a file that Ledgerline has just written, whose values are right but whose schema may have more than the table's. */
    public boolean isMetBy(ParquetFile own) {
        Verdict verdict = judge(new StoredFooter(
                own.layout().schema(), own.rows(), own.layout().origin(), Set.of(), List.of(), Map.of()));
        return verdict.isComplete && verdict.misfit.isEmpty();
    }

    private Verdict judge(StoredFooter footer) {
        Verdict known = last;
        if (known != null && footer.isAlike(known.footer)) {
            return known;
        }
        FileColumn root = FileColumn.of(footer.schema());
        ColumnLookup.Gaps gaps = columns.gaps(root, hazards.of(footer));
        Optional<String> misfit = StoredTypes.unknownField(
                        footer.columns().orElseThrow().fields(), table.schema())
                .map(name -> "has a column '" + name + "', which the table lacks or stores under another name")
                .or(() -> columns.misreading(root))
                .or(() -> gaps.hazards().stream().map(Hazard::problem).findFirst());
        Verdict verdict = new Verdict(
                footer,
                misfit,
                root.hasIds() && gaps.absent().isEmpty() && gaps.narrowIds().isEmpty());
        last = verdict;
        return verdict;
    }

    private void requireUtf8(Pages file, StoredChunk chunk) {
        if (text.isMalformedIn(file, chunk)) {
            throw refusal(file, "holds text that is not UTF-8 in the column '" + chunk.column() + "'");
        }
    }

    private void requireValues(
            Pages file, FileStatistics stated, Map<String, @Nullable String> partitionValues, long rows) {
        for (Field column : table.schema()) {
            if (column.nullable() || !column.type().isScalar() || rows == 0) {
                continue;
            }
            if (partitionValues.get(column.name()) == null && !stated.rulesOutNulls(column)) {
                throw refusal(file, "may hold nulls in the column '" + column.name() + "', which allows none");
            }
        }
    }

    private List<Vector> vectorsOf(Pages file, Map<String, @Nullable String> partitionValues) {
        List<Vector> vectors = new ArrayList<>();
        for (Field column : table.partitionColumns()) {
            ValueCodec codec = ValueCodec.of(column.type());
            Vector vector = codec.kind().newVector();
            String text = partitionValues.get(column.name());
            if (text != null) {
                try {
                    codec.parse(text, Rounding.EXACT, vector, 0);
                } catch (IllegalArgumentException e) {
                    throw refusal(
                            file,
                            "has %s in the partition column '%s', which is a %s"
                                    .formatted(text, column.name(), column.type()));
                }
            }
            vectors.add(vector);
        }
        return vectors;
    }

    private static LedgerlineException refusal(Pages file, String problem) {
        return LedgerlineException.badRequest(
                "%s/%s %s. Nothing was written.".formatted(file.store().location(), file.name(), problem));
    }
}
