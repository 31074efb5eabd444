package dev.ledgerline.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The part of the {@link Rehearsal} that loads the S3 client, which talks to a stand-in on loopback that stores nothing. */
final class S3Rehearsal {
    private static final String HOST = "127.0.0.1";
    private static final byte[] REPLY =
            "<Result><UploadId>1</UploadId><ETag>1</ETag><Contents><Key>rehearsal/a</Key><LastModified>2026-12-01T00:00:00Z</LastModified></Contents></Result>"
                    .getBytes(StandardCharsets.UTF_8);

    private static final byte[] ABSENT = "<Error><Code>NoSuchKey</Code></Error>".getBytes(StandardCharsets.UTF_8);

    private S3Rehearsal() {}

    static void run(Path localDir) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), 0), 0);
        server.createContext("/", S3Rehearsal::answer);
        server.start();
        // These come before whatever the user's environment and profiles say.
        System.getProperties()
                .putAll(Map.of(
                        "aws.endpointUrlS3",
                                "http://" + HOST + ":" + server.getAddress().getPort(),
                        "aws.region", "us-east-1",
                        "aws.accessKeyId", "rehearsal",
                        "aws.secretAccessKey", "rehearsal",
                        "aws.defaultsMode", "legacy",
                        "aws.disableEc2Metadata", "true",
                        "http.nonProxyHosts", HOST));
        try (Resources resources = Resources.open(64 << 20, localDir, 64 << 20)) {
            Store store = Stores.layered(Stores.open("s3://bucket/rehearsal"), resources);
            attempt(() -> store.create("a", ByteBuffer.allocate(1)));
            attempt(() -> store.create("a", ByteBuffer.allocate(Store.ONE_WRITE_BYTES + 1)));
            attempt(() -> store.put("a", ByteBuffer.allocate(1)));
            attempt(() -> store.read("a"));
            attempt(() -> store.read("absent"));
            attempt(() -> store.size("a"));
            attempt(() -> store.read("a", 0, new byte[1], 0, 1));

            attempt(() -> store.list("", "", 1));
            attempt(() -> store.delete(List.of("a", "b")));
        } finally {
            server.stop(0);
        }
    }

    private static void attempt(Runnable call) {
        try {
            call.run();
        } catch (LedgerlineException refused) {
            // It has loaded its classes even so.
        }
    }

    private static void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestURI().getPath().endsWith("absent")) {
                exchange.sendResponseHeaders(404, ABSENT.length);
                exchange.getResponseBody().write(ABSENT);
                return;
            }
            exchange.getResponseHeaders().set("Content-Range", "bytes 0-" + (REPLY.length - 1) + "/" + REPLY.length);
            exchange.sendResponseHeaders(exchange.getRequestHeaders().containsKey("Range") ? 206 : 200, REPLY.length);
            exchange.getResponseBody().write(REPLY);
        }
    }
}
