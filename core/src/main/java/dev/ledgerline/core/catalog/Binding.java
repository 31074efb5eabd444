package dev.ledgerline.core.catalog;

import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Ties one log to the catalog record that names it. Thread-safe. */
public final class Binding {
    private final String name;
    private final Placement placement;
    private final @Nullable Store milestonesOfCopy;
    private volatile @Nullable Published published;
    private volatile boolean hasEnded;
    private volatile boolean isRenewed;

    private record Published(Catalog catalog, CatalogRecord record) {}

    private Binding(String name, Placement placement, @Nullable Store milestonesOfCopy) {
        this.milestonesOfCopy = milestonesOfCopy;
        this.name = name;
        this.placement = placement;
    }

    /** For a record that names a log. */
    public static Binding of(Catalog catalog, CatalogRecord record) {
        Binding binding = new Binding(record.name(), Objects.requireNonNull(record.placement()), null);
        binding.publishedAs(catalog, record);
        return binding;
    }

    /** For a log that is being prepared, or a copy that is being read. It is in force, and never asks the catalog. */
    public static Binding unpublished(String name, Placement placement) {
        return new Binding(name, placement, null);
    }

    /** The same for a log that is only read, with the milestones that its own store has of it. */
    public static Binding ofCopy(String name, Placement placement, @Nullable Store milestones) {
        return new Binding(name, placement, milestones);
    }

    /** Must come before the log is served. */
    public void publishedAs(Catalog catalog, CatalogRecord record) {
        published = new Published(catalog, record);
    }

    public String name() {
        return name;
    }

    public Placement placement() {
        return placement;
    }

    /** Null while the log is unpublished. */
    public @Nullable CatalogRecord record() {
        Published own = published;
        return own == null ? null : own.record();
    }

    /** Where the catalog keeps how far this log has reached. Empty while the log is unpublished. */
    public Optional<Store> milestoneFolder() {
        return Optional.ofNullable(published)
                .map(own -> own.catalog().milestoneFolder(placement))
                .or(() -> Optional.ofNullable(milestonesOfCopy));
    }

    /** Where a published table's data files lie. */
    public Store tableFolder() {
        return Objects.requireNonNull(published).catalog().folderOf(placement);
    }

    /** Whether the catalog named this log at some moment during the call. Two small requests, side by side. */
    public boolean isInForce() {
        Published own = published;
        if (own != null && !hasEnded && !own.catalog().isNewest(own.record())) {
            hasEnded = true;
        }
        return !hasEnded;
    }

    /** The first half of {@link #isInForce}: whether a later record exists. One small request. */
    public boolean hasSuccessor() {
        Published own = published;
        if (own != null && !hasEnded && own.catalog().hasSuccessor(own.record())) {
            hasEnded = true;
        }
        return hasEnded;
    }

    /** The other half: whether the record is still there, which it is not once the store has been emptied. */
    public boolean isKept() {
        Published own = published;
        if (own != null && !own.catalog().isKept(own.record())) {
            hasEnded = true;
            return false;
        }
        return true;
    }

    /** Makes sure, once, that the record has both its copies. Its publisher may have died between them. */
    public void renewRecord() {
        Published own = published;
        if (own != null && !isRenewed) {
            own.catalog().renew(own.record());
            isRenewed = true;
        }
    }

    /** Whether the catalog knows the log to have held a table. The record of an old one that was damaged has no id. */
    public boolean hasHeldATable() {
        CatalogRecord own = record();
        return own != null
                && (own.tableId() != null
                        || milestoneFolder()
                                .filter(folder -> !folder.list("", "", 1).isEmpty())
                                .isPresent());
    }

    /** What is wrong with the record's copies. */
    public List<String> recordProblems() {
        Published own = published;
        return own == null ? List.of() : own.catalog().problemsOf(own.record());
    }

    /** Like {@link #renewRecord}, however often that has been done. */
    public void mendRecord() {
        isRenewed = false;
        renewRecord();
    }

    /** Like {@link #isInForce}, for a caller that has written nothing. */
    public void requireInForce() {
        if (!isInForce()) {
            throw new TableEndedException(name);
        }
    }

    /** Whether this process has seen the catalog move on. Reads nothing. */
    public boolean hasEnded() {
        return hasEnded;
    }

    /**
     * For whoever has read the log, before it answers or writes: publishes the record in the log's seal, whose writer
     * may have died.
     *
     * @param successor null unless the log is sealed
     * @throws TableEndedException if it is sealed, unless it is an unpublished copy
     */
    public void yieldTo(@Nullable CatalogRecord successor) {
        Published own = published;
        if (own == null || successor == null) {
            return;
        }
        if (!hasEnded) {
            end(successor);
        }
        throw new TableEndedException(name);
    }

    /**
     * The same for a rename, which seals the log for every record but the one that it leads to.
     *
     * @param departure that of the log's last rename, if any
     */
    public void yieldToRename(@Nullable CatalogRecord departure) {
        CatalogRecord own = record();
        if (own == null || departure == null || !isLeftBy(departure)) {
            return;
        } else if (departure.follows(own)) {
            yieldTo(departure);
        }
        requireInForce();
        throw new CorruptException(
                Catalog.nameOf(name, own.number()), "the log that it names has been given another name");
    }

    /** Whether a log whose last rename has this departure belongs to another record. */
    public boolean isLeftBy(@Nullable CatalogRecord departure) {
        CatalogRecord own = record();
        Rename rename = departure == null ? null : departure.rename();
        return own != null && rename != null && !(rename.to().equals(name) && rename.toNumber() == own.number());
    }

    /** Publishes the record in the log's seal, or the successor of a damaged log. Returns the one that came first. */
    public CatalogRecord end(CatalogRecord successor) {
        Published own = Objects.requireNonNull(published);
        try {
            CatalogRecord winner = own.catalog().publish(own.record(), successor);
            hasEnded = true;
            return winner;
        } catch (TableEndedException e) {
            hasEnded = true;
            throw e;
        }
    }
}
