package dev.ledgerline.core.catalog;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.format4.TermMarkers;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records of a store's names. Each is created if absent and never changed, so the store decides every race for a
 * name. Thread-safe.
 *
 * <p>Until the store is marked as migrated, a log of format 1 or 2 counts as named by the record that migration will
 * write for it. So reading such a store writes nothing.
 */
public final class Catalog {
    public static final String FOLDER = "_catalog/";

    private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);
    private static final Pattern TABLE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,127}");
    private static final Pattern NUMBER = Pattern.compile("\\d{12}(-copy\\d*)?");
    private static final String MARK = FOLDER + "_migrated";
    /** People and tools may leave other things among the records. */
    private static final int LISTED = 8;

    private final Store root;
    private final Cores cores;
    private final NameRanges ranges;

    /**
     * Ends the migration.
     *
     * @param unexamined folders that could not be read at the time, and may still hold a table of format 1 or 2
     */
    public record Mark(@Tag("u") List<String> unexamined) {}

    public Catalog(Store root, Resources resources) {
        this(root, root.isRemote() ? resources.cores() : Cores.inline());
    }

    private Catalog(Store root, Cores cores) {
        this.root = root;
        this.cores = cores;
        this.ranges = new NameRanges(cores);
    }

    /** Where the table of this name lies, for a tool that works on the store itself. Null if there is none. */
    public static @Nullable Placement findPlacement(Store root, String name) {
        CatalogRecord record = isName(name) ? new Catalog(root, Cores.inline()).newest(name) : null;
        return record == null ? null : record.placement();
    }

    /** Like {@link #findPlacement}, but the table must exist. */
    public static Placement placementOf(Store root, String name) {
        Placement placement = findPlacement(root, name);
        if (placement == null) {
            throw LedgerlineException.notFound("There is no table named " + name + " in " + root.location() + ".");
        }
        return placement;
    }

    /** What the object of the catalog holds whose name ends like this. */
    public static Class<?> contentOf(String objectName) {
        String last = objectName.substring(objectName.lastIndexOf('/') + 1);
        if (NUMBER.matcher(last).matches()) {
            return CatalogRecord.class;
        }
        return MARK.equals(FOLDER + last) ? Mark.class : Decisions.Decision.class;
    }

    public static boolean isName(String name) {
        return TABLE_NAME.matcher(name).matches();
    }

    /** Every name that has a record or may yet get one from migration, in order. Some are free. */
    public List<String> names() {
        // Migration writes its records before its mark.
        List<String> unmigrated = unmigrated();
        List<String> names = Stream.concat(
                        unmigrated.stream(),
                        ranges.folders(root, FOLDER).stream().filter(Catalog::isName))
                .distinct()
                .sorted()
                .toList();
        ranges.learn(names);
        return names;
    }

    /** What one listing of the catalog shows of each name. It reads no object. */
    public Map<String, CatalogScan.Entry> scan() {
        if (!ranges.areKnown()) {
            ranges.learn(ranges.folders(root, FOLDER));
        }
        return new CatalogScan(root, ranges).run();
    }

    /** The folders at the top of the store, in order. */
    public List<String> topFolders() {
        return ranges.folders(root, "");
    }

    /** The folders that migration has yet to examine. */
    public List<String> unmigrated() {
        Mark mark = mark();
        return mark == null ? root.folders("").stream().filter(Catalog::isName).toList() : mark.unexamined();
    }

    /** Lets a store begin in format 5. It must come before the store is marked or gets a record, since only one with neither does. */
    public void settleFormat() {
        FormatMark format = new FormatMark(root);
        if (!format.exists()
                && !isMarked()
                && names().stream().noneMatch(name -> newestNumber(name).isPresent() || hasOldLog(name))) {
            format.create();
        }
    }

    private boolean hasOldLog(String name) {
        try {
            return new FolderLogs(root.under(name)).hasOldLog();
        } catch (LedgerlineException e) {
            // Such as a folder that this process may not read. Either answer is safe.
            if (e instanceof StoreException failure && !failure.isLasting()) {
                throw e;
            }
            return false;
        }
    }

    public boolean isMarked() {
        return mark() != null;
    }

    /** Whether format 3 has migrated the store, which gave its tables no milestones, and nobody has made up for that. */
    public boolean lacksMilestones() {
        byte[] mark = root.read(MARK);
        return mark != null && Envelope.formatOf(mark) == 3 && root.size(MARK + "-milestones") < 0;
    }

    public void noteMilestones() {
        Envelope.WITNESS.create(root, MARK + "-milestones", "");
    }

    /** When the store was marked, by its own clock. */
    public OptionalLong markedMillis() {
        return root.storedMillis(MARK);
    }

    /** From now on, no folder is served without a record, other than {@code unexamined}. */
    public void mark(List<String> unexamined) {
        Envelope.CATALOG.create(root, MARK, new Mark(unexamined));
    }

    /** The record in force, which is durable. Null if the name has never been used. Writes only to finish a rename. */
    public @Nullable CatalogRecord newest(String name) {
        return IoClass.LOG.call(() -> {
            CatalogRecord stored = newestStored(name);
            if (stored != null) {
                return tryFinishRename(stored) ? newest(name) : stored;
            } else if (!awaitsMigration(name)) {
                return newestStored(name);
            }
            return new FolderLogs(root.under(name)).hasOldLog() ? CatalogRecord.inPlace(name, null) : null;
        });
    }

    /** Like {@link #newest}, for a store that must be left as it is. A log of format 1 or 2 may have no record. */
    public @Nullable CatalogRecord peek(String name) {
        CatalogRecord stored = newestStored(name);
        return stored == null ? null : Objects.requireNonNullElse(arrivalAfter(stored), stored);
    }

    /** The latest record up to {@code newest} that names a log. */
    public @Nullable CatalogRecord lastHolder(@Nullable CatalogRecord newest) {
        CatalogRecord record = newest;
        while (record != null && record.placement() == null) {
            record = record.number() == 0 ? null : read(record.name(), record.number() - 1);
        }
        return record;
    }

    private boolean tryFinishRename(CatalogRecord record) {
        CatalogRecord arrival = arrivalAfter(record);
        if (arrival != null) {
            publish(record, arrival);
        }
        return arrival != null;
    }

    /** A name that is reserved belongs to the table as soon as its old one has been freed for it. */
    public @Nullable CatalogRecord arrivalAfter(CatalogRecord record) {
        Rename rename = record.reservation();
        CatalogRecord old = rename == null ? null : read(rename.from(), rename.fromNumber());
        if (rename == null || old == null || !rename.equals(old.departure())) {
            return null;
        }
        return CatalogRecord.binding(
                record.name(), record, rename.placement(), Objects.requireNonNull(record.tableId()), record.key());
    }

    /** The record with this number, which is then durable, or null. */
    public @Nullable CatalogRecord read(String name, long number) {
        return fetchEither(name, number, true);
    }

    /**
     * Tries to put {@code next} in force, and returns the record that has its number afterwards. Whoever follows a record
     * that names a log must have sealed that log with {@code next}, or found it damaged.
     *
     * @param last the record before it, or null if it is the first
     * @throws TableEndedException if the store has been emptied since {@code last} was read
     */
    public CatalogRecord publish(@Nullable CatalogRecord last, CatalogRecord next) {
        String name = next.name();
        if (last != null && !last.name().equals(name)) {
            throw new CorruptException(
                    nameOf(last.name(), last.number()), "the log that it names is a copy, which ended as " + name);
        } else if (next.number() != (last == null ? 0 : last.number() + 1)) {
            throw new CorruptException(nameOf(name, next.number()), "it does not follow the record in force");
        }
        return IoClass.LOG.call(() -> {
            if (last != null && !isKept(last)) {
                throw new TableEndedException(name);
            } else if (last != null && last.isInPlace()) {
                Envelope.CATALOG.create(root, nameOf(name, 0), last);
            }
            if (last != null && last.placement() != null) {
                new TermMarkers(last.placement().logFolder(root))
                        .condemn(root, FOLDER + name + "/", last.number(), () -> hasSuccessor(last));
            }
            String copy = new RecordCopies(root, name, next.number()).objectName(1);
            boolean isFirst = root.size(copy) < 0 && Envelope.CATALOG.create(root, nameOf(name, next.number()), next);
            CatalogRecord winner = isFirst ? next : read(name, next.number());
            if (winner == null) {
                throw LedgerlineException.busy("The catalog of " + name + " is being removed. Try again.");
            }
            try {
                Envelope.CATALOG.create(root, copy, winner);
            } catch (StoreException e) {
                LOG.debug("The audit of {} will copy its record: {}", name, e.detail());
            }
            RecordLabel.leave(root, winner);
            return winner;
        });
    }

    Store folderOf(Placement placement) {
        return placement.folder(root);
    }

    /** It stays where it is when the table is renamed. */
    Store milestoneFolder(Placement placement) {
        return milestoneFolder(root, placement.firstName(), placement);
    }

    /** It sorts before the name's records, so that a copy of the store in the order of names brings it first. */
    public static Store milestoneFolder(Store root, String name, Placement placement) {
        return root.under(FOLDER + name + "/0-reached" + (placement.isInPlace() ? "" : "-" + placement.incarnation()));
    }

    /** Makes up for a record's absent and damaged copies, unless it is gone or another by now. */
    public void renew(CatalogRecord record) {
        RecordCopies copies = new RecordCopies(root, record.name(), record.number());
        try {
            if (!record.equals(copies.fetch(false))) {
                return;
            }
        } catch (CorruptException e) {
            LOG.warn("All copies of {} are damaged. Storing it again.", copies.objectName(0));
        }
        copies.complete(record);
    }

    /** A sentence for each damaged copy of the record that has not been made up for. */
    List<String> problemsOf(CatalogRecord record) {
        return new RecordCopies(root, record.name(), record.number())
                .damage().stream()
                        .map(damage -> "The object " + damage.objectName()
                                + ", a copy of the table's catalog record, is damaged."
                                + " `ledgerline checkpoint --full` stores another.")
                        .toList();
    }

    /** The number of the name's newest record, if all its copies are damaged. */
    public OptionalLong unreadableNumber(String name) {
        OptionalLong newest = newestNumber(name);
        try {
            newest.ifPresent(number -> fetchEither(name, number, false));
            return OptionalLong.empty();
        } catch (CorruptException e) {
            return newest;
        }
    }

    /** Those of a name's records that can be read, oldest first. */
    public List<CatalogRecord> soundRecords(String name) {
        List<CatalogRecord> sound = new ArrayList<>();
        for (long number = 0, last = newestNumber(name).orElse(-1); number <= last; number++) {
            try {
                Stream.ofNullable(read(name, number)).forEach(sound::add);
            } catch (CorruptException e) {
                LOG.debug("Passing over the damaged {}.", e.objectName());
            }
        }
        return sound;
    }

    /** Whether {@code record} has no successor, and is still the same: an emptied store has no successor either. */
    boolean isNewest(CatalogRecord record) {
        boolean[] holds = new boolean[2];
        IoClass.LOG.run(
                () -> cores.forEachBlocking(2, i -> holds[i] = i == 0 ? !hasSuccessor(record) : isKept(record)));
        return holds[0] && holds[1];
    }

    boolean hasSuccessor(CatalogRecord record) {
        String next = nameOf(record.name(), record.number() + 1);
        // On S3 the size of an absent object takes two requests.
        boolean exists = root.read(next) != null;
        if (exists) {
            root.makeDurable(next);
        }
        return exists;
    }

    boolean isKept(CatalogRecord record) {
        CatalogRecord stored = fetchEither(record.name(), record.number(), false);
        if (stored == null && record.isInPlace()) {
            if (awaitsMigration(record.name())) {
                return true;
            }
            stored = fetchEither(record.name(), 0, false);
        }
        return stored != null
                && Objects.equals(stored.placement(), record.placement())
                && stored.key().equals(record.key());
    }

    private @Nullable CatalogRecord newestStored(String name) {
        OptionalLong number = newestNumber(name);
        return number.isPresent() ? read(name, number.getAsLong()) : null;
    }

    private OptionalLong newestNumber(String name) {
        String prefix = FOLDER + name + "/";
        // All numbers begin alike, which keeps the listing out of the keys.
        return root.list(prefix + Ordinals.descending(0).charAt(0), "", LISTED).stream()
                .map(object -> object.substring(prefix.length()))
                .filter(NUMBER.asMatchPredicate())
                .mapToLong(digits -> Ordinals.parseDescending(digits.split("-", 2)[0]))
                .findFirst();
    }

    private @Nullable CatalogRecord fetchEither(String name, long number, boolean durably) {
        return new RecordCopies(root, name, number).fetch(durably);
    }

    private boolean awaitsMigration(String name) {
        Mark mark = mark();
        return mark == null || mark.unexamined().contains(name);
    }

    private @Nullable Mark mark() {
        try {
            return Envelope.CATALOG.read(root, MARK, Mark.class);
        } catch (CorruptException e) {
            // That it exists is what counts, and its damage must not stop every table from being listed or created.
            return new Mark(List.of());
        }
    }

    public static String nameOf(String name, long number) {
        return FOLDER + name + "/" + Ordinals.descending(number);
    }
}
