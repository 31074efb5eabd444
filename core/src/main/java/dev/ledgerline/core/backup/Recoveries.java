package dev.ledgerline.core.backup;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.RecoveryInfo;
import dev.ledgerline.api.RecoveryRequest;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.MarkedVersion;
import dev.ledgerline.core.write.commit.KeySearch;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's side of the recoveries of one name. It chooses the folder that the caller {@linkplain Recover fills},
 * and reads and writes no other. Each call may be repeated, at any coordinator. Thread-safe.
 */
public final class Recoveries {
    private static final Pattern ID = Pattern.compile("[0-9a-f]{16}");

    /** One version is always skipped, so whoever follows the old table's commits meets a gap, and not all files as new. */
    private static final long GAP = 2;

    /** The room that a busy table gets for its last commits. It grows fourfold each time that it was too little. */
    private static final long FIRST_MARGIN = 256;

    private static final int ATTEMPTS = 8;

    private final Ledger ledger;
    private final Store root;
    private final Resources resources;
    private final Catalog catalog;
    private final String name;

    public Recoveries(Ledger ledger, String name) {
        this.ledger = ledger;
        this.root = ledger.store();
        this.resources = ledger.resources();
        this.catalog = new Catalog(root, resources);
        this.name = Ledger.requireName(name);
    }

    /** Gives the folder of an earlier attempt with this source, if there is one. */
    public RecoveryInfo begin(RecoveryRequest request) {
        String source = KeySearch.hash(request.source());
        ledger.rebuildRecordIfLost(name);
        // Asking also finishes a drop or a recovery whose process died after its seal.
        boolean wasTaken = isTaken();
        boolean replaces = request.replace() || request.discard() != null;
        CatalogRecord last = catalog.newest(name);
        if (!replaces && last != null && last.placement() != null && (wasTaken || isTaken())) {
            throw taken(last.placement(), source);
        }
        Long lastOldVersion = replaces ? lastOldVersion(last, request.source(), request.discard()) : null;
        if (request.replace() && request.discard() == null) {
            ifSound(() -> ledger.table(name).describeWithMarks(At.newest())).ifPresent(this::requireNoSink);
        }
        if (last != null && last.placement() == null) {
            ledger.requireNoSinkUnderFormerName(name);
        }
        for (String folder : root.folders("")) {
            String id = folder.substring(Math.max(0, folder.length() - 16));
            if (ID.matcher(id).matches()
                    && placementOf(id).location().equals(folder)
                    && canGoOn(id, last, source, lastOldVersion)) {
                return info(placementOf(id), null, last);
            }
        }
        Platform platform = resources.platform();
        Placement placement = Placement.fresh(name, false, platform);
        new Intent(last, source, new UUID(platform.randomLong(), platform.randomLong()).toString(), lastOldVersion)
                .writeTo(placement.logFolder(root));
        return info(placement, null, last);
    }

