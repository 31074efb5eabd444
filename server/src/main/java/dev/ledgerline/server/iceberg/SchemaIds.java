package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.table.Table;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The id of a table's schema at each retained version from {@code first} to {@code last}. Ids only grow, so this holds for
 * later versions too until the table has another. Immutable.
 */
record SchemaIds(long first, long last, NavigableMap<Long, Integer> changes) {
    private static final int ENTRY_BYTES = 128;

    /** A copy of a table has the same id. */
    private record Key(String location, String tableId) {}

    /** Covers all the snapshots that a client can get with {@code info}. Their history is read once after each alter. */
    static SchemaIds upTo(Table table, TableInfo info, Cache cache) {
        long first = info.version() - TableMetadata.ALL_SNAPSHOTS + 1;
        Key key = new Key(info.location(), info.id());
        SchemaIds known = cache.peek(key);
        if (known != null
                && known.first <= first
                && known.at(info.version()) == info.definition().schemaId()) {
            return known;
        }
        SchemaIds read;
        try {
            read = read(table, info, TableMetadata.ALL_SNAPSHOTS);
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.VERSION_EXPIRED && e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            // A version far back that cannot be read must not stop queries of the newest.
            return read(table, info, TableMetadata.RECENT_SNAPSHOTS);
        }
        // A look far back must not displace what every query needs.
        if (known == null || known.last <= read.last) {
            cache.put(key, read, (long) ENTRY_BYTES * read.changes.size());
        }
        return read;
    }

    private static SchemaIds read(Table table, TableInfo info, int versions) {
        List<CommitInfo> newestFirst = table.readableHistory(info.version() + 1, versions);
        boolean mayHaveAltered = newestFirst.stream()
                .limit(Math.max(0, newestFirst.size() - 1))
                .anyMatch(commit -> commit.added() == 0 && commit.removed() == 0);
        long first = info.version() - versions + 1;
        return mayHaveAltered
                ? new SchemaIds(
                        first,
                        info.version(),
                        table.schemaIds(newestFirst.get(newestFirst.size() - 1).version(), info.version()))
                : unaltered(info, first);
    }

    static SchemaIds unaltered(TableInfo info, long first) {
        return new SchemaIds(
                first,
                info.version(),
                new TreeMap<>(Map.of(first, info.definition().schemaId())));
    }

    /** Empty for a version too far before {@code newest}. A client then reads it with the newest columns. */
    OptionalInt shownFor(long version, long newest) {
        Map.Entry<Long, Integer> change = changes.floorEntry(version);
        return change == null || version <= newest - TableMetadata.ALL_SNAPSHOTS
                ? OptionalInt.empty()
                : OptionalInt.of(change.getValue());
    }

    private int at(long version) {
        return Objects.requireNonNullElse(changes.floorEntry(version), changes.firstEntry())
                .getValue();
    }

    /** Those of all the snapshots that end at {@code version}, each with the last of these that has it. */
    SortedMap<Integer, Long> allUpTo(long version) {
        SortedMap<Integer, Long> ids = new TreeMap<>();
        changes.subMap(version - TableMetadata.ALL_SNAPSHOTS + 1, false, version, true)
                .keySet()
                .forEach(changed -> ids.put(at(changed - 1), changed - 1));
        ids.put(at(version), version);
        return ids;
    }
}
