package dev.ledgerline.core.table;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sequence.TablePin;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the log and the version that a call of a {@link Table} is answered from. Thread-safe. */
final class TableResolver {
    private final String name;
    private final TablePin pin;
    private final TableFinder finder;
    private volatile @Nullable Served served;

    /** The log that the name stood for when this handle last looked, as this handle sees it. */
    record Served(OpenTable shared, TableLog table, Commits commits, CommitHistory history) {}

    TableResolver(String name, TablePin pin, @Nullable OpenTable found, TableFinder finder) {
        this.name = name;
        this.pin = pin;
        this.finder = finder;
        this.served = found == null ? null : serve(found);
    }

    /** Looks nothing up. */
    @Nullable
    Served last() {
        return served;
    }

    interface VersionWork<T> {
        T apply(TableLog table, TableState head, TableState state);
    }

    <T> T atVersion(At at, VersionWork<T> work) {
        return serving(on -> {
            on.shared.recovery().checkOnce();
            return withHead(on, head -> atVersion(on.table, head, at, state -> work.apply(on.table, head, state)));
        });
    }

    static <T> T atVersion(TableLog table, TableState head, At at, Function<TableState, T> work) {
        if (at.isNewest()) {
            return work.apply(head);
        }
        return table.at(head, versionAt(table, head, at), state -> {
            table.versions().requireRetained(head, state);
            return work.apply(state);
        });
    }

    /** For any but the newest. */
    static long versionAt(TableLog table, TableState head, At at) {
        return at.tag() != null
                ? head.taggedVersion(at.tag())
                : at.version() != null
                        ? at.version()
                        : table.versions().at(head, Objects.requireNonNull(at.timestamp()));
    }

    <T> T withHead(BiFunction<Served, TableState, T> work) {
        return serving(on -> withHead(on, head -> work.apply(on, head)));
    }

    private static <T> T withHead(Served on, Function<TableState, T> work) {
        return on.shared.recovery().around(() -> work.apply(on.table.current()));
    }

    /** The log of this handle's table, which has just been seen to exist. */
    Served resolved() {
        return serving(on -> {
            on.table.current();
            return on;
        });
    }

    /** The same for work that reads the log itself. */
    Served resolvedOnce() {
        Served on = served();
        TableState known = on.table.head().peek();
        return known.exists() && known.id().equals(pin.id()) ? on : resolved();
    }

    /** Starts again if the log has ended. The pin then keeps a call that was meant for its table from the next. */
    <T> T serving(Function<Served, T> work) {
        while (true) {
            Served on = served();
            try {
                return work.apply(on);
            } catch (LedgerlineException e) {
                // The folder of a table that has ended may be removed at any moment, with its seal.
                boolean mayHaveEnded = e instanceof TableEndedException || e.code() == ErrorCode.CORRUPT;
                if (!mayHaveEnded) {
                    throw e;
                } else if (on.table.binding().isInForce()) {
                    requireMeant(on.table.binding().record());
                    throw e;
                }
            }
        }
    }

    /** The damage of a table is no answer to a call that is meant for an earlier one. */
    private void requireMeant(@Nullable CatalogRecord record) {
        if (record != null && record.tableId() != null && !record.isInPlace()) {
            pin.check(record.tableId());
        }
    }

    Served served() {
        Served on = served;
        if (on == null || on.table.binding().hasEnded()) {
            on = serve(finder.require(name));
            served = on;
        }
        finder.noteUse(on.shared);
        return on;
    }

    private Served serve(OpenTable shared) {
        TableLog table = shared.log().pinned(pin);
        return new Served(shared, table, shared.commits(table), new CommitHistory(table));
    }
}
