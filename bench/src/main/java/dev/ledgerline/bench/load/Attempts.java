package dev.ledgerline.bench.load;

import dev.ledgerline.api.ServerTiming;
import dev.ledgerline.bench.history.Breakdown;
import dev.ledgerline.client.ClientBuilder;
import dev.ledgerline.core.platform.Phase;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the client tells of one request's attempts, which it does on the caller's thread. */
final class Attempts {
    private static final ThreadLocal<Attempts> CURRENT = ThreadLocal.withInitial(Attempts::new);

    private final long startNanos = System.nanoTime();
    private int setbacks;
    private long sentNanos;
    private long repliedNanos;
    private @Nullable ServerTiming timing;

    private Attempts() {}

    static ClientBuilder listenTo(ClientBuilder client) {
        return client.onSetback(cause -> CURRENT.get().setBack())
                .onReply((wait, timing) -> CURRENT.get().replied(wait, timing));
    }

    /** For the request that the calling thread is about to send. */
    static Attempts begin() {
        CURRENT.set(new Attempts());
        return CURRENT.get();
    }

    int setbacks() {
        return setbacks;
    }

    /** The parts of the wait that have a known cause. The sending of a reply is timed here, at its receiver. */
    Map<String, Long> phaseMicros(long dueNanos, long lastBytesNanos) {
        Map<String, Long> micros = new LinkedHashMap<>();
        micros.put(Breakdown.LATE, (startNanos - dueNanos) / 1_000);
        if (timing != null) {
            micros.put(Breakdown.RETRY, (sentNanos - startNanos) / 1_000);
            micros.putAll(timing.micros());
            micros.put(Phase.SEND.label(), (lastBytesNanos - repliedNanos) / 1_000);
        }
        return micros;
    }

    /** An attempt that its own client gave up on is no refusal. */
    private void setBack() {
        setbacks += Thread.currentThread().isInterrupted() ? 0 : 1;
    }

    private void replied(Duration wait, ServerTiming timing) {
        this.repliedNanos = System.nanoTime();
        this.sentNanos = repliedNanos - wait.toNanos();
        this.timing = timing;
    }
}
