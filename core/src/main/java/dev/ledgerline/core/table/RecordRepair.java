package dev.ledgerline.core.table;

import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.FolderLogs;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.catalog.Rename;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out a name's newest record again once all its copies are damaged, so that its table can be sealed and succeeded. */
record RecordRepair(Store root, Catalog catalog, UnnamedLogs logs) {
    private static final String UNKNOWN_KEY = "rebuilt";

    /** Does nothing if the record can be read, or if several logs fit it. */
    void rebuildIfLost(String name) {
        catalog.unreadableNumber(name).ifPresent(number -> {
            List<CatalogRecord> earlier = catalog.soundRecords(name);
            CatalogRecord before = earlier.stream()
                    .filter(record -> record.number() == number - 1)
                    .findAny()
                    .orElse(null);
            (before == null ? announcedAnywhere(name, number, earlier) : announcedAfter(before))
                    .or(() -> ofLeftOverLog(name, number, earlier, before))
                    .ifPresent(catalog::renew);
        });
    }

    /** A rename's reservation, or the seal of the table before, tells the very record. */
    private Optional<CatalogRecord> announcedAfter(CatalogRecord before) {
        return before.placement() == null
                ? Optional.ofNullable(catalog.arrivalAfter(before))
                : announcedBy(before.name(), before.placement())
                        .filter(next -> next.follows(before))
                        .findFirst();
    }

    /** Without the record before it, any log that has had the name may tell it, or the name from which a table came. */
    private Optional<CatalogRecord> announcedAnywhere(String name, long number, List<CatalogRecord> earlier) {
        if (number == 0) {
            return Optional.empty();
        }
        List<Placement> holders = new ArrayList<>(FolderLogs.createdAs(root, name));
        earlier.stream().map(CatalogRecord::placement).filter(Objects::nonNull).forEach(holders::add);
        for (String other : catalog.names()) {
            for (CatalogRecord record : catalog.soundRecords(other)) {
                Rename rename = record.departure();
                if (rename != null && rename.to().equals(name)) {
                    if (rename.toNumber() == number) {
                        return Optional.of(new CatalogRecord(
                                name, number, rename.placement(), record.tableId(), record.key(), List.of(), null));
                    }
                    holders.add(rename.placement());
                }
            }
        }
        return holders.stream()
                .distinct()
                .flatMap(log -> announcedBy(name, log))
                .filter(next -> next.name().equals(name) && next.number() == number)
                .findFirst();
    }

    private Stream<CatalogRecord> announcedBy(String name, Placement log) {
        return logs.endOf(name, log).stream()
                .flatMap(end -> Stream.concat(
                        Stream.ofNullable(end.successor()),
                        Stream.ofNullable(end.naming().departure())));
    }

    /** It named the log that has been served, has not ended and that no earlier record names, or else it freed the name. */
    private Optional<CatalogRecord> ofLeftOverLog(
            String name, long number, List<CatalogRecord> earlier, @Nullable CatalogRecord before) {
        List<Placement> left = new ArrayList<>(FolderLogs.createdAs(root, name));
        earlier.forEach(record -> left.remove(record.placement()));
        left.removeIf(
                log -> announcedBy(name, log).anyMatch(next -> !next.name().equals(name) || next.number() <= number));
        if (left.size() > 1) {
            left.removeIf(log ->
                    Catalog.milestoneFolder(root, name, log).list("", "", 1).isEmpty());
        }
        if (left.size() > 1) {
            return Optional.empty();
        }
        Placement log = left.isEmpty() ? null : left.get(0);
        String id = log == null
                ? null
                : logs.endOf(name, log)
                        .filter(end -> Objects.nonNull(end.identity()))
                        .map(TableState::id)
                        .orElse(null);
        return Optional.of(
                before == null
                        ? new CatalogRecord(name, number, log, id, UNKNOWN_KEY, List.of(), null)
                        : before.followedBy(log, id, UNKNOWN_KEY));
    }
}
