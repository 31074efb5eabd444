package dev.ledgerline.core.cache;

import dev.ledgerline.core.cache.Borrowing.Want;
import dev.ledgerline.core.cache.CachedObject.Range;
import dev.ledgerline.core.store.Span;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Brings ranges that are about to be read from other members' disks to this one's. */
final class BorrowAhead {
    /** Readers pass over such a gap in one read. */
    private static final int GAP_BYTES = 4 << 10;

    /** What is borrowed at once must not push itself out before it is read. */
    private static final int ROOM_BYTES_PER_BYTE = 4;

    private BorrowAhead() {}

    /** Returns what the store must supply. Of very many ranges, it may leave some out. */
    static List<Range> all(List<Range> ranges, BlockCache.Shared cache) {
        List<Range> left = new ArrayList<>();
        List<Want> wants = wantsAmong(ranges, left);
        long roomBytes = wants.isEmpty() ? 0 : cache.smallRanges.capacityBytes() / ROOM_BYTES_PER_BYTE;
        // Nobody keeps statistics, so one wave shows that asking for them is in vain.
        boolean isInVain = false;
        for (int from = 0, to; from < wants.size() && roomBytes > 0; from = to) {
            to = endOfWave(wants, from);
            List<Want> wave = wants.subList(from, to);
            if (!isInVain) {
                cache.sharing.borrow(RangeRequest.Kind.LOCAL, wave);
                isInVain = wave.stream().allMatch(want -> want.found == null);
            }
            for (Want want : wave) {
                if (want.found == null) {
                    left.add(new Range(want.object, new Span(want.item.offset(), want.item.length())));
                } else {
                    roomBytes -= want.found.remaining();
                    cache.smallRanges.add(want.object, want.item.offset(), want.found);
                    want.found = null;
                }
            }
        }
        return left;
    }

    private static List<Want> wantsAmong(List<Range> ranges, List<Range> forStore) {
        Map<CachedObject, List<Span>> byObject = new LinkedHashMap<>();
        for (Range range : ranges) {
            if (range.object().mayBorrow(range.span())) {
                byObject.computeIfAbsent(range.object(), object -> new ArrayList<>())
                        .add(range.span());
            } else {
                forStore.add(range);
            }
        }
        List<Want> wants = new ArrayList<>();
        byObject.forEach((object, spans) -> {
            for (Span stretch : Span.joined(spans, GAP_BYTES)) {
                for (Span piece : stretch.pieces(RangeRequest.MOST_BYTES)) {
                    if (!object.has(piece)) {
                        int length = (int) piece.length();
                        wants.add(new Want(object, object.item(piece.offset(), length, length)));
                    }
                }
            }
        });
        return wants;
    }

    private static int endOfWave(List<Want> wants, int from) {
        int to = from;
        for (long bytes = 0; to < wants.size(); to++) {
            bytes += wants.get(to).item.mostLength();
            if (bytes > SharedCache.WAVE_BYTES) {
                break;
            }
        }
        return to;
    }
}
