package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.parquet.Hazard.Cause;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Compares the partition columns that one file holds with its committed values: by its footer, or else by their pages. */
public final class StoredPartitions implements Consumer<StoredChunk> {
    private final TableDefinition table;
    private final List<String> names;
    private final IntFunction<Vector> committed;
    private final int row;
    private final Pages pages;
    private final BitSet contradicted = new BitSet();
    private final BitSet unconfirmed = new BitSet();

    /** Confirmed only by bounds that some writers get wrong. A footer names its writer after its chunks. */
    private final BitSet upToTheWriter = new BitSet();

    /** @param committed the values of each partition column, with the file's at {@code row} */
    public StoredPartitions(TableDefinition table, IntFunction<Vector> committed, int row, Pages pages) {
        this.pages = pages;
        this.table = table;
        this.committed = committed;
        this.row = row;
        names = table.partitionColumns().stream().map(Field::physicalName).toList();
    }

    /** Those whose chunks it needs. */
    public Set<String> columns() {
        return Set.copyOf(names);
    }

    @Override
    public void accept(StoredChunk chunk) {
        int column = names.indexOf(chunk.column());
        if (column < 0) {
            return;
        }
        Vector values = committed.apply(column);
        boolean isConfirmed = chunk.confirms(values, row);
        if (isConfirmed && (!chunk.leaf().isDecimalInBytes() || chunk.holdsOnlyNulls())) {
            return;
        }
        Optional<Boolean> agrees = contradicted.get(column) || chunk.contradicts(values, row)
                ? Optional.of(false)
                : ConstantChunk.holdsOnly(pages, chunk, values, row);
        if (agrees.isEmpty()) {
            (isConfirmed ? upToTheWriter : unconfirmed).set(column);
        } else if (!agrees.get()) {
            contradicted.set(column);
        }
    }

    /**
     * The file's hazards, with those of its partition values.
     *
     * @param others a column with one of these may mean something else by its bounds, and is not compared
     */
    public List<Hazard> addedTo(List<Hazard> others) {
        List<Hazard> all = new ArrayList<>(others);
        for (int i = 0; i < names.size(); i++) {
            Field column = table.partitionColumns().get(i);
            int position = table.schema().indexOf(column);
            if (others.stream().anyMatch(other -> other.column() == position && other.hidesValues())) {
                continue;
            }
            boolean hasFalseBounds =
                    others.stream().anyMatch(other -> other.column() == position && other.cause() == Cause.BOUNDS);
            String holds = "holds the partition column '" + column.name() + "' ";
            if (contradicted.get(i)) {
                all.add(new Hazard(
                        position, true, Cause.OTHER_PARTITION, holds + "with another value than was committed"));
            } else if (unconfirmed.get(i) || (upToTheWriter.get(i) && hasFalseBounds)) {
                all.add(
                        new Hazard(
                                position,
                                true,
                                hasNaN() ? Cause.OTHER_PARTITION : Cause.UNKNOWN_PARTITION,
                                holds
                                        + "without statistics that confirm the committed value, in pages that cannot be checked"));
            }
        }
        return all;
    }

    /** Iceberg for Java cannot be told a NaN, and then takes all partition values from the file. */
    private boolean hasNaN() {
        return IntStream.range(0, names.size())
                .mapToObj(committed)
                .anyMatch(values -> values instanceof DoubleVector numbers
                        && numbers.isPresent(row)
                        && Double.isNaN(numbers.get(row)));
    }
}
