package dev.ledgerline.core.plan;

import dev.ledgerline.core.disk.SlowReads;
import dev.ledgerline.core.plan.encode.PlanFormat;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.PageIn;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.Staging;
import dev.ledgerline.core.runtime.Cores;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * A plan's reply, produced as it is pulled, a few chunks ahead at most. A reader that stalls holds those buffers and no
 * thread. For one thread at a time, which need not be the same.
 */
public final class Scan implements AutoCloseable {
    /** Each may take a read of its own, where an index hands its entries over together. */
    private static final int FEW_ROWS_FROM_RUNS = 256;

    private static final int MOST_CHEAP_ROWS_WITH_STATISTICS = 1024;

    /** Whichever thread comes first encodes it. */
    private record Chunk(Encoder encoder, int files, FutureTask<ByteBuffer> bytes) {}

    /** @param encoder the one to ask for more before going on */
    private record Ready(ByteBuffer bytes, @Nullable Encoder encoder) {}

    /** Reads and encodes one chunk after another, with the same buffers. */
    private final class Encoder {
        private final ChunkBuffers buffers = context.borrowChunkBuffers();
        private final EntryBatch entries = buffers.entries();
        private final PlanFormat.Encoder output = format.newEncoder(buffers.text());
        private @Nullable VectorSteps steps;

        ByteBuffer encode(Backlog.Piece piece) {
            PruneBuffers tools = context.borrowTools();
            piece.read(tools.index, entries);
            context.returnTools(tools);
            steps = entries.hasVectors() ? new VectorSteps(entries) : null;
            return output.encode(steps == null ? entries : steps.next());
        }

        /** More of the same chunk, in the same buffer. */
        @Nullable
        ByteBuffer encodeMore() {
            return steps != null && steps.hasNext() ? output.encode(steps.next()) : null;
        }
    }

    private final PlanContext context;
    private final Cores cores;
    private final SlowReads slowReads;
    private final Pruner pruner;
    private final PlanFormat format;
    private final ChunkPolicy policy;
    private final Staging staging;
    private final Backlog backlog = new Backlog();
    private final Queue<Encoder> idleEncoders = new ArrayDeque<>();
    /** Their buffers are the caller's until it has pulled all that is ready. */
    private final List<Encoder> lentEncoders = new ArrayList<>();

    private final Queue<Chunk> ahead = new ArrayDeque<>();
    private final Queue<Ready> ready = new ArrayDeque<>();
    private @Nullable Encoder unfinished;
    private long rowsFromRuns;
    private boolean ended;
    private boolean broken;

    Scan(PlanContext context, Pruner pruner, PlanFormat format) {
        this.context = context;
        this.cores = context.resources.cores();
        this.slowReads = context.resources.disk().slowReads();
        this.pruner = pruner;
        this.format = format;
        this.staging = new Staging(context.resources.disk());
        this.policy = new ChunkPolicy(context, format.sizes());
    }

    /**
     * The next bytes, valid until the next call, or null after the trailer. The first call reads the first files too,
     * so damage shows before anything is sent. After a failure the scan is of no more use: it never skips files
     * silently.
     */
    public @Nullable ByteBuffer next() {
        if (broken) {
            throw new IllegalStateException("This scan has failed or is closed");
        }
        broken = true;
        ByteBuffer bytes = unfinished == null ? null : unfinished.encodeMore();
        bytes = bytes == null ? nextReady() : bytes;
        broken = false;
        return bytes;
    }

    private @Nullable ByteBuffer nextReady() {
        if (ready.isEmpty() && !ended) {
            refill();
        }
        Ready next = ready.poll();
        if (next == null) {
            // Not on closing, when a write that has failed may still be reading them.
            lentEncoders.forEach(encoder -> context.returnChunkBuffers(encoder.buffers));
            lentEncoders.clear();
        }
        unfinished = next == null ? null : next.encoder;
        return next == null ? null : next.bytes;
    }

    /** Before the first pull: lets that pull throw {@link IndexPending}, where it would hold its thread and wait. */
    public void allowPostponing() {
        pruner.setMayPostpone(true);
    }

    /** How many files the plan holds, once {@link #next} has returned null. */
    public long files() {
        return pruner.filesFound();
    }

