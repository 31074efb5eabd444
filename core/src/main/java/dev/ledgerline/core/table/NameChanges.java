package dev.ledgerline.core.table;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.Decisions;
import dev.ledgerline.core.catalog.FolderLogs;
import dev.ledgerline.core.catalog.FormerNames;
import dev.ledgerline.core.catalog.LateDeletes;
import dev.ledgerline.core.catalog.OccupiedFolders;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.catalog.Rename;
import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.replay.HighestVersion;
import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sequence.TablePin;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.write.commit.KeySearch;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, drops and replaces tables. Each prepares what the name will stand for, seals the log that it stands for now,
 * and publishes the next record. Thread-safe.
 */
final class NameChanges {
    private static final Logger LOG = LoggerFactory.getLogger(NameChanges.class);
    /** Each attempt but the last has seen another change of the name take effect. */
    private static final int ATTEMPTS = 16;
    /** For the drop of a log of format 1 or 2 that could never be read. */
    private static final String UNKNOWN_ID = "unknown";

    private final Store root;
    private final Resources resources;
    private final Catalog catalog;
    private final OpenTables tables;
    private final TableFinder finder;

    /**
     * What a name stood for a moment ago.
     *
     * @param record null if the name has never been used
     * @param table null if the record names no log
     * @param state null if there is no log, or it is damaged
     */
    record Holder(
            @Nullable CatalogRecord record,
            @Nullable OpenTable table,
            @Nullable TableState state,
            @Nullable LedgerlineException damage) {
        /** A log of format 1 or 2 may end with a drop. */
        boolean isTaken() {
            return damage != null || (state != null && state.exists());
        }

        long nextNumber() {
            return record == null ? 0 : record.number() + 1;
        }

        String id() {
            return Objects.requireNonNullElse(
                    damage == null || record == null ? liveId() : record.tableId(), UNKNOWN_ID);
        }

        long version() {
            return state == null ? 0 : state.version();
        }

        @Nullable
        String liveId() {
            return state != null && state.exists() ? state.id() : null;
        }
    }

    NameChanges(Store root, Resources resources, Catalog catalog, OpenTables tables, TableFinder finder) {
        this.root = root;
        this.resources = resources;
        this.catalog = catalog;
        this.tables = tables;
        this.finder = finder;
    }

    /** @param request what tells it from others that are given the same key */
    NameKey keyOf(String name, String request, @Nullable String given) {
        String hash = KeySearch.hashOrMint(request, given, resources.platform());
        return new NameKey(name, hash, given != null, catalog, new Decisions(root, name));
    }

    NameKey sameKeyFor(String name, NameKey key) {
        return new NameKey(name, key.hash(), key.isRepeatable(), catalog, new Decisions(root, name));
    }

    /** See {@link Renames#rename}. Upkeep is scheduled by name. */
    String rename(String from, String to, TablePin pin, @Nullable String key) {
        String id = new Renames(this, catalog).rename(from, to, pin, key);
        new ChangeNotes(root).leave(to);
        return id;
    }

    /** Returns the id of the table that {@code key} has created, now or before. */
    String create(NameKey key, String id, TableDefinition definition) {
        catalog.settleFormat();
        new OccupiedFolders(root).noteRoot(definition.root());
        return attempt(key.name(), holder -> {
            String earlier = key.outcome(holder.state);
            if (earlier != null) {
                return earlier;
            }
            LedgerlineException obstacle = obstacleTo(id, key.name(), holder);
            Placement placement = obstacle != null ? null : place(key.name(), holder.record, definition.root() != null);
            Supplier<LedgerlineException> conflict = () -> obstacle != null ? obstacle : key.refusedBefore(0);
            if (!key.admit("", holder.state, obstacle == null, holder.nextNumber(), conflict) || placement == null) {
                return null;
            }
            OpenTable prepared = tables.prepare(Binding.unpublished(key.name(), placement));
            try {
                prepared.router().send(new Request.Create(key.hash(), id, definition));
            } catch (LedgerlineException e) {
                requireDamage(e);
                // A rival has had the name's folder and was dropped, and somebody has removed it.
                return null;
            }
            CatalogRecord next = CatalogRecord.binding(key.name(), holder.record, placement, id, key.hash());
            key.carryOver(holder.state);
            CatalogRecord winner = publish(holder, next, null, Long.MAX_VALUE);
            if (winner.equals(next)) {
                prepared.log().binding().publishedAs(catalog, next);
                prepared.log().takeover().announce();
                tables.adopt(prepared);
            } else {
                discard(placement);
            }
            return winner.key().equals(key.hash()) ? winner.tableId() : null;
        });
    }

