package dev.ledgerline.spark.transaction;

import dev.ledgerline.spark.Source;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.scan.FileSelection;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of its target that a statement depends on.
 *
 * @param oldest the first version that it read
 * @param newest the last
 * @param where null is all files
 * @param keys a condition of key sets that narrows it. Two reads together have none, since it cannot stand under OR
 */
public record Read(
        long oldest,
        long newest,
        @Nullable String where,
        @Nullable String keys) {

    public Read(long oldest, long newest, @Nullable String where) {
        this(oldest, newest, where, null);
    }

    Read byKeys(@Nullable String condition) {
        return new Read(oldest, newest, where, condition);
    }

    public static Read of(FileSelection files) {
        return new Read(files.table().version(), files.table().version(), files.where(), files.keys());
    }

    /** The versions of one table among some sources. */
    static Optional<Read> among(TableRef table, Stream<Source> sources) {
        return sources.flatMap(
                        source -> source instanceof TableRef read && read.isSameTable(table) ? Stream.of(read) : null)
                .map(read -> new Read(read.version(), read.version(), null))
                .reduce(Read::and);
    }

    public Read and(Read other) {
        return new Read(
                Math.min(oldest, other.oldest),
                Math.max(newest, other.newest),
                anyOf(Arrays.asList(where, other.where)));
    }

    public static @Nullable String both(@Nullable String one, @Nullable String other) {
        return one == null ? other : other == null ? one : "(" + one + ") AND (" + other + ")";
    }

    /** A condition that covers each of these. */
    public static @Nullable String anyOf(List<@Nullable String> conditions) {
        return conditions.isEmpty() || conditions.stream().anyMatch(Objects::isNull)
                ? null
                : conditions.stream().distinct().collect(Collectors.joining(" OR "));
    }
}
