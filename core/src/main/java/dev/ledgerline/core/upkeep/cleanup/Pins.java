package dev.ledgerline.core.upkeep.cleanup;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PinInfo;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sequencer's side of pins, for one term. Each step may be asked for twice. Thread-safe.
 *
 * <p>Time only chooses when an abandoned pin leaves the log. Whether a pin still holds is always the log's answer.
 */
public final class Pins {
    private static final Logger LOG = LoggerFactory.getLogger(Pins.class);
    private static final Pattern ID = Pattern.compile("[A-Za-z0-9_-]{1,64}");
    private static final int MAX_PINS = 64;

    private final TableLog table;

    /** When each pin was last renewed, or first seen in this term. */
    private final Map<String, Long> renewedNanos = new ConcurrentHashMap<>();

    public Pins(TableLog table) {
        this.table = table;
    }

    public static String checkedId(String id) {
        if (!ID.matcher(id).matches()) {
            throw LedgerlineException.badRequest("A pin's id has 1 to 64 letters, digits, '_' and '-'.");
        }
        return id;
    }

    /** Pins the newest version, unless this id has a pin. Returns the pin's version. */
    public long pin(String tableId, String id, boolean holdsFiles) {
        return versionAfter(tableId, id, draft -> {
            if (draft.upkeep().pins().size() >= MAX_PINS) {
                throw LedgerlineException.busy(
                        "The table has " + MAX_PINS + " pins and holds. Wait for a backup or a statement to end.");
            }
            return List.of(new Entry.Pinned(id, draft.version(), holdsFiles));
        });
    }

    /** Returns the pin's version, once the log is known to have held the pin during this call. */
    public long renew(String tableId, String id) {
        return versionAfter(tableId, id, draft -> {
            throw LedgerlineException.notFound("The pin " + id + " was released, or lapsed after "
                    + PinInfo.LAPSES_AFTER.toSeconds() + " s without a renewal.");
        });
    }

    public void release(String tableId, String id) {
        table.sequencer().submit(draft -> {
            table.requireSame(draft, tableId);
            return draft.pin(id).isPresent() ? List.of(new Entry.Unpinned(id)) : List.of();
        });
    }

    /** Releases those that nobody renews. */
    public void tend() {
        TableState state = table.head().peek();
        renewedNanos.keySet().removeIf(id -> state.pin(id).isEmpty());
        for (Entry.Pinned pin : state.upkeep().pins()) {
            if (nowNanos() - renewedNanos.computeIfAbsent(pin.id(), id -> nowNanos())
                    >= PinInfo.LAPSES_AFTER.toNanos()) {
                LOG.info("The pin of version {} of {} has lapsed.", pin.version(), table.name());
                release(state.id(), pin.id());
            }
        }
    }

    private long versionAfter(String tableId, String id, Proposal ifAbsent) {
        AtomicLong version = new AtomicLong();
        table.sequencer().submit(draft -> {
            table.requireSame(draft, tableId);
            Optional<Entry.Pinned> pin = draft.pin(id);
            version.set(pin.map(Entry.Pinned::version).orElse(draft.version()));
            return pin.isPresent() ? List.of() : ifAbsent.decide(draft);
        });
        renewedNanos.put(id, nowNanos());
        return version.get();
    }

    private long nowNanos() {
        return table.storage().platform().nanoTime();
    }
}
