package dev.ledgerline.delta.exporter;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.CharPadding;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.Rounding;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.Contradictions;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.parquet.DecimalValues;
import dev.ledgerline.delta.parquet.ParquetInput;
import dev.ledgerline.parquet.Hazard;
import dev.ledgerline.parquet.Hazards;
import dev.ledgerline.parquet.HiveFolders;
import dev.ledgerline.parquet.Int96Pages;
import dev.ledgerline.parquet.NullCounts;
import dev.ledgerline.parquet.Pages;
import dev.ledgerline.parquet.StoredChunk;
import dev.ledgerline.parquet.StoredFooter;
import dev.ledgerline.parquet.StoredPartitions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Looks for files that some readers of Delta Lake would silently misread. Thread-safe. */
final class ReaderCheck {
    /** Polars passes over a folder with two equals signs. */
    private static final Pattern UNPARSED_FOLDER = Pattern.compile("[^/]*=[^/]*=[^/]*/");

    private final TableDefinition table;
    private final List<Leaf> requiredLeaves;
    private final Set<String> columnsWithNulls = ConcurrentHashMap.newKeySet();
    private final Store ownFolder;
    /** By a file's path. */
    private final Function<String, Store> importedFolder;

    private final String target;
    private final Hazards hazards;
    private final Int96Pages int96;
    private final Map<String, Leaf> answered;
    private final Map<List<String>, Leaf> floating;
    private final Set<String> comparedColumns;
    private final List<Field> partitionColumns;
    private final List<ValueCodec> codecs;
    private final Caveats caveats;
    private volatile boolean hasVectors;

    ReaderCheck(
            TableDefinition table,
            Store ownFolder,
            Function<String, Store> importedFolder,
            String target,
            MemoryBudget memory) {
        CharPadding.requireRemoved(table);
        int96 = new Int96Pages(memory, Use.MAINTENANCE);
        answered = FooterBounds.answeredLeaves(table);
        this.table = table;
        requiredLeaves = table.leaves().stream()
                .filter(leaf -> Fields.along(table.schema(), leaf).stream().anyMatch(field -> !field.nullable()))
                .toList();
        this.ownFolder = ownFolder;
        this.importedFolder = importedFolder;
        this.target = target;
        caveats = new Caveats(table, ownFolder.location(), target);
        hazards = new Hazards(table);
        partitionColumns = table.partitionColumns();
        comparedColumns = new HashSet<>(answered.keySet());
        floating = HiddenNans.floatingLeaves(table);
        floating.keySet().forEach(path -> comparedColumns.add(path.get(0)));
        partitionColumns.forEach(column -> comparedColumns.add(column.physicalName()));
        codecs = partitionColumns.stream()
                .map(column -> ValueCodec.of(column.type()))
                .toList();
    }

    Caveats caveats() {
        return caveats;
    }

    /** The columns with a required field that some file is not known to fill. */
    Set<String> columnsWithNulls() {
        return columnsWithNulls;
    }

    /**
     * Refuses a file whose values a reader may get wrong, and notes what the log can make up for.
     *
     * @param loose told of each row whose bounds are not known to be values of its file
     */
    void inspect(RowBatch files, IntConsumer loose) {
        Contradictions.removeFrom(files);
        for (int row = 0; row < files.rows(); row++) {
            FooterBounds bounds = new FooterBounds(answered, files, row);
            Pages pages = new Pages(
                    int96.memory(),
                    int96.use(),
                    folderOf(files, row),
                    files.paths().text(row));
            StoredPartitions stored = new StoredPartitions(table, i -> partitionValues(files, i), row, pages);
            HiddenNans nans = new HiddenNans(floating, files, row);
            StoredFooter footer =
                    footerOf(files, row, comparedColumns, bounds.andThen(stored).andThen(nans));
            List<Hazard> found =
                    footer == null ? List.of() : stored.addedTo(hazards.standing(hazards.of(footer), files, row));
            requireNoHazard(
                    footer == null
                            ? found
                            : NullCounts.addedTo(
                                    found, table, footer, pages, files.sizes().get(row)),
                    files,
                    row);
            if (footer != null) {
                requireNoHiddenNan(nans, files, row);
            }
            boolean hasVector = RowBatch.hasVector((int) files.flags().get(row));
            if (hasVector) {
                hasVectors = true;
            }
            if (hasVector || !bounds.areTight()) {
                loose.accept(row);
            }
            caveats.inspect(folderOf(files, row), files.paths().text(row), footer, hasVector);
            // Under column mapping no reader may take values from paths.
            if (!partitionColumns.isEmpty()
                    && !caveats.has(Caveat.MAPS_COLUMNS)
                    && misleads(footer, found, files, row)) {
                caveats.addForFile(
                        Caveat.MAPS_COLUMNS,
                        locationOf(files, row),
                        "has a path that does not give its partition values, so Polars would misread it");
            }
            for (int i = 0; i < partitionColumns.size(); i++) {
                if (!partitionValues(files, i).isPresent(row)) {
                    caveats.addForNullPartition(locationOf(files, row));
                } else if (SkippedDays.include(partitionColumns.get(i).type(), partitionValues(files, i), row)) {
                    caveats.addForSkippedDay(locationOf(files, row));
                }
            }
            for (Leaf leaf : requiredLeaves) {
                if (mayHoldNulls(leaf, files, row)) {
                    columnsWithNulls.add(leaf.path().get(0));
                }
            }
        }
    }

