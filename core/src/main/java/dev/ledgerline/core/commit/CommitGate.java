package dev.ledgerline.core.commit;

import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Trace;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Holds a table's commits back while a restore takes its last step, so that a busy table cannot outrun it for ever.
 * Only progress rests on this: a commit that slips through makes the restore catch up again. Thread-safe.
 */
final class CommitGate {
    private static final Duration POLL = Duration.ofMillis(2);

    private final Platform platform;
    private final Map<Object, Long> deadlineNanos = new ConcurrentHashMap<>();

    CommitGate(Platform platform) {
        this.platform = platform;
    }

    /** Lasts until {@code holder} opens it again, and for {@code longest} at most. */
    void close(Object holder, Duration longest) {
        deadlineNanos.put(holder, platform.nanoTime() + longest.toNanos());
    }

    void open(Object holder) {
        deadlineNanos.remove(holder);
    }

    /** Waits only for those who hold the gate now, so a row of restores cannot starve a commit. */
    void pass() {
        if (deadlineNanos.isEmpty()) {
            return;
        }
        Map<Object, Long> holders = Map.copyOf(deadlineNanos);
        while (holders.entrySet().stream()
                .anyMatch(hold ->
                        deadlineNanos.containsKey(hold.getKey()) && hold.getValue() - platform.nanoTime() > 0)) {
            Trace.run(Phase.TURN, () -> platform.sleep(POLL));
        }
    }
}
