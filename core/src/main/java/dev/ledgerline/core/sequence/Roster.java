package dev.ledgerline.core.sequence;

import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinators of a store. Each stores its address under its process's random number. Thread-safe.
 *
 * <p>A copy of a store lists the original's coordinators, but the original lists none of the copy's. So two processes
 * share a store if each finds the other in its own.
 */
public final class Roster {
    private static final Logger LOG = LoggerFactory.getLogger(Roster.class);
    private static final String FOLDER = Catalog.FOLDER + "_coordinators/";
    private static final Pattern NAME = Pattern.compile(FOLDER + "[0-9a-f]{16}");
    private static final int MOST_MEMBERS = 64;
    private static final Duration RENEW_EVERY = Duration.ofSeconds(10);

    /** One that is struck off while it lives puts itself back. */
    private static final Duration STRIKE_OFF_AFTER = Duration.ofMinutes(10);

    private final Store root;
    private final Platform platform;
    private final long process;
    private final Supplier<String> address;

    /** Kept when their entries vanish, as in a store that is set back. */
    private final Map<Long, Member> others = new ConcurrentSkipListMap<>();

    private final Map<Long, Long> silentSinceNanos = new ConcurrentSkipListMap<>();
    private volatile @Nullable Long joinedNanos;

    record Member(long process, String address) {}

    /** @param address empty if this process is no coordinator */
    public Roster(Store root, Platform platform, Supplier<String> address) {
        this.root = root;
        this.platform = platform;
        this.process = platform.randomLong();
        this.address = address;
    }

    public long process() {
        return process;
    }

    /** The other coordinators, but for those that have been silent since they were last asked. */
    List<Member> reachable() {
        if (address.get().isEmpty()) {
            return List.of();
        }
        if (joinedNanos == null) {
            join();
        }
        root.list(FOLDER, "", MOST_MEMBERS).stream()
                .filter(NAME.asMatchPredicate())
                .forEach(name -> has(HexFormat.fromHexDigitsToLong(name.substring(FOLDER.length()))));
        return others.values().stream()
                .filter(member -> !silentSinceNanos.containsKey(member.process()))
                .toList();
    }

    /** Whether another coordinator is on this store. Asks the store until it is found. */
    boolean has(long other) {
        if (other != process && !others.containsKey(other)) {
            String found = addressOf(other);
            if (address.get().equals(found)) {
                strikeOff(other);
            } else if (found != null) {
                others.put(other, new Member(other, found));
            }
        }
        return others.containsKey(other);
    }

    void noteSilent(Member member) {
        silentSinceNanos.putIfAbsent(member.process(), platform.nanoTime());
    }

    /** For background work: keeps this process listed, and tries the silent ones again. */
    public void tend(BiPredicate<String, Feed.Question> answers) {
        Long joined = joinedNanos;
        if (joined != null && platform.nanoTime() - joined >= RENEW_EVERY.toNanos()) {
            join();
        }
        silentSinceNanos.forEach((silent, sinceNanos) -> {
            Member member = others.get(silent);
            if (member == null || answers.test(member.address(), Feed.Question.rollCall(silent, process))) {
                silentSinceNanos.remove(silent);
            } else if (platform.nanoTime() - sinceNanos >= STRIKE_OFF_AFTER.toNanos()) {
                strikeOff(silent);
            }
        });
    }

    /** A store that is full, or may only be read, is still served. */
    private void join() {
        try {
            if (joinedNanos == null || root.read(nameOf(process)) == null) {
                Envelope.WITNESS.create(root, nameOf(process), address.get());
            }
        } catch (StoreException e) {
            LOG.debug("This coordinator could not list itself: {}", e.detail());
        }
        joinedNanos = platform.nanoTime();
    }

    private void strikeOff(long gone) {
        try {
            root.delete(List.of(nameOf(gone)));
            others.remove(gone);
        } catch (StoreException e) {
            LOG.debug("A coordinator that is gone stays listed: {}", e.detail());
        }
    }

    private @Nullable String addressOf(long other) {
        try {
            return Envelope.WITNESS.read(root, nameOf(other), String.class);
        } catch (CorruptException e) {
            strikeOff(other);
            return null;
        }
    }

    private static String nameOf(long process) {
        return FOLDER + HexFormat.of().toHexDigits(process);
    }
}
