package dev.ledgerline.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Stands between a client and the test's S3 server, and does to each request what the script says next. */
final class FaultyRelay implements AutoCloseable {
    interface Upstream {
        byte[] forward() throws IOException;
    }

    /** Returns the bytes that the client gets before the connection closes, or null to leave it waiting. */
    interface Fault {
        byte[] reply(Upstream upstream) throws IOException;
    }

    static final Fault PASS = Upstream::forward;
    static final Fault LOSE_REQUEST = upstream -> new byte[0];
    static final Fault STALL = upstream -> null;
    static final Fault LOSE_REPLY = upstream -> Arrays.copyOf(upstream.forward(), 0);
    static final Fault CUT_REPLY = upstream -> {
        byte[] whole = upstream.forward();
        return Arrays.copyOf(whole, whole.length - 100);
    };

    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?i)\r\ncontent-length: (\\d+)");

    private final ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Queue<Fault> script = new ConcurrentLinkedQueue<>();
    private final List<String> requests = new CopyOnWriteArrayList<>();
    /** Of each attempt so far. */
    final List<Long> deadlineMillis = new CopyOnWriteArrayList<>();

    private final Semaphore stalls = new Semaphore(0);
    private final ScheduledExecutorService deadlines = new ScheduledThreadPoolExecutor(1) {
        @Override
        public ScheduledFuture<?> schedule(Runnable timeOut, long delay, TimeUnit unit) {
            deadlineMillis.add(unit.toMillis(delay));
            AtomicBoolean fired = new AtomicBoolean();
            Runnable ifStalled = () -> {
                if (!fired.get() && stalls.tryAcquire()) {
                    fired.set(true);
                    timeOut.run();
                }
            };
            return scheduleWithFixedDelay(ifStalled, unit.toMillis(delay), 10, TimeUnit.MILLISECONDS);
        }
    };
    private final int serverPort;

    FaultyRelay(S3Server server) throws IOException {
        serverPort = server.endpoint().getPort();
        threads.execute(this::accept);
    }

    static Fault answer(int status, String body) {
        return upstream -> "HTTP/1.1 %d Scripted\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s"
                .formatted(status, body.length(), body)
                .getBytes(ISO_8859_1);
    }

    static Fault error(int status, String code) {
        return answer(status, "<Error><Code>" + code + "</Code><Message>" + code + "</Message></Error>");
    }

    URI endpoint() {
        return URI.create("http://127.0.0.1:" + listener.getLocalPort());
    }

    /**
     * The product's client, except that an attempt's deadline waits until this relay has left a request unanswered. So a
     * slow machine causes no attempt that the script does not know of.
     */
    S3Client newClient() {
        return newClient(S3Clients.builder(Optional.empty()));
    }

    S3Client newClient(S3ClientBuilder unconnected) {
        S3ClientBuilder builder = S3Server.connect(unconnected, endpoint());
        return builder.overrideConfiguration(builder.overrideConfiguration().toBuilder()
                        .scheduledExecutorService(deadlines)
                        .build())
                .build();
    }

    /** From now on every deadline takes effect on time, for a test of slow replies. */
    void enforceDeadlines() {
        stalls.release(Integer.MAX_VALUE / 2);
    }

    /** Requests beyond the script pass. */
    void script(Fault... faults) {
        script.addAll(List.of(faults));
    }

    /** The head of each request so far. */
    List<String> requests() {
        return requests;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
        deadlines.shutdownNow();
    }

    private void accept() {
        try {
            while (true) {
                Socket client = listener.accept();
                threads.execute(() -> serve(client));
            }
        } catch (IOException closed) {
            // The test is over.
        }
    }

    private void serve(Socket client) {
        try (client) {
            String head = readHead(client.getInputStream());
            byte[] body = readBody(head, client.getInputStream());
            requests.add(head);
            Fault next = script.poll();
            byte[] reply = (next == null ? PASS : next).reply(() -> forward(serverPort, head, body));
            if (reply == null) {
                stalls.release();
                client.getInputStream().readAllBytes();
            } else {
                client.getOutputStream().write(reply);
            }
        } catch (IOException clientGaveUp) {
            // As it should, on a stall.
        }
    }

    static byte[] forward(int serverPort, String head, byte[] body) throws IOException {
        try (Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
            String closing =
                    head.replaceAll("(?i)\r\nconnection: [^\r]*", "").strip() + "\r\nConnection: close\r\n\r\n";
            server.getOutputStream().write(closing.getBytes(ISO_8859_1));
            server.getOutputStream().write(body);
            return server.getInputStream().readAllBytes();
        }
    }

    static byte[] readBody(String head, InputStream input) throws IOException {
        Matcher length = CONTENT_LENGTH.matcher(head);
        return input.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
    }

    static String readHead(InputStream input) throws IOException {
        ByteArrayOutputStream head = new ByteArrayOutputStream();
        while (!head.toString(ISO_8859_1).endsWith("\r\n\r\n")) {
            int next = input.read();
            if (next < 0) {
                throw new EOFException();
            }
            head.write(next);
        }
        return head.toString(ISO_8859_1);
    }
}