    /**
     * Returns the id of the table that {@code key} has dropped, now or before.
     *
     * @param version if given, it conflicts unless that is the table's newest
     */
    String drop(NameKey key, TablePin pin, @Nullable Long version) {
        return key.keepingRefusal(pin, ":" + version, () -> attemptDrop(key, pin, version));
    }

    private String attemptDrop(NameKey key, TablePin pin, @Nullable Long version) {
        return attempt(key.name(), holder -> {
            String earlier = key.outcome(holder.state);
            if (earlier != null) {
                return earlier;
            } else if (!meets(key, holder, pin) || holder.record == null) {
                return null;
            } else if (version != null && holder.damage != null) {
                throw holder.damage;
            }
            String id = holder.id();
            if (!admitDrop(key, holder, version)) {
                return null;
            }
            pin.require(id);
            key.carryOver(holder.state);
            CatalogRecord winner = publish(holder, holder.record.dropping(id, key.hash()), version, Long.MAX_VALUE);
            return winner.key().equals(key.hash()) ? id : null;
        });
    }

    /** Throws unless the name stands for the table, and the log, that the request means. See {@link NameKey#meets}. */
    boolean meets(NameKey key, Holder holder, TablePin pin) {
        boolean isThere = holder.isTaken() && pin.allows(holder.id());
        if (isThere && holder.damage == null && holder.table != null) {
            holder.table.log().positions().require(pin.stated());
        }
        return key.meets(pin.isGiven() ? ":" + pin.id() : "", isThere, holder.nextNumber(), () -> {
            if (holder.isTaken()) {
                pin.check(holder.id());
            }
            return finder.notFound(key.name(), holder.record);
        });
    }

    private static boolean admitDrop(NameKey key, Holder holder, @Nullable Long version) {
        if (version == null) {
            return key.reserve(holder.nextNumber());
        }
        boolean isMet = version == holder.version();
        return key.admit(
                ":" + version,
                holder.state,
                isMet,
                holder.version() > version,
                holder.nextNumber(),
                () -> isMet
                        ? key.refusedBefore(version)
                        : LedgerlineException.conflict(
                                "The table %s is at version %d, not %d, and was not dropped."
                                        .formatted(key.name(), holder.version(), version),
                                holder.version()));
    }

    /** Frees the name in the catalog too, if its log ends with a drop of format 1 or 2. */
    void finishOldDrop(String name) {
        attempt(name, holder -> {
            if (holder.record != null && holder.state != null && holder.state.identity() != null && !holder.isTaken()) {
                NameKey key = keyOf(name, "drop", null);
                key.carryOver(holder.state);
                publish(holder, holder.record.dropping(holder.state.id(), key.hash()), null, Long.MAX_VALUE);
            }
            return holder;
        });
    }

    /** See {@link Ledger#bind}. */
    void bind(NameKey key, @Nullable CatalogRecord expected, Placement placement, String id, long highestOldVersion) {
        CatalogRecord next = CatalogRecord.binding(key.name(), expected, placement, id, key.hash());
        Holder holder = attempt(key.name(), found -> found);
        CatalogRecord winner;
        if (holder.nextNumber() == next.number()) {
            new FolderLogs(placement.folder(root)).shutOutOldFormats();
            key.carryOver(holder.state);
            winner = publish(holder, next, null, highestOldVersion);
        } else {
            winner = catalog.read(key.name(), next.number());
        }
        if (winner == null || !winner.key().equals(key.hash())) {
            throw LedgerlineException.conflict(
                    "The table " + key.name() + " was created, dropped or replaced meanwhile, and is left as it is.",
                    holder.version());
        }
    }

