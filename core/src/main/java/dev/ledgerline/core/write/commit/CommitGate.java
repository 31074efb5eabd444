package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.snapshot.Resolution;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Trace;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds a table's commits back while a restore takes its last step, so that a busy table cannot outrun it for ever. A
 * large commit that must compare its files again holds back only those that name one of them. Only progress rests on
 * this: a commit that slips through makes the holder catch up again. Thread-safe.
 */
final class CommitGate {
    private static final Duration POLL = Duration.ofMillis(2);

    private final Platform platform;
    private final Map<Object, Hold> holds = new ConcurrentHashMap<>();

    /** @param paths null for all commits */
    private record Hold(long deadlineNanos, @Nullable List<RunRef> paths) {}

    CommitGate(Platform platform) {
        this.platform = platform;
    }

    /** Lasts until {@code holder} opens it again, and for {@code longest} at most. */
    void close(Object holder, Duration longest) {
        close(holder, longest, null);
    }

    void close(Object holder, Duration longest, @Nullable List<RunRef> paths) {
        holds.put(holder, new Hold(platform.nanoTime() + longest.toNanos(), paths));
    }

    void open(Object holder) {
        holds.remove(holder);
    }

    /** Waits only for those who hold the gate now, so a row of restores cannot starve a commit. */
    void pass() {
        await(hold -> hold.paths == null);
    }

    /** The same for the holds of paths that {@code write} names. */
    void pass(Resolution write) {
        await(hold -> hold.paths != null
                && (write.adds().meets(hold.paths) || write.removes().meets(hold.paths)));
    }

    private void await(Predicate<Hold> applies) {
        if (holds.isEmpty()) {
            return;
        }
        Map<Object, Hold> holders = new HashMap<>(holds);
        holders.values().removeIf(applies.negate());
        while (holders.entrySet().stream()
                .anyMatch(hold ->
                        holds.containsKey(hold.getKey()) && hold.getValue().deadlineNanos - platform.nanoTime() > 0)) {
            Trace.run(Phase.TURN, () -> platform.sleep(POLL));
        }
    }
}