    private void refill() {
        idleEncoders.addAll(lentEncoders);
        lentEncoders.clear();
        if (pruner.filesFound() == 0) {
            offer(format.header(), null);
        }
        List<Selection> found = new ArrayList<>();
        while ((isDrained() || pruner.isSmall()) && !pruner.isDone()) {
            for (Found some : pruner.nextWave()) {
                Run run = policy.hasStatistics ? some.run().through(staging) : some.run();
                some.matches().forEach(matches -> backlog.add(run, matches));
                if (!some.rows().isEmpty()) {
                    Selection rows = new Selection(run, some.rows());
                    found.add(rows);
                    backlog.add(rows);
                    rowsFromRuns +=
                            some.run().ref().isInline() ? 0 : some.rows().getLongCardinality();
                }
            }
        }
        if (pruner.isSmall() && slowReads.areCommon()) {
            // On this thread, since a core that waited for the disk would hold up other plans too.
            PageIn pages = new PageIn();
            found.forEach(files -> pages.addRows(files.run(), files.rows()));
            pages.await(slowReads);
        }
        pruner.setMayPostpone(false);
        if (!isDrained()) {
            if (pruner.filesFound() > Pruner.SMALL_PLAN_FILES) {
                encodeAhead();
            } else {
                encodeNow();
            }
        }
        if (isDrained() && pruner.isDone()) {
            offer(format.trailer(pruner.filesFound()), null);
            ended = true;
        }
    }

    private boolean isDrained() {
        return backlog.rows() == 0 && ahead.isEmpty();
    }

    /** Encodes a few files and waits. Only those that are costly to read are spread over the cores. */
    private void encodeNow() {
        if (policy.hasStatistics && backlog.rows() > MOST_CHEAP_ROWS_WITH_STATISTICS) {
            pruner.markCostly();
        }
        boolean costly = policy.hasStatistics || rowsFromRuns > FEW_ROWS_FROM_RUNS;
        int most = costly ? policy.chunks(backlog.rows(), pruner.isSmall()) : 1;
        List<Chunk> chunks = newChunks(most, policy.filesPerChunk(backlog.rows(), most));
        pruner.inParallel(chunks.size(), i -> chunks.get(i).bytes.run());
        chunks.forEach(this::lend);
    }

    /** Keeps the pool encoding the next chunks while the caller sends this one, which takes it as long. */
    private void encodeAhead() {
        int most = policy.chunks(Integer.MAX_VALUE, false);
        for (Chunk chunk : newChunks(most - ahead.size(), policy.filesPerChunk(Integer.MAX_VALUE, 1))) {
            ahead.add(chunk);
            var unused = cores.submit(Cores.Priority.BULK, Executors.callable(chunk.bytes));
        }
        if (!ahead.element().bytes.isDone()) {
            pruner.inParallel(1, i -> helpUntilOldestIsDone());
        }
        lend(ahead.remove());
    }

    /** Sleeping and being woken would take as long as a chunk. */
    private void helpUntilOldestIsDone() {
        for (Chunk chunk : ahead) {
            if (!ahead.element().bytes.isDone()) {
                chunk.bytes.run();
            }
        }
    }

    private List<Chunk> newChunks(int most, int filesEach) {
        List<Chunk> chunks = new ArrayList<>();
        for (Backlog.Piece piece : backlog.take(most, filesEach)) {
            Encoder encoder = idleEncoders.isEmpty() ? new Encoder() : idleEncoders.remove();
            FutureTask<ByteBuffer> bytes = new FutureTask<>(() -> encoder.encode(piece));
            chunks.add(new Chunk(encoder, piece.files(), bytes));
        }
        return chunks;
    }

    private void lend(Chunk chunk) {
        ByteBuffer bytes = Cores.await(chunk.bytes);
        // A compact reply can be far shorter than the paths that it is made from.
        EntryBatch entries = chunk.encoder.entries;
        policy.noteBytesPerFile(Math.max(bytes.remaining(), entries.pathOffsets()[entries.count()]) / chunk.files);
        lentEncoders.add(chunk.encoder);
        offer(bytes, chunk.encoder);
    }

    private void offer(ByteBuffer bytes, @Nullable Encoder encoder) {
        if (bytes.hasRemaining()) {
            ready.add(new Ready(bytes, encoder));
        }
    }

    @Override
    public void close() {
        broken = true;
        ready.clear();
        ahead.forEach(chunk -> chunk.bytes.cancel(false));
        ahead.clear();
        idleEncoders.clear();
        lentEncoders.clear();
        staging.close();
        policy.close();
        pruner.close();
    }
}