    private @Nullable StoredFooter footerOf(
            RowBatch files, int row, Set<String> columns, Consumer<StoredChunk> chunks) {
        return StoredFooter.of(
                folderOf(files, row),
                files.paths().text(row),
                files.sizes().get(row),
                Integer.MAX_VALUE,
                columns,
                chunks);
    }

    private void requireNoHazard(List<Hazard> found, RowBatch files, int row) {
        for (Hazard hazard : found) {
            boolean harms = hazard.harms(Hazard.Engine.DELTA_ON_SPARK) || hazard.harms(Hazard.Engine.DELTA_RS);
            if (!harms || valuesRuleOut(hazard, files, row)) {
                continue;
            } else if (hazard.cause() != Hazard.Cause.FAR_INT96) {
                throw LedgerlineException.badRequest("%s %s, so Delta Lake's readers may give wrong rows for it. %s"
                        .formatted(locationOf(files, row), hazard.problem(), Hazards.REMEDY));
            }
            caveats.addForFarTime(locationOf(files, row), hazard.problem());
        }
    }

    private void requireNoHiddenNan(HiddenNans nans, RowBatch files, int row) {
        nans.find(() -> new ParquetInput(folderOf(files, row), files.paths().text(row)))
                .ifPresent(leaf -> {
                    throw LedgerlineException.badRequest(
                            "%s has a NaN in '%s' that its footer's bounds leave out, so Delta Lake's readers may miss that row. %s"
                                    .formatted(locationOf(files, row), leaf.name(), Hazards.REMEDY));
                });
    }

    private boolean valuesRuleOut(Hazard hazard, RowBatch files, int row) {
        String column = table.schema().get(hazard.column()).physicalName();
        return switch (hazard.cause()) {
            case FAR_INT96 ->
                int96.fitNanoseconds(
                        folderOf(files, row),
                        files.paths().text(row),
                        files.sizes().get(row),
                        column);
            case BOUNDS -> hasTrueBounds(column, files, row);
            default -> false;
        };
    }

    private boolean hasTrueBounds(String column, RowBatch files, int row) {
        List<StoredChunk> chunks = new ArrayList<>();
        return footerOf(files, row, Set.of(column), chunks::add) != null
                && !chunks.isEmpty()
                && DecimalValues.lieWithinBounds(
                        new ParquetInput(folderOf(files, row), files.paths().text(row)), column, chunks);
    }

    private boolean mayHoldNulls(Leaf leaf, RowBatch files, int row) {
        int partition = table.partitionBy().indexOf(leaf.path().get(0));
        if (partition >= 0) {
            return !partitionValues(files, partition).isPresent(row);
        }
        LongVector nulls = files.longs(StreamId.nullCount(leaf.ordinal()));
        return !nulls.isPresent(row) || nulls.get(row) > 0;
    }

    private boolean misleads(@Nullable StoredFooter footer, List<Hazard> found, RowBatch files, int row) {
        String path = files.paths().text(row);
        boolean repeatsSign = path.indexOf('=') != path.lastIndexOf('=');
        Map<String, @Nullable String> stated =
                HiveFolders.valuesIn(repeatsSign ? UNPARSED_FOLDER.matcher(path).replaceAll("") : path);
        for (int i = 0; i < partitionColumns.size(); i++) {
            Field column = partitionColumns.get(i);
            Vector values = partitionValues(files, i);
            boolean wrong = stated.containsKey(column.name())
                    ? !isSame(codecs.get(i), stated.get(column.name()), values, row)
                    : mayHoldAnother(column, found)
                            || (values.isPresent(row) && isReadWithout(column, footer, files, row));
            if (wrong) {
                return true;
            }
        }
        return false;
    }

    private boolean mayHoldAnother(Field column, List<Hazard> found) {
        return found.stream()
                .anyMatch(hazard -> (hazard.cause() == Hazard.Cause.OTHER_PARTITION
                                || hazard.cause() == Hazard.Cause.UNKNOWN_PARTITION)
                        && table.schema().get(hazard.column()).equals(column));
    }

    private Vector partitionValues(RowBatch files, int column) {
        return files.vector(StreamId.partition(column, codecs.get(column).kind()));
    }

    private static boolean isSame(ValueCodec codec, @Nullable String text, Vector values, int row) {
        if (text == null || !values.isPresent(row)) {
            return text == null && !values.isPresent(row);
        }
        Vector stated = codec.kind().newVector();
        try {
            codec.parse(text, Rounding.EXACT, stated, 0);
        } catch (IllegalArgumentException noValue) {
            return false;
        }
        return stated.isPresent(0) && stated.compare(0, values, row) == 0;
    }

    /** Without a folder, Polars takes the file's own column. It fails on a file outside the log's folder. */
    private boolean isReadWithout(Field column, @Nullable StoredFooter footer, RowBatch files, int row) {
        return footer != null
                && locationOf(files, row).startsWith(target + "/")
                && footer.columns()
                        .flatMap(schema -> schema.column(column.name()))
                        .filter(stored -> stored.name().equals(column.name()))
                        .isEmpty();
    }

    private String locationOf(RowBatch files, int row) {
        return folderOf(files, row).location() + "/" + files.paths().text(row);
    }

    private Store folderOf(RowBatch files, int row) {
        return (files.flags().get(row) & RowBatch.EXTERNAL) == 0
                ? ownFolder
                : importedFolder.apply(files.paths().text(row));
    }

    boolean hasVectors() {
        return hasVectors;
    }
}
