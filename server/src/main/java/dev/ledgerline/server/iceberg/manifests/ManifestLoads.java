package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.iceberg.Client;
import dev.ledgerline.server.iceberg.IcebergCatalog;
import dev.ledgerline.server.iceberg.ManifestWarehouse;
import dev.ledgerline.server.iceberg.manifests.Publisher.Publication;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which publication answers a load. The loads of one table share a look at it that began after they arrived, so
 * the work does not grow with their number.
 */
public final class ManifestLoads implements ManifestWarehouse, AutoCloseable {
    /** Removals that are scattered over a table make each load rewrite all of it. */
    static final long MOST_FRESH_FILES = 200_000;

    private static final int LAST_LOAD_BYTES = 128;

    private static final Logger LOG = LoggerFactory.getLogger(ManifestLoads.class);

    private final Ledger ledger;
    private final Platform platform;
    private final Cores cores;
    private final Cache cache;
    private final Publisher publisher;
    private final SharedJobs<Load, Look> looks;

    /** The publications that can take minutes, and so must not hold up the others. */
    private final SharedJobs<Load, Publication> slow = new SharedJobs<>("manifests-slow", 2);

    /** Its answer may have to wait for a slow publication. */
    private record Look(CompletableFuture<Publication> answer) {}

    private record Load(String table, At at, Client client) {}

    /** Names the time of the last lagging load by a kind of client. */
    private record LastLoad(String tableId, Client client) {}

    public ManifestLoads(Ledger ledger, Resources resources, Admission lanes) {
        this.ledger = ledger;
        platform = resources.platform();
        cores = resources.cores();
        cache = resources.cache();
        publisher = new Publisher(resources, IcebergCatalog.footerReaders(lanes));
        looks = new SharedJobs<>("manifests", lanes.tasks().places());
    }

    @Override
    public CompletableFuture<byte[]> load(String table, At at, Client client) {
        Load load = new Load(table, at, client);
        return looks.next(load, () -> with(load, (opened, version) -> new Look(answer(load, opened, version))))
                .thenCompose(Look::answer)
                .thenApply(Publication::reply);
    }

    private <T> T with(Load load, BiFunction<Table, TableInfo, T> work) {
        Table table;
        TableInfo version;
        try (Allowance.Share unused = ledger.admit(load.table)) {
            table = ledger.table(load.table).forReadThatHasWaited(Duration.ZERO);
            version = table.describe(load.at);
        }
        return work.apply(table, version);
    }

    private CompletableFuture<Publication> answer(Load load, Table table, TableInfo version) {
        load.client.requireReadable(version.definition());
        boolean isLarge = version.liveFiles() > MOST_FRESH_FILES;
        boolean mayLag = !StoredPublications.lagOf(
                        load.at.isNewest() || !isLarge ? version : table.describe(At.newest()))
                .isZero();
        if (isLarge && !mayLag) {
            throw tooLarge(load.table, version);
        } else if (mayLag && load.at.isNewest()) {
            return lagging(load, new StoredPublications(publisher.foldersOf(version), table, version));
        } else if (isLarge) {
            // A tag or a time may mean another version by then.
            Load exact = new Load(load.table, At.version(version.version()), load.client);
            return slow.current(exact, () -> publisher.publish(table, version, load.client, Duration.ZERO));
        }
        // A lag that is stated again must not bring back an earlier version than this.
        Future<?> forgotten = cores.submitBlocking(Executors.callable(() -> {
            if (load.at.isNewest()) {
                publisher.foldersOf(version).deletePointers();
            }
        }));
        Publication fresh = publisher.publish(table, version, load.client, Duration.ZERO);
        Cores.await(forgotten);
        return CompletableFuture.completedFuture(fresh);
    }

    /** Once half of the lag is used, a load also begins the next publication, so that the loads of a busy reader never wait. */
    private CompletableFuture<Publication> lagging(Load load, StoredPublications stored) {
        cache.put(new LastLoad(stored.newest().id(), load.client), platform.nanoTime(), LAST_LOAD_BYTES);
        Optional<Publication> latest = stored.latest(load.client);
        long leftMillis = latest.map(stored::millisLeft).orElse(-1L);
        if (leftMillis < 0) {
            return slow.next(load, () -> withStored(load, now -> publishUnlessServed(now, load.client)));
        } else if (stored.isEnding(leftMillis)) {
            var unused = slow.current(
                            load,
                            () -> IoClass.UPKEEP.call(() -> withStored(load, now -> publishAhead(now, load.client))))
                    .exceptionally(failure -> {
                        LOG.warn("The manifests of {} were not written ahead: {}", load.table, failure.getMessage());
                        return latest.orElseThrow();
                    });
        }
        return CompletableFuture.completedFuture(latest.orElseThrow());
    }

    private Publication withStored(Load load, Function<StoredPublications, Publication> work) {
        return with(
                load,
                (table, newest) -> work.apply(new StoredPublications(publisher.foldersOf(newest), table, newest)));
    }

    private Publication publishUnlessServed(StoredPublications stored, Client client) {
        return stored.latest(client)
                .filter(found -> stored.millisLeft(found) >= 0)
                .orElseGet(() -> publish(stored, stored.next(), client, List.of()));
    }

    /** For all the busy kinds of client at once, since the new version ends the publications of each. */
    private Publication publishAhead(StoredPublications stored, Client client) {
        long sinceNanos =
                platform.nanoTime() - StoredPublications.lagOf(stored.newest()).toNanos();
        List<Client> others = Stream.of(Client.values())
                .filter(other -> {
                    Long lastNanos = cache.peek(new LastLoad(stored.newest().id(), other));
                    return other != client && lastNanos != null && lastNanos - sinceNanos > 0;
                })
                .toList();
        return publish(stored, stored.newest(), client, others);
    }

    private Publication publish(StoredPublications stored, TableInfo version, Client client, List<Client> others) {
        client.requireReadable(version.definition());
        Duration lag = StoredPublications.lagOf(stored.newest());
        Map<Client, Publication> made = new EnumMap<>(Client.class);
        Publication own = publisher.publish(stored.table(), version, client, lag);
        made.put(client, own);
        others.forEach(other -> made.put(other, publisher.publish(stored.table(), version, other, lag)));
        stored.add(made);
        return own;
    }

    private static LedgerlineException tooLarge(String table, TableInfo version) {
        return LedgerlineException.badRequest(
                ("The table has %d files, and manifests are written at each load only for up to %d. Pack it with 'ledgerline optimize %3$s',"
                                + " or let these loads lag with 'ledgerline alter %3$s --property %4$s=PT1H'."
                                + " Ledgerline's own connectors, and this catalog without warehouse=manifests, read any size fresh.")
                        .formatted(version.liveFiles(), MOST_FRESH_FILES, table, TableProperties.ICEBERG_LAG));
    }

    @Override
    public void close() {
        looks.close();
        slow.close();
    }
}
