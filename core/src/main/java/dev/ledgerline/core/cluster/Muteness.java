package dev.ledgerline.core.cluster;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.proof.Witnesses;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the term of a sequencer that hears others but is not heard, where no third coordinator can tell which side is at
 * fault. A follower complains to it, and a complaint that arrives shows which direction still works. Only timing depends
 * on it. Thread-safe.
 */
final class Muteness {
    private static final Logger LOG = LoggerFactory.getLogger(Muteness.class);
    private static final Duration COMPLAIN_EVERY = Duration.ofSeconds(2);
    private static final Duration ANSWERED_WITHIN = Duration.ofSeconds(1);
    private static final Duration LOOKS_APART = Duration.ofMillis(100);
    private static final Duration ABSTAIN_FOR = Duration.ofSeconds(2);

    private final TableLog table;
    private final Platform platform;
    private final Peers peers;
    private final AtomicLong complainedNanos;

    Muteness(TableLog table, Peers peers) {
        this.table = table;
        this.platform = table.storage().platform();
        this.peers = peers;
        this.complainedNanos = new AtomicLong(platform.nanoTime() - COMPLAIN_EVERY.toNanos());
    }

    /** Whether the caller is to send a complaint now. */
    boolean isTimeToComplain() {
        long last = complainedNanos.get();
        long now = platform.nanoTime();
        return now - last >= COMPLAIN_EVERY.toNanos() && complainedNanos.compareAndSet(last, now);
    }

    /** Gives the last complaint its time. Returns whether the term has ended. */
    boolean awaitEnd(Entry.Fence silent) {
        while (table.head().look().isSequencedBy(silent.term())) {
            if (platform.nanoTime() - complainedNanos.get() >= ANSWERED_WITHIN.toNanos()) {
                return false;
            }
            platform.sleep(LOOKS_APART);
        }
        return true;
    }

    /** Stands down if this process reaches neither the coordinator that complains, in two tries, nor any other. */
    void consider(Entry.Fence own, String complainer) {
        Stream<String> others = Witnesses.of(table.storage(), own).stream()
                .filter(address -> !address.equals(complainer) && !address.equals(peers.self()));
        boolean isHeard = Stream.concat(Stream.of(complainer, complainer), others)
                .anyMatch(address -> peers.promptHealth(address, table.name()) == Health.SOUND || peers.hasJustReplied(address));
        // One that was deposed unawares has nothing to give up, and may be the next to be needed.
        if (!isHeard && table.head().look().isSequencedBy(own.term())) {
            LOG.warn("Giving {} up: {} reaches this coordinator, which reaches no other.", table.name(), complainer);
            table.takeover().standDown(ABSTAIN_FOR);
        }
    }
}
