package dev.ledgerline.spark.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.scan.FileSelection;
import dev.ledgerline.spark.scan.PartitionFilter;
import dev.ledgerline.spark.transaction.KeptRows;
import dev.ledgerline.spark.transaction.Read;
import dev.ledgerline.spark.transaction.provenance.TableMemory;
import org.jspecify.annotations.Nullable;

/**
 * What a write does besides adding its files, and what can stop it.
 *
 * @param operation its name in the table's history
 * @param replaced the files that it removes, as far as they are in {@code partitions}
 * @param inserts whether it may add rows that the table did not have
 * @param read the files whose rows it depends on, if any. Only then can it conflict
 * @param isSerializable whether appends since that read conflict too
 * @param remedy what a conflict's message adds
 */
public record Effect(
        String operation,
        @Nullable FileSelection replaced,
        PartitionFilter partitions,
        boolean inserts,
        @Nullable Read read,
        boolean isSerializable,
        String remedy,
        @Nullable KeptRows kept,
        Marks marks) {

    /** Whether it deletes rows by deletion vectors, and how it then conflicts with others that do. */
    public enum Marks {
        NONE,
        BY_FILE,
        BY_ROW
    }

    /** The condition travels in a URL. Leaving it out only makes conflicts more likely. */
    private static final int LONGEST_STATED_CONDITION_BYTES = 1500;

    private static final String APPEND = "append";
    public static final String MERGE = "merge";
    public static final String OVERWRITE = "overwrite";

    public static Effect append() {
        return new Effect(APPEND, null, PartitionFilter.ALL, true, null, false, "", null, Marks.NONE);
    }

    /** The first rows of a new table. They conflict with a replacement that has come in between. */
    static Effect filling() {
        return append().from(new Read(0, 0, null), false);
    }

    public static Effect replacing(String operation, FileSelection files, PartitionFilter partitions, boolean inserts) {
        return new Effect(operation, files, partitions, inserts, Read.of(files), false, "", null, Marks.NONE);
    }

    /** An append that has read its table is a merge to other writers. */
    public Effect alsoReading(Read more) {
        String name = operation.equals(APPEND) ? MERGE : operation;
        Read all = read == null ? more : read.and(more);
        return new Effect(name, replaced, partitions, inserts, all, isSerializable, remedy, kept, marks);
    }

    public Effect from(Read other, boolean serializable) {
        return new Effect(operation, replaced, partitions, inserts, other, serializable, remedy, kept, marks);
    }

    public Effect checked(boolean serializable, String onConflict) {
        return new Effect(operation, replaced, partitions, inserts, read, serializable, onConflict, kept, marks);
    }

    public Effect marking(Marks how) {
        return new Effect(operation, null, partitions, inserts, read, isSerializable, remedy, kept, how);
    }

    public Effect of(KeptRows rows) {
        return new Effect(operation, replaced, partitions, inserts, read, isSerializable, remedy, rows, marks);
    }

    /** Whether {@link #after} must know all commits of its own application. */
    boolean passesOwn() {
        return kept != null;
    }

    Effect after(TableMemory memory, TableRef table) {
        return kept == null || read == null ? this : kept.afterOwnCommits(this, read, memory, table);
    }

    CommitOptions stateIn(CommitOptions options) {
        CommitOptions named = options.withOperation(operation);
        if (read == null) {
            return named;
        }
        return named.withReadVersion(read.oldest())
                .withWhere(Read.both(ifShort(read.where()), ifShort(read.keys())))
                .withSerializable(isSerializable)
                .withByRow(marks == Marks.BY_ROW);
    }

    private static @Nullable String ifShort(@Nullable String condition) {
        return condition != null && canState(condition) ? condition : null;
    }

    static boolean canState(String condition) {
        return condition.getBytes(UTF_8).length <= LONGEST_STATED_CONDITION_BYTES;
    }
}
