package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import java.util.List;
import java.util.function.Consumer;

/** Something that wants into the log. */
@FunctionalInterface
public interface Proposal {
    /** Look-ups of paths that {@link #decide} may do: about a millisecond's worth. */
    long QUICK_PROBES = 20_000;

    /**
     * The entries to append to {@code draft}; none if there is nothing to do. Runs inside the sequencer, so it must be
     * quick. The draft may hold entries that never become durable, so it must leave nothing behind that rests on them.
     *
     * @throws LedgerlineException to refuse, which is passed on only once the draft is known to be true
     */
    List<Entry> decide(TableState draft);

    /** Does the slow work against a recent state, on the proposer's thread. */
    default void prepare(TableState recent) {}

    /** Whether {@link #decide} would be quick. If not, {@link #prepare} gets another go. A small proposal is decided in the end anyway. */
    default boolean isPreparedFor(TableState draft) {
        return true;
    }

    /** Whether what {@link #decide} has entered in the log is a refusal. What its sender does about that may block. */
    default boolean isRefusal() {
        return false;
    }

    /** Whether this goes before those that are waiting, because they in turn wait for it when it falls behind. */
    default boolean isUpkeep() {
        return false;
    }

    /** A proposal whose reads of the store {@code prepare} does ahead. */
    static Proposal of(Consumer<TableState> prepare, Proposal decide) {
        return new Proposal() {
            @Override
            public void prepare(TableState recent) {
                prepare.accept(recent);
            }

            @Override
            public List<Entry> decide(TableState draft) {
                return decide.decide(draft);
            }
        };
    }

    /** {@linkplain #isUpkeep Upkeep} that holds whatever the draft is. */
    static Proposal upkeep(List<Entry> entries) {
        return new Proposal() {
            @Override
            public List<Entry> decide(TableState draft) {
                return entries;
            }

            @Override
            public boolean isUpkeep() {
                return true;
            }
        };
    }

    /** Whether this must come first in its slot, with none in flight, so that its draft holds only what is durable. */
    default boolean opensSlot() {
        return false;
    }
}
