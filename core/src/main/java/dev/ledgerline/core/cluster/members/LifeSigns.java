package dev.ledgerline.core.cluster.members;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a member that is cut off from one that is dead or frozen. A process that misses another, or is missed, keeps
 * leaving small objects in the store, and looks for the other's. While all hear each other it asks the store nothing.
 * Only timing depends on it. One thread at a time tends it, and any may ask.
 */
final class LifeSigns {
    private static final Logger LOG = LoggerFactory.getLogger(LifeSigns.class);

    /** Sorts after the roster's entries, among which earlier releases pass over it. */
    private static final String PREFIX = Roster.FOLDER + "sign-";

    private static final int MOST_LISTED = 1000;
    private static final Duration ROUNDS_APART = Duration.ofMillis(500);

    /** The other may notice the cut a second later. These are rounds and not seconds, since a slow store delays its signs too. */
    private static final int SILENT_AFTER_ROUNDS = 6;

    /** Two that have each found the other silent, as after an outage of the store, must still find out. */
    private static final int ROUNDS_APART_AMONG_THE_SILENT = 10;

    /** All who look have seen a sign by then. Any of them deletes it, since its writer may have died. */
    private static final int KEPT_FOR_ROUNDS = 4;

    /** What the rounds have shown of one address since it was first missed. */
    private record Watch(boolean hasShown, int emptyRounds) {
        static final Watch NEW = new Watch(false, 0);

        boolean isSilent() {
            return emptyRounds >= SILENT_AFTER_ROUNDS;
        }
    }

    private final Store root;
    private final Platform platform;
    private final Map<String, Watch> watches = new ConcurrentHashMap<>();

    /** The signs in the store, each with the round that first listed it. */
    private final Map<String, Long> listed = new HashMap<>();

    private long round;
    private long nextRoundNanos;

    LifeSigns(Store root, Platform platform) {
        this.root = root;
        this.platform = platform;
        this.nextRoundNanos = platform.nanoTime();
    }

    /** Whether it has left no sign while this process left several. */
    boolean isSilent(String address) {
        return watches.getOrDefault(address, Watch.NEW).isSilent();
    }

    /** Whether it has left a sign lately. */
    boolean isAlive(String address) {
        Watch watch = watches.getOrDefault(address, Watch.NEW);
        return watch.hasShown && !watch.isSilent();
    }

    /** Makes a round if one is due. */
    void tend(String self, Set<String> missed, boolean isMissed) {
        watches.keySet().retainAll(missed);
        boolean isCalm = missed.isEmpty() && !isMissed;
        if ((isCalm && listed.isEmpty()) || platform.nanoTime() - nextRoundNanos < 0) {
            return;
        }
        nextRoundNanos = platform.nanoTime() + ROUNDS_APART.toNanos();
        round++;
        boolean isAwaited = isMissed || !missed.stream().allMatch(this::isSilent);
        try {
            IoClass.LOG.run(() -> {
                if (isAwaited || (!isCalm && round % ROUNDS_APART_AMONG_THE_SILENT == 0)) {
                    Envelope.WITNESS.create(root, stemOf(self) + hex(platform.randomLong()), self);
                }
                look(missed, isCalm);
            });
        } catch (LedgerlineException e) {
            LOG.debug("No signs of life were exchanged: {}", e.detail());
        }
    }

    /** @param isLast whether it only clears up */
    private void look(Set<String> missed, boolean isLast) {
        if (!isLast) {
            List<String> names = root.list(PREFIX, "", MOST_LISTED);
            List<String> fresh =
                    names.stream().filter(name -> !listed.containsKey(name)).toList();
            listed.keySet().retainAll(Set.copyOf(names));
            fresh.forEach(name -> listed.put(name, round));
            for (String address : missed) {
                Watch before = watches.getOrDefault(address, Watch.NEW);
                boolean hasShown = fresh.stream().anyMatch(name -> name.startsWith(stemOf(address)));
                watches.put(
                        address, hasShown ? new Watch(true, 0) : new Watch(before.hasShown, before.emptyRounds + 1));
            }
        }
        List<String> old = listed.keySet().stream()
                .filter(name -> round - listed.getOrDefault(name, round) >= KEPT_FOR_ROUNDS)
                .sorted()
                .toList();
        if (!old.isEmpty()) {
            root.delete(old);
            old.forEach(listed::remove);
        }
    }

    /** By address, which is all that a fence names. */
    private static String stemOf(String address) {
        return PREFIX + hex(Rendezvous.hash(address)) + "-";
    }

    private static String hex(long number) {
        return HexFormat.of().toHexDigits(number);
    }
}
