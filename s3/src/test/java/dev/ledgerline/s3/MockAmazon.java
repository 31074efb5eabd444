package dev.ledgerline.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Plays S3, STS, the SSO portal and a container's agent on loopback, with made-up keys, for a process that knows nothing
 * else: it has an empty environment, a home of its own, and no name but localhost.
 */
final class MockAmazon implements AutoCloseable {
    record Request(String method, String target, Headers headers) {}

    final List<Request> s3Requests = new CopyOnWriteArrayList<>();
    volatile int portalStatus = 200;

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Path home;

    MockAmazon(Path home) throws IOException {
        this.home = home;
        server.createContext("/", this::serve);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    Path write(String name, String text) throws IOException {
        Path file = home.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }

    /** Runs {@link Writer}, and returns what it has printed. */
    String runWriter(Map<String, String> settings) throws IOException, InterruptedException {
        ProcessBuilder command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Duser.home=" + home,
                "-Djdk.net.hosts.file=" + write("hosts", "127.0.0.1 localhost\n"),
                "-cp",
                System.getProperty("java.class.path"),
                Writer.class.getName());
        Map<String, String> environment = command.environment();
        environment.clear();
        environment.putAll(Map.of(
                "HOME",
                home.toString(),
                "AWS_EC2_METADATA_DISABLED",
                "true",
                "AWS_ENDPOINT_URL",
                url(),
                "AWS_REGION",
                "eu-west-1"));
        environment.putAll(settings);
        Process process = command.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        process.waitFor();
        return output;
    }

    /** Makes each kind of write. */
    static final class Writer {
        private Writer() {}

        public static void main(String[] unused) throws IOException {
            try {
                Store store = new S3StoreProvider().open("s3://bucket");
                store.create("small", ByteBuffer.allocate(1));
                store.create("large", ByteBuffer.allocate(Store.ONE_WRITE_BYTES + 1));
                store.put("slot", ByteBuffer.allocate(1));
                store.putFile("file", Path.of(System.getProperty("jdk.net.hosts.file")));
                System.out.println("written");
            } catch (LedgerlineException failure) {
                System.out.println(StoreException.localCodeOf(failure) + ": " + failure.detail());
            }
        }
    }

    private void serve(HttpExchange exchange) throws IOException {
        String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        String path = exchange.getRequestURI().getPath();
        byte[] reply = answer(exchange, path, body).getBytes(UTF_8);
        // Only MinIO gets multipart uploads.
        exchange.getResponseHeaders().add("Server", "MinIO");
        exchange.getResponseHeaders().add("ETag", "\"tag\"");
        exchange.sendResponseHeaders(path.startsWith("/federation") ? portalStatus : 200, reply.length);
        exchange.getResponseBody().write(reply);
        exchange.close();
    }

    private String answer(HttpExchange exchange, String path, String body) {
        return switch (path) {
            case "/federation/credentials" ->
                """
                    {"roleCredentials": {"accessKeyId": "sso-%s", "secretAccessKey": "s", "sessionToken": "t",
                     "expiration": 4070908800000}}""".formatted(exchange.getRequestHeaders().getFirst("x-amz-sso_bearer_token"));
            case "/token" -> """
                    {"accessToken": "renewed", "expiresIn": 3600, "refreshToken": "r", "tokenType": "Bearer"}""";
            case "/container" -> """
                    {"AccessKeyId": "machine", "SecretAccessKey": "s", "Token": "t", "Expiration": "2099-01-01T00:00:00Z"}""";
            case "/" -> """
                    <%1$sResponse><%1$sResult><Credentials><AccessKeyId>%1$s</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
                    <SessionToken>t</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration></Credentials>
                    </%1$sResult></%1$sResponse>""".formatted(body.replaceFirst("(?s)Action=(\\w+).*", "$1"));
            default -> {
                s3Requests.add(new Request(
                        exchange.getRequestMethod(),
                        exchange.getRequestURI().toString(),
                        exchange.getRequestHeaders()));
                yield "<Result><UploadId>1</UploadId><ETag>tag</ETag></Result>";
            }
        };
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
