package dev.ledgerline.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Namespaces;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.transport.Request;
import dev.ledgerline.client.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A connection to a Ledgerline cluster. It spreads requests over the coordinators, retries them safely, and moves on
 * from one that is dead, frozen or slow. Thread-safe: share one per process. Calls block, and fail with
 * {@link LedgerlineException}.
 *
 * <pre>{@code
 * try (LedgerlineClient client = LedgerlineClient.connect("http://a:7420,http://b:7420")) {
 *     TableClient table = client.table("shipments");
 *     table.commit(Actions.of(List.of(DataFile.of("a.parquet", 48_211)), List.of()));
 *     try (Plan plan = table.plan(PlanRequest.where("weight_kg > 900"))) {
 *         plan.forEach(file -> System.out.println(file.path()));
 *     }
 * }
 * }</pre>
 */
public final class LedgerlineClient implements AutoCloseable {
    private final Transport transport;
    private final Map<String, VersionFloor> floors = new ConcurrentHashMap<>();
    private final Map<String, NewestPosition> positions = new ConcurrentHashMap<>();

    LedgerlineClient(Transport transport) {
        this.transport = transport;
    }

    /** Connects with default settings to comma-separated URLs. Nothing is sent until the first call. */
    public static LedgerlineClient connect(String coordinators) {
        return builder(coordinators).connect();
    }

    public static ClientBuilder builder(String coordinators) {
        return new ClientBuilder(coordinators);
    }

    /** Waits until some coordinator serves requests. */
    public void awaitHealthy() {
        transport.send(Request.read("GET", "/health"));
    }

    public List<String> tables() {
        return namesIn(Request.read("GET", "/v1/tables"));
    }

    /** The full names in one {@linkplain Namespaces namespace}. */
    public List<String> tables(String namespace) {
        return tables().stream()
                .filter(table -> Namespaces.holds(namespace, table))
                .toList();
    }

    /** The tables that have this name in any letter case. No other table's trouble holds it up. */
    public List<String> tablesNamed(String name) {
        return namesIn(Request.read("GET", "/v1/tables").query("name", name));
    }

    private List<String> namesIn(Request listing) {
        List<String> names = new ArrayList<>();
        transport.send(listing, JsonNode.class).path("tables").forEach(name -> names.add(name.asText()));
        return names;
    }

    /** A cheap handle. Whether the table exists shows when it is used. */
    public TableClient table(String name) {
        return new TableClient(
                transport,
                name,
                floors.computeIfAbsent(name, unused -> new VersionFloor()),
                positions.computeIfAbsent(name, unused -> new NewestPosition()));
    }

    /** Creates a table, or fails with {@code conflict} if it exists. */
    public TableClient create(String name, TableDefinition definition) {
        TableClient table = table(name);
        table.create(definition, null);
        return table;
    }

    /** The same for a table that {@linkplain TableInfo#awaitsRows shows as unfinished} until its first commit. */
    public TableClient createToFill(String name, TableDefinition definition) {
        TableClient table = table(name);
        table.create(definition, TableInfo.AWAITS_ROWS + UUID.randomUUID());
        return table;
    }

    /** Asks for a task to carry out as a worker. */
    public Optional<Lease> lease() {
        return transport.send(
                Request.read("POST", "/v1/leases").lengthy(),
                reply -> reply.status() == 204 ? Optional.empty() : Optional.of(reply.json(Lease.class)));
    }

    /** Keeps a lease for another {@link Lease#DURATION}. */
    public void renew(Lease lease) {
        table(lease.table()).merge(lease.id()).renewLease(lease.task());
    }

    /** The desk of each coordinator that is known now, for a worker with this id of its own. */
    public List<StatementDesk> statementDesks(String worker) {
        return transport.lines().stream()
                .map(line -> new StatementDesk(line, worker))
                .toList();
    }

    /** Closes all connections. Calls in flight fail. */
    @Override
    public void close() {
        transport.close();
    }
}
