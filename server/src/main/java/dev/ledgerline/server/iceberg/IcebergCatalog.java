package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.ListingReply;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.Problem;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The catalog's routes. Every table is in the one namespace, {@code default}. */
public final class IcebergCatalog {
    private static final String ROOT = "/iceberg";
    private static final String NAMESPACE = "default";
    private static final String NAMESPACES = "/namespaces";
    private static final String TABLES = NAMESPACES + "/{namespace}/tables";
    private static final String TABLE = TABLES + "/{table}";
    private static final Problem.Format ERRORS = new IcebergErrors();

    private final Ledger ledger;
    private final Admission lanes;
    private final Cache cache;
    private final List<Route> routes = new ArrayList<>();
    private final List<String> endpoints = new ArrayList<>();

    public IcebergCatalog(Ledger ledger, Resources resources, Admission lanes) {
        this.ledger = ledger;
        this.lanes = lanes;
        this.cache = resources.cache();
        ScanPlanning planning = new ScanPlanning(ledger, resources, lanes);
        String paging = "pageToken&pageSize";
        routes.add(Route.of("icebergConfig", "GET " + ROOT + "/v1/config?warehouse", Role.READ, this::config));
        add("icebergListNamespaces", "GET", NAMESPACES + "?parent&" + paging, this::listNamespaces);
        add("icebergLoadNamespace", "GET", NAMESPACES + "/{namespace}", this::loadNamespace);
        add("icebergListTables", "GET", TABLES + "?" + paging, this::listTables);
        add("icebergLoadTable", "GET", TABLE + "?snapshots&referenced-by", this::loadTable);
        // Without it, clients find out by a load, which would move the tables that they hold.
        add("icebergTableExists", "HEAD", TABLE, this::tableExists);
        add("icebergPlan", "POST", TABLE + "/plan", planning::plan);
        add("icebergFetchTasks", "POST", TABLE + "/tasks", planning::fetchTasks);
        // Advertised, so that a writer is told why and not merely that an endpoint is missing.
        add("icebergCreateNamespace", "POST", NAMESPACES, IcebergCatalog::refuseWrite);
        add("icebergDropNamespace", "DELETE", NAMESPACES + "/{namespace}", IcebergCatalog::refuseWrite);
        add("icebergCreateTable", "POST", TABLES, IcebergCatalog::refuseWrite);
        add("icebergUpdateTable", "POST", TABLE, IcebergCatalog::refuseWrite);
        add("icebergDropTable", "DELETE", TABLE + "?purgeRequested", IcebergCatalog::refuseWrite);
        add("icebergRenameTable", "POST", "/tables/rename", IcebergCatalog::refuseWrite);
    }

    public List<Route> routes() {
        return List.copyOf(routes);
    }

    /** How errors are spelled at this path. */
    public static Problem.Format errorFormat(String path) {
        return path.startsWith(ROOT + "/") ? ERRORS : Problem.PROBLEM_JSON;
    }

    private void add(String name, String method, String pathAndQuery, Consumer<Exchange> action) {
        routes.add(Route.of(name, method + " " + ROOT + "/v1" + pathAndQuery, Role.READ, exchange -> {
            requireOurs(exchange.path().optionalText("namespace"));
            action.accept(exchange);
        }));
        endpoints.add(method + " /v1/{prefix}" + pathAndQuery.split("\\?", 2)[0]);
    }

    private void config(Exchange exchange) {
        Map<String, String> defaults = Map.of("snapshot-loading-mode", "refs");
        // PyIceberg would otherwise look for manifests. 0.11 reads the first name, and 0.12 the second.
        Map<String, String> overrides = Map.of("rest-scan-planning-enabled", "true", "scan-planning-mode", "server");
        exchange.sendJson(200, Map.of("defaults", defaults, "overrides", overrides, "endpoints", endpoints));
    }

    private void listNamespaces(Exchange exchange) {
        String parent = exchange.query().optionalText("parent");
        boolean topLevel = parent == null || parent.isEmpty();
        requireOurs(topLevel ? null : parent);
        exchange.sendJson(200, Map.of("namespaces", topLevel ? List.of(List.of(NAMESPACE)) : List.of()));
    }

    private void loadNamespace(Exchange exchange) {
        exchange.sendJson(200, Map.of("namespace", List.of(NAMESPACE), "properties", Map.of()));
    }

    private void listTables(Exchange exchange) {
        exchange.runIn(lanes.reads(), () -> {
            List<Object> identifiers = new ArrayList<>();
            ledger.tables().forEach(name -> identifiers.add(Map.of("namespace", List.of(NAMESPACE), "name", name)));
            exchange.sendJson(200, Map.of("identifiers", identifiers));
        });
    }

    private void tableExists(Exchange exchange) {
        TableName name = TableName.parse(exchange.table());
        exchange.runIn(lanes.tasks(), () -> {
            name.open(ledger, exchange).describe(name.at());
            exchange.sendNoContent();
        });
    }

    private void loadTable(Exchange exchange) {
        TableName name = TableName.parse(exchange.table());
        int snapshots = "refs".equals(exchange.query().optionalText("snapshots"))
                ? TableMetadata.RECENT_SNAPSHOTS
                : TableMetadata.ALL_SNAPSHOTS;
        exchange.runIn(lanes.tasks(), () -> {
            Table table = name.open(ledger, exchange);
            TableInfo named = table.describe(name.at());
            TableInfo info;
            if (LoadedVersion.isOnlyListing(exchange)) {
                info = LoadedVersion.of(exchange, named).map(table::describe).orElse(named);
            } else {
                info = named;
                LoadedVersion.remember(exchange, ROOT + "/v1" + TABLES.replace("{namespace}", NAMESPACE), info);
            }
            boolean forPyIceberg = Reader.isPyIceberg(exchange);
            ListingReply.sendUnframed(
                    exchange,
                    MediaTypes.JSON,
                    reader -> reader.accept(TableMetadata.load(table, info, snapshots, forPyIceberg, cache)));
        });
    }

    private static void requireOurs(@Nullable String namespace) {
        if (namespace != null && !namespace.equals(NAMESPACE)) {
            throw LedgerlineException.notFound(
                    IcebergErrors.NO_SUCH_NAMESPACE + " '" + namespace + "'. Every table is in '" + NAMESPACE + "'.");
        }
    }

    private static void refuseWrite(Exchange exchange) {
        throw new LedgerlineException(
                ErrorCode.FORBIDDEN,
                "Ledgerline's Iceberg catalog is read-only. Write through its Spark connector, its command line or /v1.");
    }
}
