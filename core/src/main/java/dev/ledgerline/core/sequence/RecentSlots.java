package dev.ledgerline.core.sequence;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The stored bytes of the last few slots that this process wrote. It keeps none until it is asked. Thread-safe. */
final class RecentSlots {
    @SuppressWarnings("ArrayRecordComponent")
    private record Sealed(long number, byte[] bytes) {}

    /** Oldest first, with no gap. */
    private final Deque<Sealed> slots = new ArrayDeque<>();

    private long bytes;
    private long limitBytes;

    synchronized void add(long number, byte[] sealed) {
        if (!slots.isEmpty() && slots.getLast().number() != number - 1) {
            slots.clear();
            bytes = 0;
        }
        slots.addLast(new Sealed(number, sealed));
        bytes += sealed.length;
        keepAtMost(limitBytes);
    }

    synchronized void keepAtMost(long limit) {
        limitBytes = limit;
        while (bytes > limit) {
            bytes -= slots.removeFirst().bytes().length;
        }
    }

    /** As many of the slots after {@code after} as are here without a gap before {@code last}, which ends them. */
    synchronized List<byte[]> endingAt(long last, long after) {
        List<byte[]> found = new ArrayList<>();
        for (Sealed slot : slots) {
            if (slot.number() > after && slot.number() <= last) {
                found.add(slot.bytes());
            }
        }
        return slots.isEmpty() || slots.getLast().number() < last ? List.of() : found;
    }
}
