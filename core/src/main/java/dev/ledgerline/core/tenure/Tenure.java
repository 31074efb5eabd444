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
import java.util.function.Consumer;

/**
 * What this process knows of one tenure, for all tables. A tenure has no object until somebody ends one of its terms. From
 * then on it has two {@link Series} of records, which know nothing of each other. A term is in force while both hold it, and
 * has ended once both say so. So either is enough if the store loses a record of the other. Thread-safe.
 */
public final class Tenure {
    private final long id;
    private final boolean isRemote;
    private final Platform platform;
    private final Series first;
    private final Series mirror;

    /** @param isNew whether this process has just drawn its number */
    Tenure(long id, boolean isNew, Store root, Platform platform, IoScheduler io) {
        String name = HexFormat.of().toHexDigits(id);
        this.id = id;
        this.isRemote = root.isRemote();
        this.platform = platform;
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

    /** Whether durable records are known to have ended the term. Reads nothing. */
    public boolean hasEnded(long term) {
        return first.hasEnded(term) && mirror.hasEnded(term);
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
    }

    /** Ends one term. Those that wait together share a record. */
    public void revoke(long term) {
        inBoth(series -> series.revoke(term));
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
