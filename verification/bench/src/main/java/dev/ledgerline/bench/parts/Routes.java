package dev.ledgerline.bench.parts;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.command.Launcher;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.impl.bootstrap.HttpRequester;
import org.apache.hc.core5.http.impl.bootstrap.RequesterBootstrap;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.PathEntity;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.apache.hc.core5.http.io.support.ClassicRequestBuilder;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.util.Timeout;

/** Times each step of {@code routes.txt} on an idle coordinator. It requires success, but checks no answers. */
public final class Routes {
    private static final String AGAIN = "again ";
    private static final String COMMAND = "ledgerline ";
    private static final Timeout PATIENCE = Timeout.ofHours(1);
    private static final int BUFFER_BYTES = 256 << 10;

    private record Outcome(double millis, long bytes) {}

    /** The JDK's client reads only 450 MB a second, which is less than a coordinator sends. */
    private final HttpRequester http = RequesterBootstrap.bootstrap()
            .setSocketConfig(SocketConfig.custom().setSoTimeout(PATIENCE).build())
            .create();

    private final Cluster cluster;
    private final Workspace workspace;
    private final RouteSteps steps;

    private Routes(Cluster cluster, Workspace workspace, Session session) {
        this.cluster = cluster;
        this.workspace = workspace;
        this.steps = new RouteSteps(session, workspace);
    }

    public static void measure(
            Workspace workspace, ClusterSettings settings, Predicate<String> wanted, PrintWriter out) {
        try (Cluster cluster = new Cluster(workspace, settings);
                Session session = cluster.newSession(LoadSettings.appends(1))) {
            Routes routes = new Routes(cluster, workspace, session);
            Lines.print(out, "%10s %10s %15s  %s", "first, ms", "again, ms", "bytes", "step");
            for (String line : lines().stream().filter(wanted).toList()) {
                if (routes.steps.applies(line)) {
                    routes.time(line, out);
                }
            }
            Lines.print(out, "%s", Measure.PEAK_RSS.ofBytes(cluster.peakResidentBytes()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> lines() throws IOException {
        try (InputStream text = Objects.requireNonNull(Routes.class.getResourceAsStream("routes.txt"))) {
            return new String(text.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                    .toList();
        }
    }

    private void time(String line, PrintWriter out) throws IOException {
        boolean repeats = line.startsWith(AGAIN);
        String step = repeats ? line.substring(AGAIN.length()) : line;
        Outcome first = take(step);
        String again = repeats ? Figure.text(take(step).millis()) : "";
        Lines.print(out, "%10s %10s %,15d  %s", Figure.text(first.millis()), again, first.bytes(), step);
    }

    private Outcome take(String step) throws IOException {
        return step.startsWith(COMMAND) ? run(step) : request(step);
    }

    private Outcome request(String step) throws IOException {
        String[] words = step.split(" ", 3);
        String path = steps.fill(words[1].replaceFirst("^T", "/v1/tables/{table}"));
        URI uri = URI.create(cluster.urls().split(",", 2)[0] + path);
        ClassicHttpRequest request =
                ClassicRequestBuilder.create(words[0]).setUri(uri).build();
        if (words.length > 2) {
            request.setEntity(body(words[2]));
        }
        long start = System.nanoTime();
        try (ClassicHttpResponse reply =
                http.execute(HttpHost.create(uri), request, PATIENCE, HttpCoreContext.create())) {
            if (reply.getCode() >= HttpStatus.SC_REDIRECTION) {
                throw new IllegalStateException(step + " failed: " + EntityUtils.toString(reply.getEntity()));
            }
            long bytes = reply.getEntity() == null ? 0 : read(reply.getEntity());
            return new Outcome((System.nanoTime() - start) / 1e6, bytes);
        } catch (HttpException e) {
            throw new IOException(e);
        }
    }

    private HttpEntity body(String text) throws IOException {
        return RouteSteps.namesActions(text)
                ? new PathEntity(steps.writeActions(text), ContentType.APPLICATION_NDJSON)
                : new StringEntity(steps.fill(text), ContentType.APPLICATION_JSON);
    }

    private long read(HttpEntity reply) throws IOException {
        if (!String.valueOf(reply.getContentType()).startsWith("application/json")) {
            return drain(reply.getContent());
        }
        byte[] json = EntityUtils.toByteArray(reply);
        steps.note(json);
        return json.length;
    }

    private static long drain(InputStream in) throws IOException {
        byte[] buffer = new byte[BUFFER_BYTES];
        long bytes = 0;
        for (int count = 0; count >= 0; count = in.read(buffer)) {
            bytes += count;
        }
        return bytes;
    }

    private Outcome run(String step) throws IOException {
        List<String> arguments = new ArrayList<>();
        for (String word : step.substring(COMMAND.length()).split(" ", -1)) {
            arguments.add(
                    RouteSteps.namesActions(word) ? steps.writeActions(word).toString() : steps.fill(word));
        }
        Path errors = workspace.newFolder("command").resolve("errors");
        ProcessBuilder command = Launcher.command(arguments).redirectError(errors.toFile());
        command.environment().put("LEDGERLINE_COORDINATOR", cluster.urls());
        command.environment().put("LEDGERLINE_STORE", workspace.store());
        long start = System.nanoTime();
        Process process = workspace.start(command);
        long bytes = drain(process.getInputStream());
        if (process.onExit().join().exitValue() != 0) {
            throw new IllegalStateException(step + " failed: " + Files.readString(errors));
        }
        return new Outcome((System.nanoTime() - start) / 1e6, bytes);
    }
}
