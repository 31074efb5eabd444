package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.Rename;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TablePin;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a table another name: reserves that, seals the log for the old one, and publishes both. Thread-safe. */
record Renames(NameChanges names, Catalog catalog) {
    /** Returns the id of the table that the key has renamed, now or before. */
    String rename(String from, String to, TablePin pin, @Nullable String given) {
        if (from.equals(to)) {
            throw LedgerlineException.badRequest("The table is named " + to + " already.");
        }
        NameKey key = names.keyOf(from, "rename " + from + " " + to, given);
        String id = key.keepingRefusal(
                pin,
                "",
                () -> names.attempt(from, source -> {
                    String earlier = key.outcome(source.state());
                    if (earlier != null) {
                        return earlier;
                    } else if (source.damage() != null) {
                        throw source.damage();
                    }
                    CatalogRecord record = source.record();
                    TableState state = source.state();
                    if (!names.meets(key, source, pin) || record == null || state == null) {
                        return null;
                    }
                    pin.require(state.id());
                    if (!key.reserve(source.nextNumber())) {
                        return null;
                    }
                    Rename rename = reserve(names.sameKeyFor(to, key), record, state);
                    key.carryOver(state);
                    CatalogRecord departure =
                            record.dropping(state.id(), key.hash()).with(rename);
                    return names.publish(source, departure, null, Long.MAX_VALUE)
                                    .equals(departure)
                            ? state.id()
                            : null;
                }));
        // Whoever looks at the new name publishes its record.
        LedgerlineException.afterWriting(
                "The table was renamed to " + to, () -> Optional.ofNullable(catalog.newest(to)));
        return id;
    }

    /** All copies of a request share one reservation, so none takes effect once it has been cancelled. */
    private Rename reserve(NameKey key, CatalogRecord source, TableState state) {
        return names.attempt(key.name(), target -> {
            CatalogRecord made = key.record();
            if (made == null) {
                LedgerlineException obstacle = names.obstacleTo(state.id(), key.name(), target);
                Supplier<LedgerlineException> conflict =
                        () -> obstacle != null ? obstacle : key.refusedBefore(state.version());
                if (!key.admit("", target.state(), obstacle == null, target.nextNumber(), conflict)) {
                    return null;
                }
                key.carryOver(target.state());
                Rename rename = new Rename(
                        source.name(),
                        source.number() + 1,
                        key.name(),
                        target.nextNumber() + 1,
                        Objects.requireNonNull(source.placement()),
                        slotAfterSettling(target.record(), source, state));
                made = names.publishSettled(
                        target,
                        CatalogRecord.reserving(target.record(), rename, state.id(), key.hash()),
                        null,
                        Long.MAX_VALUE);
            }
            return made.key().equals(key.hash()) ? made.rename() : null;
        });
    }

    /** Cancelling an earlier rename of the same table would void this one too, unless it has seen that slot. */
    private long slotAfterSettling(@Nullable CatalogRecord target, CatalogRecord source, TableState state) {
        Rename earlier = target == null ? null : target.reservation();
        if (earlier == null) {
            return state.slot();
        }
        names.settle(earlier);
        return names.attempt(
                        source.name(),
                        now -> now.nextNumber() == source.number() + 1
                                ? Objects.requireNonNullElse(now.state(), state)
                                : state)
                .slot();
    }
}
