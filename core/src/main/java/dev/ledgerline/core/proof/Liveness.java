package dev.ledgerline.core.proof;

import dev.ledgerline.core.io.SharedRead;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotCopy;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.tenure.Panel;
import dev.ledgerline.core.tenure.ReadProof;
import dev.ledgerline.core.tenure.Tenure;
import dev.ledgerline.core.tenure.Tenures;
import dev.ledgerline.core.tenure.Term;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Begins and ends a log's terms, and tells whether one has ended. Until then, nobody has acknowledged or served a slot that
 * its sequencer does not know of. A term ends by a record of its tenure. One of format 4 has a marker and an end record of its
 * own, which only this class and the {@link TermProof} know. Thread-safe.
 */
public final class Liveness {
    /** Background work asks more often, so a coordinator's takeover need not. */
    private static final Duration FORMAT_HOLDS_FOR = Duration.ofSeconds(10);

    private final Log log;
    private final Tenures tenures;
    private final Supplier<TableState> served;
    private volatile @Nullable Tenure lastTenure;

    /** The latest term that was found gone, and so all before it. A write's outcome rests on this, so it never goes back. */
    private volatile Entry.@Nullable Fence gone;

    /** @param served the newest state that this process may serve */
    public Liveness(Log log, Tenures tenures, Supplier<TableState> served) {
        this.log = log;
        this.tenures = tenures;
        this.served = served;
    }

    /** Whether reads may take the word of the term's sequencer without a probe, for all that this process knows. */
    public boolean isInForce(Entry.@Nullable Fence term) {
        return term != null && term.marked() && !isGone(term);
    }

    /** Reads nothing. */
    public boolean isGone(Entry.Fence term) {
        Entry.Fence latest = gone;
        return (latest != null
                        && (term.ordinal() < latest.ordinal() || term.asTerm().equals(latest.asTerm())))
                || (term.tenure() != null && !tenureOf(term.asTerm()).holds(term.term()));
    }

    public synchronized void noteGone(Entry.Fence term) {
        Entry.Fence latest = gone;
        if (latest == null || term.ordinal() >= latest.ordinal()) {
            gone = term;
        }
    }

    /** Asks the store, unless the term is known to be gone. */
    public boolean lasts(Entry.Fence term) {
        return lastsIf(term, () -> isUnended(term.asTerm()));
    }

    /** The same by a look that all tables share, for a term of a tenure. */
    void prove(Entry.Fence term, SharedRead.Wait wait) {
        tenureOf(term.asTerm()).prove(term.term(), wait);
    }

    /** One half of {@link #lasts} in format 4. */
    boolean hasMarker(Entry.Fence term) {
        return lastsIf(term, () -> log.watch(() -> log.markers().hasMarker(term.term())));
    }

    /** The other half. */
    boolean hasNoEndRecord(Entry.Fence term) {
        return lastsIf(term, () -> !log.markers().hasEnded(term.term()));
    }

    /** Asks the store for the next term's fence. If there is one, this term counts as gone. */
    boolean isOfLastTerm(Entry.Fence term) {
        if (log.terms().readFence(term.ordinal() + 1) == null) {
            return true;
        }
        noteGone(term);
        return false;
    }

    private boolean lastsIf(Entry.Fence term, BooleanSupplier question) {
        if (!isGone(term) && question.getAsBoolean()) {
            return true;
        }
        noteGone(term);
        return false;
    }

    /** Whether nobody had set out to end the term when this call began. */
    public boolean isUnended(Term term) {
        return term.tenure() == null
                ? log.watch(() -> log.markers().isUnended(term.id(), tenures.platform()))
                : looked(term).holds(term.id());
    }

    /** Whether durable records end it, and no witness proves it. A term whose marker is absent, or whose record is damaged, has neither this nor {@link #isUnended}. */
    public boolean hasEnded(Term term) {
        return term.tenure() == null
                ? log.markers().hasEnded(term.id())
                : looked(term).hasEnded(term.id());
    }

    /** For how long this process has known that the term's whole tenure has ended. Reads nothing. */
    public Duration sinceEndOfTenure(Term term) {
        return term.tenure() == null ? Duration.ZERO : tenureOf(term).sinceEnd();
    }

    /** By when whoever has ended the term has long written the next fence. Reads nothing. */
    public Duration fencedWithin(@Nullable Term term) {
        if (term == null || term.tenure() == null) {
            return Fences.WRITTEN_WITHIN;
        }
        Tenure tenure = tenureOf(term);
        return tenure.isDamaged() ? Duration.ZERO : Fences.WRITTEN_WITHIN.plus(tenure.longestRelease());
    }

