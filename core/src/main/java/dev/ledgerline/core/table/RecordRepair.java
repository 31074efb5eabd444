package dev.ledgerline.core.table;

import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.FolderLogs;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.state.TableState;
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
            CatalogRecord before = number == 0 ? null : catalog.read(name, number - 1);
            if (number == 0 || before != null) {
                announcedAfter(before).or(() -> ofLeftOverLog(name, before)).ifPresent(catalog::renew);
            }
        });
    }

    /** A rename's reservation, or the seal of the table before, tells the very record. */
    private Optional<CatalogRecord> announcedAfter(@Nullable CatalogRecord before) {
        if (before == null) {
            return Optional.empty();
        } else if (before.placement() == null) {
            return Optional.ofNullable(catalog.arrivalAfter(before));
        }
        return logs.endOf(before.name(), before.placement()).stream()
                .flatMap(end -> Stream.concat(
                        Stream.ofNullable(end.successor()),
                        Stream.ofNullable(end.naming().departure())))
                .filter(next -> next.follows(before))
                .findFirst();
    }

    /** It named the log that has been served and that no earlier record names, or else it freed the name. */
    private Optional<CatalogRecord> ofLeftOverLog(String name, @Nullable CatalogRecord before) {
        List<Placement> left = new ArrayList<>(FolderLogs.createdAs(root, name));
        for (long number = 0; before != null && number <= before.number(); number++) {
            CatalogRecord earlier = catalog.read(name, number);
            left.removeIf(log -> earlier != null && log.equals(earlier.placement()));
        }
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
                        ? new CatalogRecord(name, 0, log, id, UNKNOWN_KEY, List.of(), null)
                        : before.followedBy(log, id, UNKNOWN_KEY));
    }
}
