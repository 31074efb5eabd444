package dev.ledgerline.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * A real S3 server for tests: S3Proxy on loopback, over a temporary directory, in a process of its own so that its
 * libraries stay out of the caller's. It starts on first use and ends with this JVM.
 *
 * <p>{@code Stores.open(S3Server.shared().newLocation())} works as it is. Give child processes {@link #environment}.
 */
public final class S3Server {
    static final String ACCESS_KEY = "ledgerline-test";
    static final String SECRET_KEY = "ledgerline-test-secret";
    private static final String QUIET_LOG = """
            <configuration>
              <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
                <encoder><pattern>%level %message%n</pattern></encoder>
              </appender>
              <root level="ERROR"><appender-ref ref="out"/></root>
            </configuration>
            """;

    private static S3Server shared;

    private final Path home = Files.createTempDirectory("ledgerline-s3-");
    private final URI endpoint = URI.create("http://127.0.0.1:" + freePort());
    private final AtomicInteger buckets = new AtomicInteger();
    private final Process process;
    private final S3Client client;

    private S3Server(String provider) throws IOException, InterruptedException {
        process = launch(provider);
        Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
        awaitListening();
        client = clientFor(endpoint);
    }

    /** Also points this JVM's AWS settings at the server. */
    public static synchronized S3Server shared() {
        if (shared == null) {
            System.setProperty("aws.disableEc2Metadata", "true");
            shared = start("filesystem");
            System.setProperty("aws.endpointUrlS3", shared.endpoint.toString());
            System.setProperty("aws.region", "us-east-1");
            System.setProperty("aws.accessKeyId", ACCESS_KEY);
            System.setProperty("aws.secretAccessKey", SECRET_KEY);
        }
        return shared;
    }

    /** A further server, which keeps its objects in memory. Only such a one has versioned buckets. */
    static S3Server inMemory() {
        shared();
        return start("transient");
    }

    private static S3Server start(String provider) {
        try {
            return new S3Server(provider);
        } catch (IOException | InterruptedException failure) {
            throw new IllegalStateException("S3Proxy did not start.", failure);
        }
    }

    /** An empty store, in a bucket of its own. */
    public String newLocation() {
        String bucket = "bucket-" + buckets.incrementAndGet();
        client.createBucket(create -> create.bucket(bucket));
        return "s3://" + bucket + "/store";
    }

    public URI endpoint() {
        return endpoint;
    }

    public Map<String, String> environment() {
        return Map.ofEntries(
                Map.entry("AWS_ENDPOINT_URL", endpoint.toString()),
                Map.entry("AWS_ENDPOINT_URL_S3", endpoint.toString()),
                Map.entry("AWS_REGION", "us-east-1"),
                Map.entry("AWS_ACCESS_KEY_ID", ACCESS_KEY),
                Map.entry("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
                Map.entry("AWS_EC2_METADATA_DISABLED", "true"));
    }

    /** The product's client, for this server or a relay in front of it. */
    static S3Client clientFor(URI endpoint) {
        return builderFor(endpoint).build();
    }

    static S3ClientBuilder builderFor(URI endpoint) {
        return connect(S3Clients.builder(Optional.empty()), endpoint);
    }

    static S3ClientBuilder connect(S3ClientBuilder builder, URI endpoint) {
        return builder.endpointOverride(endpoint)
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)));
    }

    private Process launch(String provider) throws IOException {
        String settings = String.join(
                "\n",
                "s3proxy.endpoint=" + endpoint,
                "s3proxy.authorization=aws-v2-or-v4",
                "s3proxy.identity=" + ACCESS_KEY,
                "s3proxy.credential=" + SECRET_KEY,
                "jclouds.provider=" + provider,
                "jclouds.identity=unused",
                "jclouds.credential=unused",
                "jclouds.filesystem.basedir=" + Files.createDirectory(home.resolve("objects")));
        ProcessBuilder command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-Dlogback.configurationFile=" + Files.writeString(home.resolve("logback.xml"), QUIET_LOG),
                "-cp",
                classPath(),
                "org.gaul.s3proxy.Main",
                "--properties",
                Files.writeString(home.resolve("s3proxy.properties"), settings).toString());
        command.environment().put("LC_ALL", "C.UTF-8");
        command.environment().put("AWS_EC2_METADATA_DISABLED", "true");
        return command.redirectErrorStream(true)
                .redirectOutput(home.resolve("log").toFile())
                .start();
    }

    private void awaitListening() throws IOException, InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (true) {
            try {
                new Socket(InetAddress.getLoopbackAddress(), endpoint.getPort()).close();
                return;
            } catch (IOException notYet) {
                if (process.waitFor(50, TimeUnit.MILLISECONDS) || System.nanoTime() > deadline) {
                    throw new IOException(Files.readString(home.resolve("log")), notYet);
                }
            }
        }
    }

    private void stop() {
        try {
            process.destroyForcibly().waitFor();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        try (Stream<Path> paths = Files.walk(home)) {
            paths.sorted(Comparator.reverseOrder())
                    .forEach(path -> path.toFile().delete());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** The build writes it. */
    private static String classPath() throws IOException {
        try (InputStream list = S3Server.class.getResourceAsStream("s3proxy.classpath")) {
            return new String(list.readAllBytes(), UTF_8).strip();
        }
    }

    static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