    /** See {@link Ledger#highestVersion}. */
    long highestVersion(String name) {
        Holder holder = attempt(name, found -> found);
        if (holder.damage == null || holder.table == null) {
            return holder.isTaken() ? holder.version() : -1;
        }
        TableLog table = holder.table.log();
        return Math.max(
                table.highestVersionSeen(), HighestVersion.of(table.storage().store(), table.log(), table.roots()));
    }

    /** Runs {@code change} on what the name stands for, and again while it returns null or that has changed. */
    <T> T attempt(String name, Function<Holder, @Nullable T> change) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            try {
                T result = change.apply(holderOf(name));
                if (result != null) {
                    return result;
                }
            } catch (TableEndedException e) {
                LOG.debug("Looking at {} again: {}", name, e.detail());
            }
        }
        throw LedgerlineException.busy(
                "The table " + name + " keeps being created and dropped. Nothing was written. Try again.");
    }

    private Holder holderOf(String name) {
        CatalogRecord record = catalog.newest(name);
        if (record == null && finder.migrateLate(name)) {
            record = catalog.newest(name);
        }
        if (record == null || record.placement() == null) {
            return new Holder(record, null, null, null);
        }
        OpenTable table = tables.use(record);
        try {
            return new Holder(
                    record, table, table.log().served(table.log().head().current()), null);
        } catch (LedgerlineException e) {
            requireDamage(e);
            return new Holder(record, table, null, e);
        }
    }

    private static void requireDamage(LedgerlineException failure) {
        if (failure.code() != ErrorCode.CORRUPT) {
            throw failure;
        }
    }

    /** Ends the holder's log on the conditions of a {@link Request.Seal}, and returns the record that follows it. */
    CatalogRecord publish(Holder holder, CatalogRecord next, @Nullable Long version, long highestVersion) {
        Rename reservation = holder.record == null ? null : holder.record.reservation();
        if (reservation != null) {
            settle(reservation);
        }
        return publishSettled(holder, next, version, highestVersion);
    }

    /** The same for a caller that has {@linkplain #settle settled} the holder's reservation, if it has one. */
    CatalogRecord publishSettled(Holder holder, CatalogRecord next, @Nullable Long version, long highestVersion) {
        boolean isSealed = false;
        if (holder.table != null && holder.state != null && holder.state.identity() != null) {
            try {
                holder.table.router().send(new Request.Seal(next, holder.liveId(), version, highestVersion));
                isSealed = true;
            } catch (LedgerlineException e) {
                CatalogRecord winner = successorAfter(e, next);
                if (winner != null) {
                    return winner;
                } else if (e.code() == ErrorCode.NOT_FOUND) {
                    throw new TableEndedException(next.name());
                } else if (e.code() != ErrorCode.CORRUPT || version != null || next.departure() != null) {
                    throw e;
                }
            }
        }
        try {
            if (holder.table != null && !isSealed) {
                holder.table.log().head().liveness().endAll();
            }
            return holder.table == null
                    ? catalog.publish(holder.record, next)
                    : holder.table.log().binding().end(next);
        } catch (LedgerlineException e) {
            throw outcomeUnknown(e);
        }
    }

    /** Afterwards the rename has its record under the new name, or can never take effect. */
    void settle(Rename rename) {
        attempt(rename.from(), source -> {
            if (source.table != null && source.nextNumber() == rename.fromNumber()) {
                if (source.damage != null) {
                    throw source.damage;
                }
                try {
                    source.table.router().send(new Request.CancelRenames());
                } catch (LedgerlineException e) {
                    // A peer's answer keeps only its code.
                    throw e.code() == ErrorCode.NOT_FOUND ? new TableEndedException(rename.from()) : e;
                }
            }
            return source;
        });
        catalog.newest(rename.to());
    }

    /** Whoever met the seal may have published it, whatever became of the reply. */
    private @Nullable CatalogRecord successorAfter(LedgerlineException failure, CatalogRecord next) {
        try {
            return failure.code() == ErrorCode.CONFLICT ? null : catalog.read(next.name(), next.number());
        } catch (StoreException e) {
            throw failure.code() == ErrorCode.OUTCOME_UNKNOWN ? failure : e;
        }
    }

    /** Chooses where a new table will lie. The name's own folder goes to its first table, unless it holds another's files. */
    private Placement place(String name, @Nullable CatalogRecord last, boolean hasRoot) {
        Placement placement = Placement.fresh(name, last == null && isVacant(name, hasRoot), resources.platform());
        if (!new FolderLogs(placement.folder(root)).shutOutOldFormats()) {
            return place(name, last, hasRoot);
        }
        LateDeletes.outwait(root, resources.platform());
        return placement;
    }

    /** Refuses to make an empty table in the place of one that somebody has copied into the store. */
    private boolean isVacant(String name, boolean hasRoot) {
        FolderLogs folder = new FolderLogs(root.under(name));
        if (folder.logs().stream()
                .anyMatch(incarnation -> finder.unnamed().hasCommits(name, new Placement(name, incarnation)))) {
            throw catalog.newest(name) != null
                    ? new TableEndedException(name)
                    : LedgerlineException.badRequest(finder.unnamed().remedy(name, name) + " No table was created.");
        }
        OccupiedFolders occupied = new OccupiedFolders(root);
        return !folder.hasOldLog() && !occupied.contains(name) && !(hasRoot && occupied.hasFiles(name));
    }

    /** Deletes a prepared log that has lost the race for its record. Nothing names it, so a failure costs only room. */
    private void discard(Placement placement) {
        Store log = placement.logFolder(root);
        try {
            log.delete(Listing.of(log, "").toList());
        } catch (StoreException e) {
            LOG.debug("{} is left behind: {}", log.location(), e.detail());
        }
    }

    /** Why the table with this id cannot have the name, or null if it can. */
    @Nullable
    LedgerlineException obstacleTo(String id, String name, Holder holder) {
        if (holder.isTaken()) {
            return exists(holder);
        }
        return holder.record == null ? null : sinkInTheWayOf(id, name);
    }

    /** See {@link Ledger#requireNoSinkUnderFormerName}. */
    void requireNoSinkUnderFormerName(String name) {
        Optional<LedgerlineException> obstacle = attempt(name, holder -> Optional.ofNullable(sinkInTheWayOf("", name)));
        if (obstacle.isPresent()) {
            throw obstacle.get();
        }
    }

    private @Nullable LedgerlineException sinkInTheWayOf(String id, String name) {
        FormerNames.Found renamed = FormerNames.follow(catalog, name).orElse(null);
        if (renamed == null || renamed.name().equals(name) || id.equals(renamed.tableId()) || !mayHaveSink(renamed)) {
            return null;
        }
        return LedgerlineException.conflict(
                ("The table %1$s was renamed, but takes Iceberg's appends. A Kafka Connect sink that writes to it as %1$s would drop its next batch if another table had that name."
                                + " Nothing was written. Stop any such sink once all its records have arrived, and set %2$s=false on the renamed table until the name is taken.")
                        .formatted(name, TableProperties.ICEBERG_APPENDS),
                0);
    }

    /** Until its first commit, a sink looks like any reader. */
    private boolean mayHaveSink(FormerNames.Found table) {
        try {
            MarkedVersion newest =
                    new Table(table.name(), table.tableId(), null, finder, this).describeWithMarks(At.newest());
            return newest.takesAppends();
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.NOT_FOUND) {
                throw new TableEndedException(table.name());
            }
            requireDamage(e);
            return false;
        }
    }

    private static LedgerlineException exists(Holder holder) {
        String name = Objects.requireNonNull(holder.record).name();
        String damage = holder.damage == null ? "" : " " + holder.damage.detail();
        return LedgerlineException.conflict("The table " + name + " exists already." + damage, holder.version());
    }

    private static LedgerlineException outcomeUnknown(LedgerlineException cause) {
        return new LedgerlineException(
                ErrorCode.OUTCOME_UNKNOWN,
                "The store did not confirm the catalog's record (" + cause.detail()
                        + "). Repeat the request with the same Idempotency-Key to find out.",
                cause);
    }
}
