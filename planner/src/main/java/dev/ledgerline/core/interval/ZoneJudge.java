package dev.ledgerline.core.interval;

import dev.ledgerline.core.condition.Facet.Aspect;
import dev.ledgerline.core.run.Bounds;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.WidenedDecimals;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.Arrays;
import java.util.function.Function;

/**
 * Judges zones (a run's parts, or a part's blocks) by their bounds. A wider interval passes whatever a narrower one
 * does, so no file passes if the widest that the bounds allow fails, and all pass if the narrowest does. For one
 * thread.
 */
public final class ZoneJudge {
    private final Buffers buffers = new Buffers();
    private int[] passed = {};

    /** The verdicts on the zones {@code [from, to)}. */
    public Verdict[] judge(Filter filter, Function<StreamId, Bounds> bounds, int from, int to) {
        FacetStreams streams = filter.streams();
        Verdict[] verdicts = new Verdict[to - from];
        passed = passed.length < verdicts.length ? new int[verdicts.length] : passed;
        Arrays.fill(verdicts, streams.low == null ? Verdict.ALL : Verdict.NONE);
        if (streams.low != null && streams.high != null) {
            Bounds lows = WidenedDecimals.bounds(bounds, streams.low);
            Bounds highs = streams.high.equals(streams.low) ? lows : WidenedDecimals.bounds(bounds, streams.high);
            if (mark(verdicts, Verdict.SOME, filter, hulls(streams, lows, highs, from, to)) == 0) {
                return verdicts;
            }
            mark(verdicts, Verdict.ALL, filter, cores(streams, lows, highs, from, to));
        }
        limitByPresence(streams, bounds, from, verdicts);
        return verdicts;
    }

    public long retainedBytes() {
        return buffers.retainedBytes();
    }

    private int mark(Verdict[] verdicts, Verdict verdict, Filter filter, Intervals zones) {
        int count = filter.sieve().select(zones, passed);
        for (int i = 0; i < count; i++) {
            verdicts[passed[i]] = verdict;
        }
        return count;
    }

    private Intervals hulls(FacetStreams streams, Bounds lows, Bounds highs, int from, int to) {
        Vector low = buffers.emptyLows(lows.lowest().kind());
        Vector high = buffers.emptyHighs(low.kind());
        // A missing partition value takes the file out, where a missing statistic opens its interval.
        boolean missingIsOpen = streams.aspect != Aspect.PARTITION_VALUE;
        for (int zone = from; zone < to; zone++) {
            if (lows.isComplete(zone) || !missingIsOpen) {
                low.copy(zone - from, lows.lowest(), zone);
            }
            if (highs.isComplete(zone) || !missingIsOpen) {
                high.copy(zone - from, highs.highest(), zone);
            }
        }
        Intervals hulls = buffers.emptyIntervals(streams);
        hulls.addRows(low, high, to - from, streams.coverage.ofZone());
        return hulls;
    }

    /** From the highest low to the lowest high, which may well be backwards. */
    private Intervals cores(FacetStreams streams, Bounds lows, Bounds highs, int from, int to) {
        Vector low = buffers.emptyLows(lows.lowest().kind());
        Vector high = buffers.emptyHighs(low.kind());
        for (int zone = from; zone < to; zone++) {
            low.copy(zone - from, lows.highest(), zone);
            high.copy(zone - from, highs.lowest(), zone);
        }
        Intervals cores = buffers.emptyIntervals(streams);
        cores.addRows(low, high, to - from, Coverage.EXACT);
        return cores;
    }

    private static void limitByPresence(
            FacetStreams streams, Function<StreamId, Bounds> bounds, int from, Verdict[] verdicts) {
        for (int i = 0; i < verdicts.length; i++) {
            boolean mayChange = verdicts[i] == Verdict.ALL || streams.aspect == Aspect.PARTITION_VALUE;
            if (mayChange && verdicts[i] != Verdict.NONE) {
                Verdict present = presence(streams, bounds, from + i);
                verdicts[i] = present == Verdict.ALL ? verdicts[i] : present;
            }
        }
    }

    /** Which of a zone's files have an interval at all. */
    static Verdict presence(FacetStreams streams, Function<StreamId, Bounds> bounds, int zone) {
        if (streams.presence == null) {
            return Verdict.ALL;
        }
        Bounds deciding = bounds.apply(streams.presence);
        boolean allMissing = !deciding.highest().isPresent(zone);
        if (streams.presence.role() == StreamId.Role.PARTITION) {
            if (!allMissing && !deciding.isComplete(zone)) {
                return Verdict.SOME;
            }
            return allMissing == (streams.aspect == Aspect.NULL_PARTITION) ? Verdict.ALL : Verdict.NONE;
        }
        if (allMissing) {
            return Verdict.ALL;
        }
        LongVector fewestRecords =
                (LongVector) bounds.apply(StreamId.NUM_RECORDS).lowest();
        long mostNulls = ((LongVector) deciding.highest()).get(zone);
        return fewestRecords.isPresent(zone) && mostNulls >= fewestRecords.get(zone) ? Verdict.SOME : Verdict.ALL;
    }
}
