package dev.ledgerline.core.table;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Origin;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.BeingCopiedException;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the tables of a store, whether or not they are open. Thread-safe. */
final class TableFinder {
    private static final Pattern TABLE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,127}");
    private static final Duration DISCOVER_EVERY = Duration.ofSeconds(5);

    /** While not all tables fit, one that is closed gets a turn this often, for its cleanup and its merges. */
    private static final Duration TURN_EVERY = Duration.ofMinutes(1);

    private static final int SUMMARY_BYTES = 256;
    private static final int READ_AT_ONCE = 4;

    private final Store root;
    private final Resources resources;
    private final OpenTables tables;

    private volatile long nextDiscoveryNanos;
    private volatile long nextTurnNanos;
    private volatile String lastTurn = "";

    /** What a log said at a slot. The id is null if there was no table. */
    record Summary(long slot, @Nullable String id, long version, boolean needsWorkers) {
        static Summary of(TableState state) {
            return new Summary(
                    state.slot(),
                    state.exists() ? state.id() : null,
                    state.version(),
                    state.merges().stream().anyMatch(Entry.MergeOpened::forWorkers));
        }
    }

    private record SummaryKey(TableFinder finder, String name) {}

    TableFinder(Store root, Resources resources, OpenTables tables) {
        this.root = root;
        this.resources = resources;
        this.tables = tables;
        this.nextDiscoveryNanos = resources.platform().nanoTime();
        this.nextTurnNanos = nextDiscoveryNanos + TURN_EVERY.toNanos();
    }

    static boolean isName(String name) {
        return TABLE_NAME.matcher(name).matches();
    }

    /** The names of the tables, in order. */
    List<String> names() {
        List<String> folders = folders().toList();
        boolean[] exist = new boolean[folders.size()];
        AtomicInteger next = new AtomicInteger();
        resources.cores().forEachBlocking(Math.min(READ_AT_ONCE, exist.length), reader -> {
            for (int i = next.getAndIncrement(); i < exist.length; i = next.getAndIncrement()) {
                exist[i] = exists(folders.get(i));
            }
        });
        return IntStream.range(0, exist.length)
                .filter(i -> exist[i])
                .mapToObj(folders::get)
                .toList();
    }

    /** As of the end of the log. It opens no table, so that asking after many closes none that is in use. */
    Summary summarize(String name) {
        OpenTable open = tables.peek(name);
        if (open != null) {
            try (Allowance.Share unused = tables.isLoaded(name) ? null : tables.awaitRoomToLoad()) {
                return Summary.of(open.log().head().current());
            }
        }
        SummaryKey key = new SummaryKey(this, name);
        Binding binding = Binding.unpublished(name, Placement.inPlace(name));
        Summary known = resources.cache().peek(key);
        if (known != null
                && new Log(Storage.of(root, name, resources), binding)
                        .list(known.slot, 2)
                        .equals(known.slot < 0 ? List.of() : List.of(known.slot))) {
            return known;
        }
        try (Allowance.Share unused = tables.awaitRoomToLoad()) {
            Summary found =
                    Summary.of(TableLog.open(root, binding, resources).head().probe());
            resources.cache().put(key, found, SUMMARY_BYTES);
            return found;
        }
    }

    /** Opens the tables that others have created, as far as there is room, if it is time to look. */
    void discover() {
        long now = resources.platform().nanoTime();
        if (now - nextDiscoveryNanos < 0) {
            return;
        }
        long spare = tables.spareCount();
        if (spare > 0) {
            nextDiscoveryNanos = now + DISCOVER_EVERY.toNanos();
            List<String> found = closed(folders()).limit(spare).toList();
            found.forEach(tables::use);
            // The rest follow once these have been read, and their sizes are known.
            nextDiscoveryNanos = found.size() == spare ? now : nextDiscoveryNanos;
        } else if (now - nextTurnNanos >= 0) {
            nextTurnNanos = now + TURN_EVERY.toNanos();
            Optional<String> next = closed(folders().filter(name -> name.compareTo(lastTurn) > 0))
                    .findFirst();
            lastTurn = next.orElse("");
            next.ifPresent(tables::use);
        }
    }

    /** Slot 0 is a fence, so it is never deleted. */
    boolean hasLog(String name) {
        Store folder = root.under(name).under(Storage.FOLDER);
        return Origin.isIn(folder) || !folder.list("", "", 1).isEmpty();
    }

    /** A table that cannot be read counts, so that it cannot hide the others. Its own calls report the cause. */
    private boolean exists(String name) {
        try {
            return summarize(name).id != null;
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.BUSY && !(e instanceof BeingCopiedException)) {
                throw e;
            }
            return true;
        }
    }

    /** One that fails now is left for the next look, so that it cannot keep the others closed. */
    private boolean canBeOpened(String name) {
        try {
            return IoClass.LOG.call(() -> hasLog(name));
        } catch (LedgerlineException e) {
            return false;
        }
    }

    private Stream<String> closed(Stream<String> names) {
        return names.filter(name -> tables.peek(name) == null && canBeOpened(name));
    }

    Stream<String> folders() {
        return root.folders("").stream().filter(TableFinder::isName).sorted();
    }
}
