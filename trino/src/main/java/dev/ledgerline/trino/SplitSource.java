package dev.ledgerline.trino;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Summary;
import dev.ledgerline.api.SummaryRequest;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.DynamicFilterSnapshot;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cuts a scan into ranges of paths, by the sums of its plan. Trino's coordinator never sees the files. */
final class SplitSource implements ConnectorSplitSource {
    private static final long JOIN_WAIT_MILLIS = 1000;

    /** A scan that begins before these keys are known fails on any -0.0. */
    private static final long REAL_JOIN_WAIT_MILLIS = 60_000;

    private static final int SPLITS_PER_WORKER = 32;
    private static final int MOST_FILES_PER_SPLIT = 1000;

    /** Each share lists all of its range. */
    private static final int MOST_SHARES = 16;

    private final ScannedTables tables;
    private final TableScan scan;
    private final List<MissedZero> missed;
    private final boolean joinsByReal;
    private final int workers;
    private final Executor background;
    private volatile @Nullable Iterator<RangeSplit> splits;

    SplitSource(
            ScannedTables tables,
            TableScan scan,
            List<MissedZero> missed,
            boolean joinsByReal,
            int workers,
            Executor background) {
        this.tables = tables;
        this.scan = scan;
        this.missed = missed;
        this.joinsByReal = joinsByReal;
        this.workers = Math.max(1, workers);
        this.background = background;
    }

    @Override
    public long getRequestedDynamicFilterWaitTimeoutMillis() {
        return joinsByReal ? REAL_JOIN_WAIT_MILLIS : JOIN_WAIT_MILLIS;
    }

    @Override
    public CompletableFuture<List<ConnectorSplit>> getNextBatch(int most, DynamicFilterSnapshot joins) {
        return CompletableFuture.supplyAsync(() -> Failures.translating(() -> next(most, joins)), background);
    }

    private List<ConnectorSplit> next(int most, DynamicFilterSnapshot joins) {
        Iterator<RangeSplit> rest =
                Objects.requireNonNullElseGet(splits, () -> cut(joins).iterator());
        List<ConnectorSplit> batch = new ArrayList<>();
        while (batch.size() < most && rest.hasNext()) {
            batch.add(rest.next());
        }
        splits = rest;
        return batch;
    }

    private Stream<RangeSplit> cut(DynamicFilterSnapshot joins) {
        if (scan.counts().isPresent()) {
            return Stream.of(RangeSplit.WHOLE);
        }
        PlanRequest request = scan.narrowedTo(joins.currentPredicate()).request();
        Summary plan = tables.ask(scan, table -> table.summary(SummaryRequest.of(request)));
        if (plan.files() == 0) {
            return Stream.empty();
        }
        long wanted = Math.max((long) workers * SPLITS_PER_WORKER, plan.bytes() / RangeSplit.PIECE_BYTES);
        int shares = Math.clamp(Math.ceilDiv(plan.largestBytes(), RangeSplit.PIECE_BYTES), 1, MOST_SHARES);
        int filesPerRange = Math.clamp(Math.ceilDiv(plan.files() * shares, wanted), 1, MOST_FILES_PER_SPLIT * shares);
        return tables.ask(scan, table -> table.splits(request, filesPerRange)).splits().stream()
                .flatMap(paths -> IntStream.range(0, shares)
                        .mapToObj(share -> new RangeSplit(request.where(), paths, share, shares, missed)));
    }

    @Override
    public boolean isFinished() {
        Iterator<RangeSplit> rest = splits;
        return rest != null && !rest.hasNext();
    }

    @Override
    public void close() {}
}
