package dev.ledgerline.core.table;

import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Head;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Shares the busy tables that this process sequences with the other members: it keeps awake those who would take one over,
 * and hands one over that belongs elsewhere. Only speed depends on it. Thread-safe for different tables.
 */
final class Spreading {
    private static final Duration CALLS_APART = Duration.ofSeconds(15);

    private record Call(long version, int merges, List<Member> called, long nanos) {}

    private final Platform platform;
    private final OpenTables tables;
    private final TableShares shares;
    private final Map<OpenTable, Call> lastCalls = Collections.synchronizedMap(new WeakHashMap<>());

    Spreading(Platform platform, OpenTables tables, TableShares shares) {
        this.platform = platform;
        this.tables = tables;
        this.shares = shares;
    }

    /** A member that gets no request for a table would not learn that it is busy, or has tasks for its workers. */
    void wakeFollowers(OpenTable table) {
        TableState state = table.log().head().peek();
        int merges = (int)
                state.merges().stream().filter(Entry.MergeOpened::forWorkers).count();
        if ((!isBusy(table) && merges == 0) || !table.log().head().leads(state)) {
            return;
        }
        List<Member> others = shares.others(table.name());
        boolean concernsAll = merges > 0 || tables.areFewAwake() || table.isLarge();
        List<Member> called = concernsAll
                ? others
                : others.stream().filter(Member::isReady).limit(1).toList();
        Call call = new Call(state.version(), merges, called, platform.nanoTime());
        if (isDue(call, lastCalls.get(table))) {
            lastCalls.put(table, call);
            called.forEach(member -> shares.wake(member.address(), table.name()));
        }
    }

    private static boolean isDue(Call call, @Nullable Call last) {
        if (last == null || call.merges > last.merges || !last.called.containsAll(call.called)) {
            return true;
        }
        return call.nanos - last.nanos >= CALLS_APART.toNanos() && (call.version > last.version || call.merges > 0);
    }

    /** A few tables are no burden, and stay where they are. */
    void handOverIfMisplaced(OpenTable table) {
        Head head = table.log().head();
        if (!tables.areFewAwake()
                && head.leads(head.peek())
                && isBusy(table)
                && shares.belongsToReadyPeer(table.name())) {
            table.maintenance().handOverIfQuiet();
        }
    }

    private boolean isBusy(OpenTable table) {
        return table.activity().commits() >= (tables.areFewAwake() ? 1 : 2);
    }
}
