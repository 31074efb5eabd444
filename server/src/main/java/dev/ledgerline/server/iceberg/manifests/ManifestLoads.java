package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.Allowance;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which publication answers a load. The loads of one table share a look at it that began after they arrived, so
 * the work does not grow with their number.
 */
public final class ManifestLoads implements ManifestWarehouse, AutoCloseable {
    /** Removals that are scattered over a table make each load rewrite all of it. */
    static final long MOST_FRESH_FILES = 200_000;

    private static final Logger LOG = LoggerFactory.getLogger(ManifestLoads.class);

    private final Ledger ledger;
    private final Platform platform;
    private final Cores cores;
    private final Publisher publisher;
    private final SharedJobs<Load, Look> looks;

    /** The publications that can take minutes, and so must not hold up the others. */
    private final SharedJobs<Load, Publication> slow = new SharedJobs<>("manifests-slow", 2);

    /** Its answer may have to wait for a slow publication. */
    private record Look(CompletableFuture<Publication> answer) {}

    private record Load(String table, At at, Client client) {}

    public ManifestLoads(Ledger ledger, Resources resources, Admission lanes) {
        this.ledger = ledger;
        platform = resources.platform();
        cores = resources.cores();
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
            return lagging(load, new StoredPublications(publisher.foldersOf(version), table, version, load.client));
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
        long nowMillis = platform.nowMillis();
        Optional<Publication> latest = stored.latest();
        long leftMillis =
                latest.map(found -> stored.millisLeft(found, nowMillis)).orElse(-1L);
        if (leftMillis < 0) {
            return slow.next(load, () -> publishUnlessServed(load));
        } else if (leftMillis < StoredPublications.lagOf(stored.newest()).toMillis() / 2) {
            var unused = slow.current(load, () -> IoClass.UPKEEP.call(() -> publishNewest(load)))
                    .exceptionally(failure -> {
                        LOG.warn("The manifests of {} were not written ahead: {}", load.table, failure.getMessage());
                        return latest.orElseThrow();
                    });
        }
        return CompletableFuture.completedFuture(latest.orElseThrow());
    }

    private Publication publishUnlessServed(Load load) {
        return with(load, (table, newest) -> {
            StoredPublications now = new StoredPublications(publisher.foldersOf(newest), table, newest, load.client);
            return now.latest()
                    .filter(found -> now.millisLeft(found, platform.nowMillis()) >= 0)
                    .orElseGet(() -> publish(now));
        });
    }

    private Publication publishNewest(Load load) {
        return with(
                load,
                (table, newest) ->
                        publish(new StoredPublications(publisher.foldersOf(newest), table, newest, load.client)));
    }

    private Publication publish(StoredPublications stored) {
        Duration lag = StoredPublications.lagOf(stored.newest());
        Publication publication = publisher.publish(stored.table(), stored.newest(), stored.client(), lag);
        stored.add(publication);
        return publication;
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
