package dev.ledgerline.core.sort;

import dev.ledgerline.core.action.ActionRows;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.action.KeyStripper;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.runtime.Cores;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The external sort. It works in rounds: each lane parses a slice of lines, their rows join the buffers, and buffers
 * that outgrow their memory are sorted and spilled. Not thread-safe.
 */
final class Sorter implements AutoCloseable {
    private static final int MOST_LANES = 8;

    private final ActionSchema schema;
    private final Cores cores;
    private final SortMemory memory;
    private final SpilledRuns spilled;
    private final Loan text;
    private final int sliceBytes;
    private final List<SliceParser> lanes = new ArrayList<>();

    private SortBuffer adds = new SortBuffer();
    private SortBuffer removes = new SortBuffer();
    private @Nullable LongLine longLine;
    private long textBytes;
    private long laneBytes;
    private long roundNeedsBytes;
    private long nextLine = 1;
    private long digest;
    private long pathDigest;
    private boolean dataChange;

    Sorter(ActionSchema schema, Resources resources) {
        this.schema = schema;
        cores = resources.cores();
        long baseBytes = 2 * SortBuffer.footprint(SliceParser.LEAST_LINES, schema.streams(), 0);
        memory = new SortMemory(resources.memory(), resources.platform(), baseBytes);
        spilled = new SpilledRuns(resources);
        text = resources.cache().newLoan();
        sliceBytes = (int) Math.max(1 << 10, Math.min(resources.memory().shareBytes(Use.COMMIT) / 384, 256 << 10));
        lanes.add(new SliceParser(schema, sliceBytes));
    }

    /** How much text keeps the lanes busy for a round. */
    int roundBytes() {
        return 4 * sliceBytes;
    }

    long nextLine() {
        return nextLine;
    }

    /** Waits for a large sort's memory now, while little is held, and takes more cores. */
    void expectMany() {
        if (!memory.tryRequire(memory.workingSetBytes())) {
            spill();
            lanes.forEach(SliceParser::reset);
            memory.await(memory.workingSetBytes());
        }
        long affordable = memory.workingSetBytes() / 4 / lanes.get(0).fullBytes();
        while (lanes.size() < Math.min(Math.min(cores.count(), MOST_LANES), affordable)) {
            lanes.add(new SliceParser(schema, sliceBytes));
        }
    }

    /** Counts text that the caller is about to hold until the sort ends, even while it waits: a line or a round at most. */
    void holdText(long moreBytes) {
        textBytes += moreBytes;
        text.resize(textBytes);
    }

    /** Takes whole lines. */
    void parse(byte[] text, int start, int end) {
        if (end - start >= roundBytes()) {
            expectMany();
        }
        int at = start;
        while (at < end) {
            int busy = 0;
            for (; busy < lanes.size() && at < end; busy++) {
                at = lanes.get(busy).claim(text, at, end, nextLine);
                nextLine += lanes.get(busy).lineCount();
            }
            parseRound(text, lanes.subList(0, busy));
        }
    }

    /** For the next line, which is too long to hold. What the stripper leaves of it goes to {@link #parse}. */
    KeyStripper beginLongLine() {
        longLine = new LongLine(schema, nextLine, spilled.newWriter());
        return longLine.text;
    }

    void wake() {
        memory.noteText();
    }

    /** Gives back what long lines needed, since the next text may be long in coming. A slow upload gives back all that others need. */
    void rest() {
        if (memory.shouldGiveWay()) {
            spill();
            lanes.forEach(SliceParser::reset);
            memory.close();
        } else if (lanes.stream().anyMatch(SliceParser::hadLongLine)) {
            lanes.forEach(SliceParser::reset);
            memory.keep(adds.bytes() + removes.bytes());
        }
    }

