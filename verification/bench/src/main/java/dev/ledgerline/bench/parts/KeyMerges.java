package dev.ledgerline.bench.parts;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.bench.model.Column;
import dev.ledgerline.bench.model.Journeys;
import dev.ledgerline.bench.model.Permutation;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.client.MergeClient;
import dev.ledgerline.client.Plan;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;

/** Plans merges by sets of scattered ids, from sending the set until every task has its files. */
public final class KeyMerges {
    private static final int TASKS = 300;
    private static final int WORKERS = 32;

    private KeyMerges() {}

    public static void measure(Workspace workspace, ClusterSettings settings, List<Long> sizes, PrintWriter out) {
        try (Cluster cluster = new Cluster(workspace, settings);
                Session session = cluster.newSession(LoadSettings.appends(1))) {
            Column column = session.model().keyColumn();
            if (column == null) {
                throw LedgerlineException.badRequest(
                        "This table has no keys. Write it with --ids ascending or random.");
            }
            cluster.awaitIdle();
            for (int round = 0; round < sizes.size(); round++) {
                measure(session, column, draw(session.model().journeys(), sizes.get(round), round), out);
            }
            Lines.print(out, "%s", Measure.PEAK_RSS.ofBytes(cluster.peakResidentBytes()));
        }
    }

    private static long[] draw(Journeys journeys, long count, int seed) {
        Permutation order = new Permutation(journeys.shipments(), seed);
        return LongStream.range(0, Math.min(count, journeys.shipments()))
                .map(order::apply)
                .map(journeys::id)
                .toArray();
    }

    private static void measure(Session session, Column column, long[] ids, PrintWriter out) {
        List<Object> keys = Arrays.stream(ids)
                .<Object>mapToObj(
                        id -> column.shape().isQuoted() ? column.shape().text(id) : id)
                .toList();
        long began = session.nowMicros();
        String where = session.table().keySet(column.name(), keys::forEach).where();
        MergeInfo merge = session.table().openMerge(MergeRequest.of(where, TASKS));
        long opened = session.nowMicros();
        MergeClient client = session.table().merge(merge.id());
        List<long[]> tasks = Threads.map("worker", WORKERS, TASKS, task -> filesOf(client, task, session.model()));
        long ended = session.nowMicros();
        client.abandon();
        Lines.print(
                out,
                "%,9d keys: opened in %.2f s, all tasks read in %.2f s; %,d files, of which %,d false",
                ids.length,
                (opened - began) / 1e6,
                (ended - began) / 1e6,
                merge.files(),
                countFalseFiles(session.model(), ids, tasks, merge.files()));
    }

    private static long[] filesOf(MergeClient merge, int task, Shipments table) {
        LongStream.Builder numbers = LongStream.builder();
        try (Plan plan = merge.task(task, false)) {
            plan.forEach(file -> numbers.add(table.names().numberOf(file.path())));
        }
        return numbers.build().toArray();
    }

    /** Throws unless the tasks have every live file that holds an id, and only live files, once each. */
    private static long countFalseFiles(Shipments table, long[] ids, List<long[]> tasks, long announced) {
        BitSet planned = new BitSet();
        tasks.stream().flatMapToLong(Arrays::stream).forEach(file -> {
            require(isLive(table, file) && !planned.get((int) file), "has a file twice, or one that is not live");
            planned.set((int) file);
        });
        require(planned.cardinality() == announced, "has tasks that do not add up to its plan");
        BitSet holding = new BitSet();
        Arrays.stream(ids)
                .flatMap(table.journeys()::holding)
                .filter(file -> isLive(table, file))
                .forEach(file -> holding.set((int) file));
        require(holding.stream().allMatch(planned::get), "lacks a file that holds one of its keys");
        return announced - holding.cardinality();
    }

    private static boolean isLive(Shipments table, long file) {
        return file < table.spec().rows() && !table.isDeadRow(file);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalStateException("The merge " + otherwise + ".");
        }
    }
}
