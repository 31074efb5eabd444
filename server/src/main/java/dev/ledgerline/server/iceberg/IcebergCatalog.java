package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.StreamMark;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.MarkedVersion;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.ListingReply;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.Problem;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import dev.ledgerline.server.iceberg.TableMetadata.Audience;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The catalog's routes. */
public final class IcebergCatalog {
    private static final String ROOT = "/iceberg";
    private static final String NAMESPACES = "/namespaces";
    private static final String TABLES = NAMESPACES + "/{namespace}/tables";
    private static final String TABLE = TABLES + "/{table}";
    private static final Pattern COMMIT =
            Pattern.compile("POST " + ROOT + "/v1" + TABLE.replaceAll("\\{\\w+}", "[^/]+"));

    /** A third of the connections to S3. */
    private static final int FOOTER_READERS = 64;

    private final Ledger ledger;
    private final Admission lanes;
    private final Cache cache;
    private final Appends appends;
    private final List<Route> routes = new ArrayList<>();
    private final List<String> endpoints = new ArrayList<>();
    private final List<String> manifestEndpoints = new ArrayList<>();

    public IcebergCatalog(Ledger ledger, Resources resources, Admission lanes, ManifestWarehouse warehouse) {
        this.ledger = ledger;
        this.lanes = lanes;
        this.cache = resources.cache();
        // Each has its own, so that no plan holds up a commit.
        this.appends = new Appends(resources, footerReaders(lanes));
        ScanPlanning planning = new ScanPlanning(ledger, resources, footerReaders(lanes), lanes);
        NamespaceRoutes namespaces = new NamespaceRoutes(ledger, lanes);
        String paging = "pageToken&pageSize";
        routes.add(Route.of("icebergConfig", "GET " + ROOT + "/v1/config?warehouse", Role.READ, this::config)
                .forAnyTable());
        add("icebergListNamespaces", "GET", NAMESPACES + "?parent&" + paging, namespaces::list);
        add("icebergLoadNamespace", "GET", NAMESPACES + "/{namespace}", namespaces::load);
        add("icebergListTables", "GET", TABLES + "?" + paging, namespaces::listTables);
        add("icebergLoadTable", "GET", TABLE + "?snapshots&referenced-by", this::loadTable);
        // Without it, clients find out by a load, which would move the tables that they hold.
        add("icebergTableExists", "HEAD", TABLE, this::tableExists);
        add("icebergPlan", "POST", TABLE + "/plan", planning::plan);
        add("icebergFetchTasks", "POST", TABLE + "/tasks", planning::fetchTasks);
        add("icebergUpdateTable", "POST", TABLE, Role.APPEND, this::updateTable);
        // Advertised, so that a writer is told why and not merely that an endpoint is missing.
        add("icebergCreateNamespace", "POST", NAMESPACES, IcebergCatalog::refuseWrite);
        add("icebergDropNamespace", "DELETE", NAMESPACES + "/{namespace}", IcebergCatalog::refuseWrite);
        add("icebergCreateTable", "POST", TABLES, IcebergCatalog::refuseWrite);
        add("icebergDropTable", "DELETE", TABLE + "?purgeRequested", IcebergCatalog::refuseWrite);
        add("icebergRenameTable", "POST", "/tables/rename", IcebergCatalog::refuseWrite);
        // This warehouse has no route that writes.
        ManifestRoute manifests = new ManifestRoute(warehouse, lanes.tasks());
        addToManifests("ListNamespaces", "GET", NAMESPACES + "?parent&" + paging, namespaces::list);
        addToManifests("LoadNamespace", "GET", NAMESPACES + "/{namespace}", namespaces::load);
        addToManifests("ListTables", "GET", TABLES + "?" + paging, namespaces::listTables);
        addToManifests("TableExists", "HEAD", TABLE, this::tableExists);
        addToManifests("LoadTable", "GET", TABLE + "?snapshots&referenced-by", exchange -> {
            TableName name = TableName.parse(exchange.table());
            exchange.runIn(lanes.tasks(), () -> {
                TableName.requireOneMeaning(ledger, exchange);
                manifests.load(exchange, name);
            });
        });
    }

    public List<Route> routes() {
        return List.copyOf(routes);
    }

    /** How errors are spelled for a method and a path. */
    public static Problem.Format errorFormat(String request) {
        if (!request.startsWith(ROOT + "/", request.indexOf(' ') + 1)) {
            return Problem.PROBLEM_JSON;
        }
        return new IcebergErrors(COMMIT.matcher(request).matches());
    }

    private void add(String name, String method, String pathAndQuery, Consumer<Exchange> action) {
        add(name, method, pathAndQuery, Role.READ, action);
    }

    private void add(String name, String method, String pathAndQuery, Role role, Consumer<Exchange> action) {
        endpoints.add(route(name, method, "", pathAndQuery, role, action));
    }

    private void addToManifests(String name, String method, String pathAndQuery, Consumer<Exchange> action) {
        manifestEndpoints.add(route(
                "icebergManifests" + name, method, "/" + ManifestWarehouse.NAME, pathAndQuery, Role.READ, action));
    }

    /** Adds it, and returns it as clients are told of it. */
    private String route(
            String name, String method, String prefix, String pathAndQuery, Role role, Consumer<Exchange> action) {
        Route route = Route.of(name, method + " " + ROOT + "/v1" + prefix + pathAndQuery, role, action);
        routes.add(method.equals("GET") && !pathAndQuery.startsWith(TABLE) ? route.forAnyTable() : route);
        return method + " /v1/{prefix}" + pathAndQuery.split("\\?", 2)[0];
    }

