package dev.ledgerline.core.interval;

import dev.ledgerline.core.run.Bounds;
import dev.ledgerline.core.run.Kind;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StreamId;
import java.util.Arrays;

/**
 * The bytes that all of a run's keys in one facet start with, as URLs, qualified identifiers and wide decimals do. An
 * index leaves them out, so it costs what the rest of the keys would. Immutable.
 */
public final class Stem {
    private static final Stem NONE = new Stem(new byte[0]);

    /** A shorter stem saves less than cutting it off costs. */
    private static final int FEWEST_BYTES = Long.BYTES;

    private final byte[] bytes;

    private Stem(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Follows from the run's bounds alone, so whoever opens an index finds the stem that it was built with. */
    public static Stem of(FacetStreams streams, Run run) {
        ByteIntervals extremes = new ByteIntervals();
        for (StreamId stream : streams.bounding()) {
            if (stream.kind() == Kind.BYTES || stream.kind() == Kind.INT128) {
                Bounds parts = run.bounds(stream);
                extremes.addRows(parts.lowest(), parts.highest(), parts.zones(), Coverage.EXACT);
            }
        }
        byte[] shared = extremes.sharedByAllKeys();
        return shared.length < FEWEST_BYTES ? NONE : new Stem(shared);
    }

    /** Shortens intervals of this stem's run in place. */
    public void cutFrom(Intervals intervals) {
        if (bytes.length > 0) {
            ((ByteIntervals) intervals).cutKeys(bytes.length);
        }
    }

    /** A sieve that passes a shortened interval exactly if {@code sieve} passes the whole one. */
    public Sieve cutFrom(Sieve sieve) {
        return bytes.length == 0 ? sieve : ((ByteSieve) sieve).without(this);
    }

    /** A key that lacks the stem lies below or above all that have it. */
    byte[] cutFrom(byte[] taggedKey) {
        if (taggedKey[0] != ByteIntervals.KEY) {
            return taggedKey;
        }
        int restStart = Math.min(taggedKey.length, 1 + bytes.length);
        int order = Arrays.compareUnsigned(taggedKey, 1, restStart, bytes, 0, bytes.length);
        if (order != 0) {
            return new byte[] {order < 0 ? ByteIntervals.KEY : ByteIntervals.OPEN_HIGH};
        }
        byte[] cut = Arrays.copyOfRange(taggedKey, bytes.length, taggedKey.length);
        cut[0] = ByteIntervals.KEY;
        return cut;
    }

    boolean sameAs(Stem other) {
        return Arrays.equals(bytes, other.bytes);
    }

    public int length() {
        return bytes.length;
    }
}