    Change finish(Runs target, long bornSlot) {
        boolean inMemory = spilled.isEmpty();
        if (inMemory) {
            SortBuffer.sort(adds, removes);
        } else {
            spill();
            lanes.clear();
            memory.close();
        }
        List<RunRef> addRuns = new ArrayList<>();
        List<RunRef> removeRuns = new ArrayList<>();
        try {
            if (inMemory) {
                collect(removes.write(target, bornSlot, ChangeBuilder.INLINE_LIMIT_BYTES), removeRuns);
                collect(adds.write(target, bornSlot, ChangeBuilder.INLINE_LIMIT_BYTES), addRuns);
            } else {
                collect(spilled.mergeRemoves(target, bornSlot), removeRuns);
                collect(spilled.mergeAdds(target, bornSlot), addRuns);
                spilled.refuseSharedPaths(target, addRuns, removeRuns);
            }
            return new Change(addRuns, removeRuns, dataChange, digest);
        } catch (RuntimeException failure) {
            addRuns.addAll(removeRuns);
            discard(target, addRuns, failure);
            throw failure;
        }
    }

    @Override
    public void close() {
        lanes.clear();
        adds = new SortBuffer();
        removes = new SortBuffer();
        memory.close();
        text.close();
        if (longLine != null) {
            longLine.close();
        }
        spilled.close();
    }

    private void parseRound(byte[] text, List<SliceParser> busy) {
        makeRoom(busy);
        if (busy.size() == 1) {
            busy.get(0).parse(text);
        } else {
            cores.forEach(Cores.Priority.BULK, busy.size(), lane -> {
                cores.yieldToUrgent();
                busy.get(lane).parse(text);
            });
        }
        busy.forEach(this::take);
    }

    long pathDigest() {
        return pathDigest;
    }

    private void take(SliceParser lane) {
        lane.check();
        if (!memory.tryHold(bytesWith(lane))) {
            spill();
        }
        takeAdds(lane.adds());
        removes.append(lane.removes());
        digest += lane.digest();
        pathDigest += lane.pathDigest();
        dataChange |= lane.changesData();
    }

    private void takeAdds(ActionRows rows) {
        try (LongLine line = longLine) {
            longLine = null;
            if (line == null || !line.hasKeys()) {
                adds.append(rows);
            } else {
                digest += line.digest(rows.batch());
                spilled.includeAdds(line.finish(rows.batch()));
            }
        }
    }

    private long bytesWith(SliceParser lane) {
        return laneBytes + adds.bytesWith(lane.adds()) + removes.bytesWith(lane.removes());
    }

    /** Holds enough for the round to end without waiting: at worst, each lane's rows go into empty buffers. */
    private void makeRoom(List<SliceParser> busy) {
        measure(busy);
        if (memory.tryRequire(roundNeedsBytes) && memory.tryHold(laneBytes + adds.bytes() + removes.bytes())) {
            return;
        }
        spill();
        measure(busy);
        if (!memory.tryRequire(roundNeedsBytes)) {
            lanes.subList(busy.size(), lanes.size()).forEach(SliceParser::reset);
            busy.forEach(SliceParser::shrink);
            measure(busy);
            memory.await(roundNeedsBytes);
        }
    }

    private void measure(List<SliceParser> busy) {
        laneBytes = lanes.stream().mapToLong(SliceParser::bytes).sum();
        long copyBytes = busy.stream().mapToLong(SliceParser::copyBytes).max().orElse(0);
        roundNeedsBytes = spilled.isEmpty() ? laneBytes + copyBytes : memory.withRoomForRuns(laneBytes + copyBytes);
    }

    private void spill() {
        if (!adds.isEmpty() || !removes.isEmpty()) {
            SortBuffer.sort(adds, removes);
            spilled.write(adds, removes);
            memory.noteSpill();
        }
        adds = new SortBuffer();
        removes = new SortBuffer();
        memory.keep(roundNeedsBytes);
    }

    private static void collect(@Nullable RunRef run, List<RunRef> runs) {
        if (run != null) {
            runs.add(run);
        }
    }

    /** If the store refuses this too, cleanup finds the objects later, since no version names them. */
    private static void discard(Runs target, List<RunRef> runs, RuntimeException failure) {
        try {
            runs.forEach(target::delete);
        } catch (RuntimeException alsoFailed) {
            failure.addSuppressed(alsoFailed);
        }
    }
}
