package dev.ledgerline.core.sequence;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.RecordKind;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Transitions;
import dev.ledgerline.core.run.RunId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The next slot, as proposals are decided on it one after another. Not thread-safe. */
final class Draft {
    private static final int MAX_PROPOSALS = 256;
    private static final long MAX_BYTES = 512 << 10;
    /** More than a slot takes beside its entries. */
    private static final long FRAME_BYTES = 1024;

    private final Transitions transitions;
    private final TableState base;
    private final List<Ticket> tickets = new ArrayList<>();
    private final List<Entry> entries = new ArrayList<>();
    private TableState state;
    private long bytes;
    private @Nullable Forgetting forgetting;

    Draft(Transitions transitions, TableState base, long term) {
        this.transitions = transitions;
        this.base = base;
        this.state = base.inNextSlot(new Slot.Stamp(term, base.digest()));
    }

    /** A root is the state at the end of a slot, so a version that gets one ends its slot. So does forgetting keys. */
    boolean isFull() {
        return tickets.size() >= MAX_PROPOSALS
                || bytes >= MAX_BYTES
                || forgetting != null
                || state.sequencer() == null
                || state.exists() != base.exists()
                || (state.version() != base.version()
                        && state.version() % state.definition().checkpointInterval() == 0);
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** A proposal whose entries could not be read back from the store is refused here, alone. */
    void decide(Ticket ticket) {
        tickets.add(ticket);
        try {
            ticket.bounced = ticket.mayBounce && !ticket.proposal.isPreparedFor(state);
            List<Entry> decided =
                    ticket.bounced ? List.of() : state.features().announcedFor(ticket.proposal.decide(state));
            TableState next = state;
            long nextBytes = bytes;
            for (Entry entry : decided) {
                nextBytes += Envelope.measure(entry, Entry.class);
                next = transitions.apply(next, entry);
            }
            Envelope.requireReadable(FRAME_BYTES + nextBytes);
            if (decided.stream().anyMatch(Draft::forgetsKeys)) {
                forgetting = new Forgetting(next.slot(), state.id(), newestKeyMissingFrom(next));
            }
            bytes = nextBytes;
            entries.addAll(decided);
            state = next;
        } catch (RuntimeException e) {
            ticket.failure = e;
        }
    }

    @Nullable
    Forgetting forgetting() {
        return forgetting;
    }

    private long newestKeyMissingFrom(TableState next) {
        List<RunId> kept = DatedRun.ids(next.layout().keys());
        return state.layout().keys().stream()
                .filter(run -> !kept.contains(run.id()))
                .mapToLong(DatedRun::newestVersion)
                .max()
                .orElse(state.version());
    }

    private static boolean forgetsKeys(Entry entry) {
        return entry instanceof Entry.RecordsRewritten records
                && records.shelf() == RecordKind.KEYS
                && records.outputs().isEmpty();
    }

    List<Ticket> tickets() {
        return tickets;
    }

    TableState base() {
        return base;
    }

    /** The state that the next draft builds on. */
    TableState result() {
        return isEmpty() ? base : state;
    }

    Slot toSlot(long term, long lastConfirmed) {
        return new Slot(
                term,
                base.digest(),
                state.slot(),
                base.version(),
                state.version(),
                state.timeMillis(),
                (int) (base.slot() - lastConfirmed),
                entries);
    }
}