    /** Whether this process's reads may rest on witnesses. */
    public boolean takesWitnesses() {
        return tenures.readProof() == ReadProof.WITNESSES;
    }

    /** Those of a term of this process. Null if it has none. */
    public @Nullable Panel panelOf(Entry.Fence own) {
        return own.tenure() == null || !own.marked() ? null : tenures.panelOf(own.tenure());
    }

    /** Whether the term after that of {@code last} has a tenure. No log goes back to markers. */
    public boolean goesOnInTenure(TableState last) {
        boolean isServed = log.binding().record() != null;
        return last.hasTenure() || tenures.areInUse(isServed ? FORMAT_HOLDS_FOR : Duration.ZERO);
    }

    /** For background work: whether the operator has switched the store since this term began. */
    public boolean isOutdated(Entry.Fence term) {
        return term.tenure() == null && tenures.areInUse(FORMAT_HOLDS_FOR.dividedBy(2));
    }

    /** A new term of this process's tenure. Asks the store nothing. */
    public Term newTenuredTerm() {
        return tenures.newTerm();
    }

    /** Comes before {@link #newTenuredTerm}, which would otherwise waste a fence on a tenure that others have ended. */
    public void lookAtOwnTenure() {
        tenures.lookAtOwn();
    }

    public boolean isOwn(Term term) {
        return term.tenure() != null && tenures.isOwn(term.tenure());
    }

    /** The number of a new term of format 4. */
    public long newMarker() {
        return log.markers().createAny(tenures.platform()::randomLong);
    }

    /** Ends the term, so that no later read takes its sequencer's word, and no later write is confirmed. */
    public void end(Term term) {
        if (term.tenure() == null) {
            log.markers().end(term.id());
        } else {
            tenureOf(term).revoke(term.id());
        }
    }

    /** The same together with all other terms of its tenure, in any table. */
    public void endWithTenure(Term term) {
        if (term.tenure() == null) {
            end(term);
        } else {
            tenureOf(term).end();
        }
    }

    /**
     * For a caller that will wait until the sequencer gives no word, since the record has met this {@code failure}. Throws
     * unless the store is full or, in format 4, has deleted the marker. That wait alone trusts the sequencer's clocks.
     */
    public void endWithoutRecord(Term term, StoreException failure) {
        if (term.tenure() == null) {
            withdraw(term);
        } else if (failure.isDenied() || !StoreException.tellsOfFullStore(failure)) {
            throw failure;
        }
    }

    /** For a term that never began. It ends nothing, since a marker may come back. */
    public void withdraw(Term term) {
        if (term.tenure() == null) {
            log.markers().delete(term.id());
        }
    }

    /** Ends the terms of format 4 that crashed takeovers have left. */
    public void endMarkedTermsBut(long term) {
        log.markers().endAllBut(term);
    }

    /** For the sequencer's background work. */
    public void tend(Entry.Fence own) {
        if (own.tenure() == null) {
            endMarkedTermsBut(own.term());
        }
    }

    /** For the sequencer's audits. */
    void audit(Term term) {
        if (term.tenure() != null) {
            tenures.mend(term.tenure());
        }
    }

    /** For a damaged log: ends the last terms that this process, the log's fences and its copies tell of. */
    public void endAll() {
        TableState known = served.get();
        if (!known.hasTenure()) {
            log.markers().endAll();
        }
        Stream.of(
                        Stream.ofNullable(known.lastTerm()),
                        termOfNewestFence(),
                        log.milestones().reach().lastCopies().stream().map(SlotCopy::term))
                .flatMap(terms -> terms)
                .filter(term -> term.tenure() != null)
                .forEach(this::end);
    }

    private Stream<Term> termOfNewestFence() {
        try {
            log.terms().findLater();
            return Stream.ofNullable(log.terms().readFence(log.terms().newest()))
                    .flatMap(slot -> slot.entries().stream())
                    .flatMap(entry -> entry instanceof Entry.Fence fence ? Stream.of(fence.asTerm()) : Stream.empty());
        } catch (CorruptException damaged) {
            return Stream.empty();
        }
    }

    private Tenure looked(Term term) {
        Tenure tenure = tenureOf(term);
        return tenure.hasEnded(term.id())
                ? tenure
                : log.watch(() -> {
                    tenure.look();
                    return tenure;
                });
    }

    private Tenure tenureOf(Term term) {
        long id = Objects.requireNonNull(term.tenure());
        Tenure tenure = lastTenure;
        if (tenure == null || tenure.id() != id) {
            tenure = tenures.get(id);
            lastTenure = tenure;
        }
        return tenure;
    }
}
