package dev.ledgerline.bench.load;

import dev.ledgerline.api.ServerTiming;
import dev.ledgerline.bench.history.Breakdown;
import dev.ledgerline.client.ClientBuilder;
import dev.ledgerline.core.runtime.Phase;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** What the client tells of one request's attempts, which it does on the caller's thread. */
final class Attempts {
    private static final ThreadLocal<Attempts> CURRENT = ThreadLocal.withInitial(Attempts::new);

    private final long startNanos = System.nanoTime();
    private final Map<String, Long> knownMicros = new LinkedHashMap<>();
    private int setbacks;
    private int replies;
    private long sentNanos;
    private long repliedNanos;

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

    /** For the request that the calling thread is sending. */
    static void noteWork(Duration byWorker) {
        CURRENT.get().knownMicros.put(Breakdown.WORKER, byWorker.toNanos() / 1_000);
    }

    int setbacks() {
        return setbacks;
    }

    /**
     * The parts of the wait that have a known cause. The sending of a reply is timed here, at its receiver. A merge's
     * task has several replies with its worker's work in between, so only that and the coordinator's phases are known for it.
     */
    Map<String, Long> phaseMicros(long dueNanos, long lastBytesNanos) {
        Map<String, Long> micros = new LinkedHashMap<>(knownMicros);
        micros.put(Breakdown.LATE, (startNanos - dueNanos) / 1_000);
        if (replies == 1) {
            micros.put(Breakdown.RETRY, (sentNanos - startNanos) / 1_000);
            micros.put(Phase.SEND.label(), (lastBytesNanos - repliedNanos) / 1_000);
        }
        return micros;
    }

    /** An attempt that its own client gave up on is no refusal. */
    private void setBack() {
        setbacks += Thread.currentThread().isInterrupted() ? 0 : 1;
    }

    private void replied(Duration wait, ServerTiming timing) {
        replies++;
        repliedNanos = System.nanoTime();
        sentNanos = repliedNanos - wait.toNanos();
        timing.micros().forEach((phase, micros) -> knownMicros.merge(phase, micros, Long::sum));
    }
}
