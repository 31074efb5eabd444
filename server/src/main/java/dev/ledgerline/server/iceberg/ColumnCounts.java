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
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How many leaves a table had at each retained version from {@code first} to {@code last}, which is that version's
 * schema id. Leaves are only added, so this holds for later versions too until the table has more. Immutable.
 */
record ColumnCounts(long first, long last, NavigableMap<Long, Integer> changes) {
    private static final int ENTRY_BYTES = 128;

    /** A copy of a table has the same id. */
    private record Key(String location, String tableId) {}

    /** Covers all the snapshots that a client can get with {@code info}. Their history is read once after each alter. */
    static ColumnCounts upTo(Table table, TableInfo info, Cache cache) {
        long first = info.version() - TableMetadata.ALL_SNAPSHOTS + 1;
        Key key = new Key(info.location(), info.id());
        ColumnCounts known = cache.peek(key);
        if (known != null
                && known.first <= first
                && known.at(info.version()) == info.definition().leaves().size()) {
            return known;
        }
        ColumnCounts read;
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

    private static ColumnCounts read(Table table, TableInfo info, int versions) {
        List<CommitInfo> newestFirst = table.readableHistory(info.version() + 1, versions);
        boolean mayHaveAltered = newestFirst.stream()
                .limit(Math.max(0, newestFirst.size() - 1))
                .anyMatch(commit -> commit.added() == 0 && commit.removed() == 0);
        long first = info.version() - versions + 1;
        return mayHaveAltered
                ? new ColumnCounts(
                        first,
                        info.version(),
                        table.columnCounts(
                                newestFirst.get(newestFirst.size() - 1).version(), info.version()))
                : unaltered(info, first);
    }

    static ColumnCounts unaltered(TableInfo info, long first) {
        return new ColumnCounts(
                first,
                info.version(),
                new TreeMap<>(Map.of(first, info.definition().leaves().size())));
    }

    int at(long version) {
        return Objects.requireNonNullElse(changes.floorEntry(version), changes.firstEntry())
                .getValue();
    }

    /** Those of all the snapshots that end at {@code version}. */
    SortedSet<Integer> allUpTo(long version) {
        long oldest = version - TableMetadata.ALL_SNAPSHOTS + 1;
        SortedSet<Integer> counts =
                new TreeSet<>(changes.subMap(oldest, true, version, true).values());
        counts.add(at(oldest));
        return counts;
    }
}
