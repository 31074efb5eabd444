package dev.ledgerline.core.tenure;

import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.io.SharedRead;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.SideBySide;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What this process knows of one tenure, for all tables. A tenure has no object until somebody ends one of its terms. From
 * then on it has two {@link Series} of records, which know nothing of each other. A term is in force while both hold it, and
 * has ended once both say so. So either is enough if the store loses a record of the other. If they name witnesses, one of
 * those must also have stopped vouching. Thread-safe.
 */
public final class Tenure {
    private final long id;
    private final boolean isRemote;
    private final Platform platform;
    private final Series first;
    private final Series mirror;
    private final Predicate<Witnessed> release;
    private final RecentCheck recentLook;

    /** The last records for whose terms no read can rest on the witnesses any more. */
    private volatile Known released = new Known(Ending.NONE, Ending.NONE);

    /** A tenure, and the witnesses that each of its series names. */
    record Witnessed(long tenure, List<Witness> witnesses) {}

    /** The newest record of each series. A damaged one counts as none. */
    private record Known(Ending first, Ending mirror) {
        boolean ends(long term) {
            return first.ends(term) && mirror.ends(term);
        }

        boolean hasWitnesses() {
            return !first.witnesses().isEmpty() || !mirror.witnesses().isEmpty();
        }

        List<Witness> sureWitnesses() {
            return first.witnesses().stream()
                    .filter(mirror.witnesses()::contains)
                    .toList();
        }
    }

    /**
     * @param isNew whether this process has just drawn its number
     * @param release tries to have one of the witnesses look again before it next vouches
     */
    Tenure(long id, boolean isNew, Store root, Platform platform, IoScheduler io, Predicate<Witnessed> release) {
        String name = HexFormat.of().toHexDigits(id);
        this.id = id;
        this.isRemote = root.isRemote();
        this.platform = platform;
        this.release = release;
        this.recentLook = new RecentCheck(platform);
        this.first = new Series(isNew, root.under(Tenures.FOLDER + name), platform, io);
        this.mirror = new Series(isNew, root.under(Tenures.MIRRORS + name), platform, io);
    }

    public long id() {
        return id;
    }

    /** Whether the term was in force at the last look. Reads nothing. */
    public boolean holds(long term) {
        return first.holds(term) && mirror.holds(term);
    }

    /** Whether it is known that nothing can prove the term any more. Reads nothing. */
    public boolean hasEnded(long term) {
        Known known = known();
        return known.hasWitnesses() ? released.ends(term) : known.ends(term);
    }

    /** For how long whoever ends one of its terms may have to wait for the witnesses. Reads nothing. */
    public Duration longestRelease() {
        return known().hasWitnesses() ? RecentCheck.OUTLASTED_AFTER : Duration.ZERO;
    }

    /** Whether the newest record of either series is damaged, which stops its terms though nobody has set out to. Reads nothing. */
    public boolean isDamaged() {
        return first.known() == null || mirror.known() == null;
    }

    /** Whether it is worth beginning a term in. Reads nothing. */
    boolean isOpen() {
        return first.isOpen() && mirror.isOpen();
    }

    /** For how long this process has known that none of its terms can be proven. Zero while it is open. */
    public Duration sinceEnd() {
        return Collections.max(List.of(first.sinceEnd(), mirror.sinceEnd()));
    }

    /** Learns of all records that were stored before this call. As a rule it takes two small requests. */
    public void look() {
        inBoth(Series::look);
    }

    /** Has {@code wait} require that the term {@link #holds} after a {@link #look} which all tables share. */
    public void prove(long term, SharedRead.Wait wait) {
        first.lookIn(wait);
        mirror.lookIn(wait);
        wait.onlyIf(() -> holds(term));
    }

    /** Ends all its terms. Of the threads that ask for that, one writes. */
    public void end() {
        inBoth(Series::end);
        if (!released.first.endsAll() || !released.mirror.endsAll()) {
            awaitRelease();
        }
    }

    /** Ends one term. Those that wait together share a record. */
    public void revoke(long term) {
        inBoth(series -> series.revoke(term));
        if (!released.ends(term)) {
            awaitRelease();
        }
    }

    /** The records are durable, so any later look finds them. Whoever reaches no witness lets the earlier looks run out. */
    private void awaitRelease() {
        Known known = known();
        long nowNanos = platform.nanoTime();
        long knownNanos = Math.min(nowNanos - first.knownSinceNanos(), nowNanos - mirror.knownSinceNanos());
        long endNanos = nowNanos - knownNanos + RecentCheck.OUTLASTED_AFTER.toNanos();
        if (known.hasWitnesses()
                && endNanos - nowNanos > 0
                && !release.test(new Witnessed(id, known.sureWitnesses()))) {
            platform.sleep(Duration.ofNanos(Math.max(0, endNanos - platform.nanoTime())));
        }
        released = known;
    }

    /** As a witness: whether a recent look found the term in force. Waits for nothing. */
    boolean vouchesFor(long term) {
        recentLook.renewIfDue(() -> {
            look();
            return true;
        });
        return recentLook.holds() && holds(term);
    }

    /** As a witness: only a look that begins from now on counts. */
    void lookAgainFirst() {
        recentLook.forget();
    }

    /** For its own process, which must have stopped asking the earlier witnesses. False if the tenure has ended. */
    boolean name(List<Witness> witnesses) {
        inBoth(series -> series.name(witnesses));
        return isOpen();
    }

    private Known known() {
        return new Known(
                Objects.requireNonNullElse(first.known(), Ending.NONE),
                Objects.requireNonNullElse(mirror.known(), Ending.NONE));
    }

    /** See {@link Series#mend}. */
    void mend() {
        if (!first.mend() || !mirror.mend()) {
            end();
        }
    }

    private void inBoth(Consumer<Series> step) {
        if (isRemote) {
            SideBySide.run(platform, List.of(() -> step.accept(first), () -> step.accept(mirror)));
        } else {
            step.accept(first);
            step.accept(mirror);
        }
    }
}
