package dev.ledgerline.core.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Some bytes of an object that goes without saying. */
public record Span(long offset, long length) {
    public long end() {
        return offset + length;
    }

    /** In order, with those that lie up to {@code gapBytes} apart as one. */
    public static List<Span> joined(List<Span> spans, long gapBytes) {
        List<Span> joined = new ArrayList<>();
        for (Span span :
                spans.stream().sorted(Comparator.comparingLong(Span::offset)).toList()) {
            boolean joins = !joined.isEmpty()
                    && span.offset - joined.get(joined.size() - 1).end() <= gapBytes;
            Span first = joins ? joined.remove(joined.size() - 1) : span;
            joined.add(new Span(first.offset, Math.max(first.end(), span.end()) - first.offset));
        }
        return joined;
    }

    /** Cut into pieces of at most {@code mostBytes}. */
    public List<Span> pieces(int mostBytes) {
        List<Span> pieces = new ArrayList<>();
        for (long from = offset; from < end(); from += mostBytes) {
            pieces.add(new Span(from, Math.min(mostBytes, end() - from)));
        }
        return pieces;
    }
}
