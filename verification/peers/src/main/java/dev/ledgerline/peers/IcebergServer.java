package dev.ledgerline.peers;

import com.fasterxml.jackson.core.JsonGenerator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ledgerline.api.Json;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executors;
import org.apache.iceberg.CachingCatalog;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.hadoop.HadoopCatalog;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.requests.PlanTableScanRequestParser;
import org.apache.iceberg.rest.responses.PlanTableScanResponse;
import org.apache.iceberg.rest.responses.PlanTableScanResponseParser;

/** Iceberg's own handler for planning on a REST catalog, behind the JDK's HTTP server. The table stays loaded. */
public final class IcebergServer {
    private static final int REPLY_BUFFER_BYTES = 64 << 10;

    /** More than any small plan has. */
    private static final int FILES_PER_PAGE = 1 << 14;

    private IcebergServer() {}

    /** Takes the folder that holds the table, and prints its port. */
    public static void main(String[] arguments) throws IOException {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        Catalog catalog = CachingCatalog.wrap(new HadoopCatalog(BareFileSystem.configuration(), arguments[0]));
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newFixedThreadPool(ServedPlans.CLIENTS));
        server.createContext("/plan", exchange -> {
            try (exchange) {
                plan(catalog, exchange);
            } catch (RuntimeException | LinkageError failure) {
                // The JDK's server would hang up without a word.
                Thread.currentThread().getThreadGroup().uncaughtException(Thread.currentThread(), failure);
            }
        });
        server.start();
        System.out.println(server.getAddress().getPort());
    }

    /** At once and in one page, which spares the client all further requests. */
    private static void plan(Catalog catalog, HttpExchange exchange) throws IOException {
        String request = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        PlanTableScanResponse plan = CatalogHandlers.planTableScan(
                catalog,
                TableIdentifier.of(IcebergTable.NAME),
                PlanTableScanRequestParser.fromJson(request),
                scan -> false,
                scan -> FILES_PER_PAGE);
        CatalogHandlers.cancelPlanTableScan(plan.planId());
        exchange.sendResponseHeaders(200, 0);
        try (JsonGenerator reply = Json.mapper()
                .createGenerator(new BufferedOutputStream(exchange.getResponseBody(), REPLY_BUFFER_BYTES))) {
            PlanTableScanResponseParser.toJson(plan, reply);
        }
    }
}