    /** A reader of footers holds less than a small write does, so a small heap has no more of them. */
    public static WaitingThreads footerReaders(Admission lanes) {
        return new WaitingThreads(
                Platform.system(), Math.min(FOOTER_READERS, lanes.commits().places()));
    }

    private void config(Exchange exchange) {
        if (ManifestWarehouse.NAME.equals(exchange.query().optionalText("warehouse"))) {
            Map<String, String> prefix = Map.of("prefix", ManifestWarehouse.NAME);
            exchange.sendJson(200, Map.of("defaults", Map.of(), "overrides", prefix, "endpoints", manifestEndpoints));
            return;
        }
        Map<String, String> defaults = Map.of("snapshot-loading-mode", "refs");
        // PyIceberg would otherwise look for manifests. 0.11 reads the first name, and 0.12 the second.
        Map<String, String> overrides = Map.of("rest-scan-planning-enabled", "true", "scan-planning-mode", "server");
        exchange.sendJson(200, Map.of("defaults", defaults, "overrides", overrides, "endpoints", endpoints));
    }

    private void tableExists(Exchange exchange) {
        TableName name = TableName.parse(exchange.table());
        exchange.runIn(lanes.tasks(), () -> {
            TableName.requireOneMeaning(ledger, exchange);
            name.open(ledger, exchange).describe(name.at());
            exchange.sendNoContent();
        });
    }

    private void loadTable(Exchange exchange) {
        TableName name = TableName.parse(exchange.table());
        String listing = exchange.query().optionalText("snapshots");
        // A Java writer refreshes before each commit, and does not say which list it wants.
        int snapshots = "refs".equals(listing) || (listing == null && OwnSnapshot.of(exchange) != null)
                ? TableMetadata.RECENT_SNAPSHOTS
                : TableMetadata.ALL_SNAPSHOTS;
        exchange.runIn(lanes.tasks(), () -> {
            TableName.requireOneMeaning(ledger, exchange);
            name.withFormerToo(ledger, exchange, table -> load(exchange, table, name.at(), snapshots));
        });
    }

    private void load(Exchange exchange, Table table, At at, int snapshots) {
        MarkedVersion version = table.describeWithMarks(at);
        if (LoadedVersion.isOnlyListing(exchange)) {
            version = LoadedVersion.of(exchange, version.info())
                    .map(table::describeWithMarks)
                    .orElse(version);
        } else {
            LoadedVersion.remember(exchange, tablesOf(exchange), version.info());
        }
        send(
                exchange,
                table,
                version,
                new Audience(snapshots, Reader.isPyIceberg(exchange), at.isNewest(), OwnSnapshot.of(exchange)));
    }

    private void updateTable(Exchange exchange) {
        TableName name = TableName.parse(exchange.table());
        exchange.runWithJson(lanes.commits(), JsonNode.class, body -> {
            if (!name.at().isNewest()) {
                throw AppendRequest.refusal("a change to an earlier version");
            }
            MoveOfMain move = MoveOfMain.of(body);
            if (move != null) {
                confirm(exchange, name.open(ledger, exchange), move);
                return;
            }
            AppendRequest request = AppendRequest.of(name.table(), body);
            if (request.isFromKafkaConnect()) {
                name.withFormerToo(ledger, exchange, table -> append(exchange, table, request));
            } else {
                append(exchange, name.open(ledger, exchange), request);
            }
        });
    }

    private void append(Exchange exchange, Table table, AppendRequest request) {
        boolean isPyIceberg = Reader.isPyIceberg(exchange);
        OwnSnapshot own = new OwnSnapshot(
                request.head(), appends.commit(table, request, exchange.access().sender(), isPyIceberg));
        own.remember(exchange, LoadedVersion.pathOf(exchange, tablesOf(exchange)));
        sendCommitted(exchange, table, table.describeWithMarks(At.newest()), own);
    }

    private void confirm(Exchange exchange, Table table, MoveOfMain move) {
        MarkedVersion version = table.describeWithMarks(At.newest());
        OwnSnapshot own = OwnSnapshot.of(exchange);
        move.requirements().requireSameTable(table.name(), version.info());
        move.requireDone(version.info(), own);
        move.requirements().requireSameNumbers(version.info(), Reader.isPyIceberg(exchange));
        sendCommitted(exchange, table, version, own);
    }

    private void sendCommitted(Exchange exchange, Table table, MarkedVersion version, @Nullable OwnSnapshot own) {
        LoadedVersion.remember(exchange, tablesOf(exchange), version.info());
        send(
                exchange,
                table,
                version,
                new Audience(TableMetadata.RECENT_SNAPSHOTS, Reader.isPyIceberg(exchange), true, own));
    }

    private void send(Exchange exchange, Table table, MarkedVersion version, Audience audience) {
        List<StreamMark> marks = version.sinks()
                .marksShownUnder(TableName.parse(exchange.table()).table());
        String token = audience.mayAppend() ? TableHandle.issue(exchange, version.info()) : null;
        ListingReply.sendUnframed(
                exchange,
                MediaTypes.JSON,
                reader -> reader.accept(TableMetadata.load(table, version.info(), marks, audience, token, cache)));
    }

    /** The path below which the request names its table. */
    private static String tablesOf(Exchange exchange) {
        String namespace = URLEncoder.encode(exchange.path().text("namespace"), StandardCharsets.UTF_8);
        return ROOT + "/v1" + TABLES.replace("{namespace}", namespace);
    }

    private static void refuseWrite(Exchange exchange) {
        throw new LedgerlineException(
                ErrorCode.FORBIDDEN,
                "Ledgerline's Iceberg catalog is read-only but for appends. Use its Spark connector, its command line or /v1.");
    }
}
