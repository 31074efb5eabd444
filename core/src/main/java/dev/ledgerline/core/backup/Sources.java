package dev.ledgerline.core.backup;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.FolderLogs;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the one table, or folder of backups, that a name and a place stand for. Writes nothing. */
record Sources(Copier copier, Recover.Options options) {
    private static final Pattern LOG_FOLDER = Pattern.compile("(.+)/" + Placement.METADATA + "(?:/([0-9a-f]{16}))?");
    private static final Pattern MANIFESTS = Pattern.compile("(.+)/manifests");
    private static final Pattern IN_A_STORE = Pattern.compile("(.*[^/])/([^/]+)");

    sealed interface Candidate {
        /** What {@code --from} takes to mean this one alone. */
        String address();
    }

    private record Backups(BackupFolder folder) implements Candidate {
        @Override
        public String address() {
            return folder.store().location() + "/manifests";
        }
    }

    /**
     * A table's log.
     *
     * @param milestones where its store's catalog keeps how far it has reached
     * @param name the one that it was looked up by, unless the user gave its folder
     */
    record LogIn(
            Store folder,
            String incarnation,
            @Nullable Store milestones,
            @Nullable String name) implements Candidate {
        static LogIn of(Store store, Placement placement, @Nullable String name) {
            return new LogIn(
                    placement.folder(store),
                    placement.incarnation(),
                    Catalog.milestoneFolder(store, placement.firstName(), placement),
                    name);
        }

        Store logFolder() {
            return StoredLog.logFolder(folder, incarnation);
        }

        @Override
        public String address() {
            return logFolder().location();
        }
    }

    /** @param from a store of backups or of tables, one table's folder in either, or a candidate's address */
    Candidate find(Store from, String name) {
        List<Candidate> found = new ArrayList<>(backupsIn(from, name));
        if (options.backup() == null) {
            found.addAll(logsIn(from, name));
        }
        if (found.size() > 1) {
            throw LedgerlineException.badRequest("There are several copies that " + name
                    + " could be recovered from. Nothing was recovered. Give one of them to --from: "
                    + found.stream().map(Candidate::address).collect(Collectors.joining(", ")) + ".");
        } else if (found.isEmpty()) {
            throw LedgerlineException.notFound(from.location() + " holds no finished backup "
                    + (options.backup() == null ? "and no table named " : "of ") + name
                    + ". To recover one of another name, give its own folder to --from.");
        }
        return found.get(0);
    }

    RecoverySource open(Candidate candidate) {
        return candidate instanceof Backups backups
                ? BackupSource.of(backups.folder(), options)
                : FolderSource.of((LogIn) candidate, options.version(), copier);
    }

    private List<Backups> backupsIn(Store from, String name) {
        Matcher address = MANIFESTS.matcher(from.location());
        List<Backups> addressed = address.matches() ? withBackups(copier.open(address.group(1))) : List.of();
        return addressed.isEmpty() ? withBackups(from.under(name), from) : addressed;
    }

    private List<Backups> withBackups(Store... folders) {
        return Stream.of(folders)
                .map(folder -> new BackupFolder(folder, copier.resources()))
                .filter(folder -> folder.backups().findAny().isPresent())
                .map(Backups::new)
                .toList();
    }

    private List<LogIn> logsIn(Store from, String name) {
        Matcher log = LOG_FOLDER.matcher(from.location());
        if (log.matches()) {
            return List.of(inFolder(copier.open(log.group(1)), Objects.requireNonNullElse(log.group(2), "")));
        }
        return Stream.concat(
                        placementsOf(from, name).stream().map(one -> LogIn.of(from, one, name)),
                        ownLogsOf(from).stream())
                .toList();
    }

    private List<LogIn> ownLogsOf(Store from) {
        List<LogIn> own = new FolderLogs(from)
                .logs().stream().map(one -> inFolder(from, one)).toList();
        List<LogIn> used =
                own.size() > 1 ? own.stream().filter(this::mayHaveCommits).toList() : own;
        return used.isEmpty() ? own : used;
    }

    /** A create that was killed leaves a log without any. */
    private boolean mayHaveCommits(LogIn place) {
        try (StoredLog log = new StoredLog(place, copier.resources())) {
            return log.whole().version() > 0;
        } catch (CorruptException e) {
            return true;
        }
    }

    /** What the catalog names, even if the copy lacks it. Folders' names count only where the catalog says nothing. */
    private List<Placement> placementsOf(Store store, String name) {
        Catalog catalog = new Catalog(store, copier.resources());
        CatalogRecord record;
        CatalogRecord holder;
        try {
            record = catalog.peek(name);
            holder = catalog.lastHolder(record);
        } catch (CorruptException e) {
            return FolderLogs.createdAs(store, name);
        }
        if (record == null || holder == null) {
            return FolderLogs.createdAs(store, name).stream()
                    .filter(log -> !awaitsFirstRecord(store, log))
                    .toList();
        }
        Placement named = Objects.requireNonNull(holder.placement());
        List<Placement> logs = new ArrayList<>(List.of(named));
        if (record.placement() == null && !named.location().equals(name)) {
            new FolderLogs(store.under(name))
                    .logs().stream()
                            .map(one -> new Placement(name, one))
                            .filter(log -> mayStillHave(name, LogIn.of(store, log, null)))
                            .forEach(logs::add);
        }
        return logs;
    }

    /** A copy that was put back may. The name's first table has ended or left it, and its log says so. */
    private boolean mayStillHave(String name, LogIn place) {
        try (StoredLog log = new StoredLog(place, copier.resources())) {
            TableState end = log.newest();
            return end.exists() && end.version() > 0 && FolderSource.fateOf(end, name) == null;
        } catch (CorruptException e) {
            return true;
        }
    }

    /** What a recovery left that was killed is no rival of its own source. */
    private boolean awaitsFirstRecord(Store store, Placement placement) {
        try (StoredLog log = new StoredLog(LogIn.of(store, placement, null), copier.resources())) {
            Intent intent = Intent.in(placement.logFolder(store));
            return intent != null && intent.follows() == null && FirstSlots.isUntouched(log.newest());
        } catch (CorruptException e) {
            return false;
        }
    }

    private LogIn inFolder(Store folder, String incarnation) {
        Matcher path = IN_A_STORE.matcher(folder.location());
        Store milestones = path.matches()
                ? readableMilestones(copier.open(path.group(1)), new Placement(path.group(2), incarnation))
                : null;
        return new LogIn(folder, incarnation, milestones, null);
    }

    /** Whoever names one folder may have no right to what lies around it. */
    private static @Nullable Store readableMilestones(Store around, Placement placement) {
        if (!Catalog.isName(placement.firstName())) {
            return null;
        }
        Store milestones = Catalog.milestoneFolder(around, placement.firstName(), placement);
        try {
            return milestones.list("", "", 1).isEmpty() ? null : milestones;
        } catch (StoreException e) {
            if (!e.isDenied()) {
                throw e;
            }
            return null;
        }
    }
}
