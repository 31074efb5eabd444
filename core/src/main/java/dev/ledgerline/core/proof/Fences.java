package dev.ledgerline.core.proof;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.tenure.Term;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Ends terms. A term's slots have names of their own, so its sequencer can always store more. Which of them are in the
 * log is settled by the next term's fence, whose writer reads the log only once the term has ended. Thread-safe.
 */
public final class Fences {
    /** Whoever has ended a term has long written its fence by then, unless it waits for witnesses. */
    public static final Duration WRITTEN_WITHIN = Duration.ofSeconds(1);

    private static final Duration LOOKS_APART = Duration.ofMillis(25);

    private final Log log;
    private final Platform platform;
    private final LogCheck check;
    private final Liveness liveness;
    private final Supplier<TableState> look;
    private volatile Predicate<Entry.Fence> hasNoHeir = term -> false;

    /** @param look reads the log to its end */
    public Fences(Log log, Platform platform, LogCheck check, Liveness liveness, Supplier<TableState> look) {
        this.log = log;
        this.platform = platform;
        this.check = check;
        this.liveness = liveness;
        this.look = look;
    }

    /** Returns false if a rival came first. {@code end} must have been read after its term had ended. */
    public boolean write(TableState end, Entry.Fence fence) {
        return create(end, fence, List.of(fence));
    }

    /** The same for a term that nobody leads, so that any coordinator takes over at once. */
    public boolean writeVacant(TableState end, long ordinal) {
        Term term = liveness.goesOnInTenure(end) ? liveness.newTenuredTerm() : new Term(platform.randomLong(), null);
        Entry.Fence fence = Entry.Fence.of(term, "", false, ordinal);
        return create(end, fence, List.of(fence, new Entry.Resigned()));
    }

    /** Names the sequencers for whose successor nobody need wait. Only speed depends on it. */
    public void expectNoHeirOf(Predicate<Entry.Fence> hasNoHeir) {
        this.hasNoHeir = hasNoHeir;
    }

    /** Whether the log has the last slot of {@code found}, whose term is gone. Writes the next fence if nobody else does. */
    public boolean awaitVerdict(TableState found) {
        long ordinal = found.termOrdinal();
        Term last = found.lastTerm();
        Duration waited = last == null ? Duration.ZERO : liveness.sinceEndOfTenure(last);
        Duration patience = found.sequencer() != null && hasNoHeir.test(found.sequencer())
                ? Duration.ZERO
                : liveness.fencedWithin(last).minus(waited);
        long deadlineNanos = platform.nanoTime() + patience.toNanos();
        while (true) {
            boolean isKnown = log.terms().newest() > ordinal;
            Slot next = log.terms().readFence(ordinal + 1);
            if (next != null) {
                if (!Objects.equals(next.digest(), found.digest())) {
                    throw log.lacks(LogCheck.lastOf(found));
                }
                return next.number() > found.slot();
            } else if (isKnown) {
                throw CorruptException.missing(SlotName.ofFence(ordinal + 1).objectName());
            } else if (platform.nanoTime() - deadlineNanos < 0) {
                platform.sleep(LOOKS_APART);
            } else {
                end(ordinal, found);
            }
        }
    }

    private void end(long ordinal, TableState found) {
        Term last = found.lastTerm();
        Term unended = last == null || liveness.hasEnded(last) ? null : last;
        TableState end = look.get();
        if (end.termOrdinal() <= ordinal) {
            // A fence must not hide a loss.
            check.requireUnlessFenced(LogCheck.lastOf(found), ordinal);
            if (check.corroborate(end)) {
                // The caller comes again, and then the log is read to its new end.
                return;
            }
            if (end.slot() < 0 || end.termOrdinal() < ordinal) {
                throw CorruptException.missing(SlotName.ofFence(ordinal).objectName());
            }
            if (unended == null) {
                writeVacant(end, ordinal + 1);
            } else {
                liveness.end(unended);
            }
        }
    }

    private boolean create(TableState end, Entry.Fence fence, List<Entry> entries) {
        return log.contend(
                fence.ordinal(),
                new Slot(
                        fence.term(),
                        end.digest(),
                        end.slot() + 1,
                        end.version(),
                        end.version(),
                        end.timeMillis(),
                        0,
                        entries));
    }
}
