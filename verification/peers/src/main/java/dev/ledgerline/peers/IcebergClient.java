package dev.ledgerline.peers;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.parts.Figure;
import dev.ledgerline.bench.rig.Workspace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.iceberg.rest.requests.PlanTableScanRequest;
import org.apache.iceberg.rest.requests.PlanTableScanRequestParser;

/** Asks an {@link IcebergServer} for plans of the base. */
record IcebergClient(HttpClient http, URI route, IcebergFiles files, long version) implements ServedPlans.Server {
    private static final long SERVER_HEAP_MEBIBYTES = 800;

    /** It answers fewer plans than the main job asks for even at rest, so it gets no commits. */
    static List<Figure> measure(Scenario scenario) {
        try (Workspace workspace = Workspace.empty(scenario.folder(), Workspace.TABLE)) {
            ProcessBuilder command = StepProcess.java(
                    IcebergServer.class,
                    SERVER_HEAP_MEBIBYTES,
                    workspace,
                    scenario.folder().toString());
            Process server =
                    workspace.start(scenario.cores().pin(command).redirectError(ProcessBuilder.Redirect.INHERIT));
            scenario.cores().others().pinThisProcess();
            IcebergClient client = new IcebergClient(
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(),
                    URI.create("http://127.0.0.1:"
                            + server.inputReader(StandardCharsets.UTF_8).readLine() + "/plan"),
                    new IcebergFiles(scenario.table()),
                    ServedPlans.header(scenario.table()).baseVersion());
            return new ServedPlans(scenario.table(), client).measureAtRest();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public ServedPlans.Planned plan(Query query) {
        String request = PlanTableScanRequestParser.toJson(
                PlanTableScanRequest.builder().withFilter(files.filter(query)).build());
        try {
            byte[] reply = http.send(
                            HttpRequest.newBuilder(route)
                                    .POST(HttpRequest.BodyPublishers.ofString(request))
                                    .build(),
                            HttpResponse.BodyHandlers.ofByteArray())
                    .body();
            Fingerprint.Builder planned = new Fingerprint.Builder();
            for (JsonNode task : Json.mapper().readTree(reply).path("file-scan-tasks")) {
                JsonNode file = task.required("data-file");
                planned.add(
                        file.required("file-path").textValue(),
                        file.required("file-size-in-bytes").longValue());
            }
            return new ServedPlans.Planned(version, planned.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw Threads.interrupted(e);
        }
    }
}