    /** Makes a folder that has been filled the table of this name, unless the name has changed hands since it was chosen. */
    public RecoveryInfo publish(String id) {
        Placement placement = placementOf(id);
        Intent intent = ID.matcher(id).matches() ? Intent.in(placement.logFolder(root)) : null;
        if (intent == null) {
            throw LedgerlineException.notFound("There is no such recovery of " + name + ".");
        }
        Prepared prepared = Prepared.in(placement.logFolder(root));
        if (prepared == null) {
            throw new LedgerlineException(
                    ErrorCode.CONFLICT, "The copy is not finished. Nothing was written. Run recover again.");
        }
        TableImage image = prepared.image();
        FirstSlots log = new FirstSlots(root, name, placement, resources);
        long earlier =
                Math.max(Math.max(image.version(), prepared.highestVersion()), lastVersionBeforeDrop(intent.follows()));
        long lastOldVersion = Boolean.TRUE.equals(prepared.ofServedTable())
                ? image.version()
                : Objects.requireNonNullElse(intent.lastOldVersion(), Long.MAX_VALUE);
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            // Asked first, so that it is the old table's even if another copy of this call publishes meanwhile.
            long highest = ledger.highestVersion(name);
            long sound = highest < 0 ? -1 : soundVersion();
            if (isPublished(placement, intent)) {
                return info(placement, log.firstVersion(), intent.follows());
            } else if (sound > lastOldVersion) {
                throw new LedgerlineException(
                        ErrorCode.CONFLICT,
                        "The table " + name + " has had commits after version " + lastOldVersion
                                + ", which this recovery"
                                + " would drop, so it is left as it is. Stop its writers and run recover again. The unused"
                                + " copy lies in " + placement.folder(root).location() + ".");
            }
            if (highest >= 0 && sound < 0) {
                highest = new AgreedVersion(placement.logFolder(root)).settle(storedVersion(intent.follows()), highest);
            }
            // The log goes higher only once the old table has passed it, after which no earlier attempt can publish it.
            long least = Math.max(earlier, highest) + GAP;
            long margin = attempt == 0 ? 0 : FIRST_MARGIN << (2 * attempt - 2);
            long version = log.reach(least, least + margin, intent.tableId(), image);
            try {
                ledger.bind(
                        name,
                        intent.follows(),
                        placement,
                        intent.tableId(),
                        KeySearch.hash(intent.tableId()),
                        Math.min(version - GAP, lastOldVersion));
                return info(placement, version, intent.follows());
            } catch (LedgerlineException e) {
                if (e.code() != ErrorCode.CONFLICT) {
                    throw e;
                }
            }
        }
        throw LedgerlineException.busy("The table " + name + " kept overtaking its recovery. Run recover again.");
    }

    private boolean isPublished(Placement placement, Intent intent) {
        CatalogRecord follows = intent.follows();
        CatalogRecord next = catalog.read(name, follows == null ? 0 : follows.number() + 1);
        if (next != null && !placement.equals(next.placement())) {
            throw new LedgerlineException(
                    ErrorCode.CONFLICT,
                    "The table " + name + " was created, dropped or recovered during this recovery, which therefore"
                            + " changed nothing. Look at the table before you run recover again. The unused copy lies in "
                            + placement.folder(root).location() + ".");
        }
        return next != null;
    }

    /**
     * Keeps a recovery that may be a repeat from dropping what the table has acknowledged since its first run.
     *
     * @return the version that the table must not pass, if any
     */
    private @Nullable Long lastOldVersion(@Nullable CatalogRecord last, String source, @Nullable String discard) {
        Placement holder = last == null ? null : last.placement();
        if (last == null || holder == null) {
            return null;
        } else if (discard != null && !discard.equals(last.tableId())) {
            throw new LedgerlineException(
                    ErrorCode.CONFLICT,
                    "The table " + name + " does not have the id that --discard names, perhaps because this recovery"
                            + " has finished already. Nothing was written.");
        }
        Intent intent = discard == null ? soundIntentIn(holder) : null;
        String copy = source.replaceFirst(Intent.BY_NUMBER + "$", "");
        boolean isSameCopy = intent != null
                && Stream.of(copy, copy + Intent.BY_NUMBER).map(KeySearch::hash).anyMatch(intent.source()::equals);
        long version =
                isSameCopy || (intent != null && new Unreported(holder.logFolder(root)).exists()) ? soundVersion() : -1;
        if (version < 0) {
            return null;
        } else if (isUntouched(holder)) {
            return version;
        }
        throw new LedgerlineException(
                ErrorCode.CONFLICT,
                "The table " + name + " was recovered "
                        + (isSameCopy ? "from this very copy" : "by a command that never heard of its success")
                        + ", and may have had commits since. Nothing was written. If you are repeating that command,"
                        + " nothing is left to do. To give those commits up, pass --discard " + last.tableId() + ".");
    }

    private long lastVersionBeforeDrop(@Nullable CatalogRecord last) {
        return last == null || last.placement() != null ? 0 : storedVersion(last);
    }

    /** The highest that the store shows of the last table that had the name. */
    private long storedVersion(@Nullable CatalogRecord last) {
        CatalogRecord before = catalog.lastHolder(last);
        Placement placement = before == null ? null : before.placement();
        if (placement == null) {
            return 0;
        }
        try (StoredLog log = new StoredLog(Sources.LogIn.of(root, placement, null), resources)) {
            return log.highestVersion();
        }
    }

    /** Of the table that has the name, or -1 if there is none or it is damaged. */
    private long soundVersion() {
        return ifSound(() -> ledger.table(name).describe(At.newest()).version()).orElse(-1L);
    }

    private static <T> Optional<T> ifSound(Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.NOT_FOUND && e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private void requireNoSink(MarkedVersion table) {
        if (table.takesAppends()) {
            throw new LedgerlineException(
                    ErrorCode.CONFLICT,
                    ("%s takes Iceberg's appends, and a Kafka Connect sink would drop its next batch once that table is replaced. Nothing was written."
                                    + " Stop any sink and pass --discard %s. Then set its offsets back to the last records that the recovered table has.")
                            .formatted(name, table.info().id()));
        }
    }

    private boolean isUntouched(Placement placement) {
        try (StoredLog log = new StoredLog(Sources.LogIn.of(root, placement, null), resources)) {
            return FirstSlots.isUntouched(log.beforeDamage());
        }
    }

    private boolean isTaken() {
        try {
            ledger.table(name).describe(At.newest());
            return true;
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.NOT_FOUND && e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            return e.code() == ErrorCode.CORRUPT;
        }
    }

    /** Tells the repeat of a recovery that died after its last step that nothing is left to do. */
    private LedgerlineException taken(Placement holder, String source) {
        Intent intent = soundIntentIn(holder);
        String origin =
                intent != null && intent.source().equals(source) ? ", and it was recovered from this very copy" : "";
        return new LedgerlineException(
                ErrorCode.CONFLICT,
                "The table " + name + " exists already" + origin
                        + ". Nothing was written. Pass --replace to end it, or recover under another name.");
    }

    private @Nullable Intent soundIntentIn(Placement placement) {
        try {
            return Intent.in(placement.logFolder(root));
        } catch (CorruptException e) {
            return null;
        }
    }

    /** A log that has had commits was served once, under a catalog that has been lost. */
    private boolean canGoOn(String id, @Nullable CatalogRecord last, String source, @Nullable Long lastOldVersion) {
        Placement placement = placementOf(id);
        try {
            Intent intent = Intent.in(placement.logFolder(root));
            return intent != null
                    && intent.source().equals(source)
                    && Objects.equals(intent.follows(), last)
                    && Objects.equals(intent.lastOldVersion(), lastOldVersion)
                    && !wasPreparedInFormat3(placement)
                    && placement.logFolder(root).read(Intent.GIVEN_UP) == null
                    && FirstSlots.isUntouched(new FirstSlots(root, name, placement, resources).state());
        } catch (CorruptException e) {
            return false;
        }
    }

    /** Such a copy does not say which commits it may drop. */
    private boolean wasPreparedInFormat3(Placement placement) {
        Prepared prepared = Prepared.in(placement.logFolder(root));
        return prepared != null && prepared.ofServedTable() == null;
    }

    /** Never the name's own folder, in which a copy made by hand may lie. */
    private Placement placementOf(String id) {
        return Placement.of(name, false, id);
    }

    private RecoveryInfo info(Placement placement, @Nullable Long version, @Nullable CatalogRecord follows) {
        Placement former = follows == null ? null : follows.placement();
        return new RecoveryInfo(
                placement.incarnation(),
                placement.folder(root).location(),
                version,
                former == null ? null : former.folder(root).location());
    }
}
