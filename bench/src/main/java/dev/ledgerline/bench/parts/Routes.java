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
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Times each step of {@code routes.txt} on an idle coordinator. It requires success, but checks no answers. */
public final class Routes {
    private static final String AGAIN = "again ";
    private static final String COMMAND = "ledgerline ";

    private record Outcome(double millis, long bytes) {}

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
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
        HttpRequest request = HttpRequest.newBuilder(URI.create(cluster.urls().split(",", 2)[0] + path))
                .method(words[0], body(words.length < 3 ? "" : words[2]))
                .build();
        long start = System.nanoTime();
        HttpResponse<InputStream> reply =
                http.sendAsync(request, BodyHandlers.ofInputStream()).join();
        try (InputStream body = reply.body()) {
            if (reply.statusCode() >= 300) {
                throw new IllegalStateException(
                        step + " failed: " + new String(body.readAllBytes(), StandardCharsets.UTF_8));
            }
            boolean isJson =
                    reply.headers().firstValue("Content-Type").orElse("").startsWith("application/json");
            byte[] json = isJson ? body.readAllBytes() : new byte[0];
            long bytes = json.length + body.transferTo(OutputStream.nullOutputStream());
            Outcome outcome = new Outcome((System.nanoTime() - start) / 1e6, bytes);
            steps.note(json);
            return outcome;
        }
    }

    private BodyPublisher body(String text) throws IOException {
        return RouteSteps.namesActions(text)
                ? BodyPublishers.ofFile(steps.writeActions(text))
                : BodyPublishers.ofString(steps.fill(text));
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
        long bytes = process.getInputStream().transferTo(OutputStream.nullOutputStream());
        if (process.onExit().join().exitValue() != 0) {
            throw new IllegalStateException(step + " failed: " + Files.readString(errors));
        }
        return new Outcome((System.nanoTime() - start) / 1e6, bytes);
    }
}
