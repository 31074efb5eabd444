package dev.ledgerline.bench.company;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.Latencies;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.parts.Job;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.ClusterMember;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Fault;
import dev.ledgerline.bench.rig.RelayedStore;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.client.LedgerlineClient;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Idle tables, then the main job beside busy ones, then the loss of a coordinator. Overdue tables wait for their upkeep all along.
 *
 * @param idleFor how long idle tables get to settle, and are then measured
 * @param upkeepWithin how long after the coordinators' start overdue tables are waited for
 */
public record Company(
        OtherTables tables, double commitsPerSecond, Duration idleFor, Duration upkeepWithin, Fault.Harm harm) {
    private static final int READERS = 16;
    private static final int CLIENTS = 30;
    private static final int PROBLEMS_SHOWN = 10;
    private static final String LISTING = "/v1/tables";
    private static final String ICEBERG_LISTING = "/iceberg/v1/namespaces/default/tables";

    /** Returns whether every request was answered, and rightly. */
    public boolean run(
            Workspace workspace, ClusterSettings settings, LoadSettings load, @Nullable Path output, PrintWriter out) {
        UpkeepWatch upkeep = workspace.withoutRelay(() -> {
            tables.write(workspace);
            return new UpkeepWatch(workspace, tables.overdueNames());
        });
        try (Cluster cluster = new Cluster(workspace, settings);
                Threads beside = new Threads("company")) {
            Future<?> cleaned = beside.run(() -> upkeep.follow(cluster, upkeepWithin));
            List<String> problems = new ArrayList<>(measureListings(workspace, cluster, out));
            problems.addAll(measureIdle(workspace, cluster, out));
            List<LedgerlineClient> clients = Stream.generate(() -> LedgerlineClient.connect(cluster.urls()))
                    .limit(CLIENTS)
                    .toList();
            try {
                BusyTables busy = new BusyTables(clients, tables.busy());
                busy.commitToEach();
                AtomicBoolean isJobRight = new AtomicBoolean();
                print(
                        "Busy tables' commits beside the job",
                        commitDuring(
                                busy,
                                load.warmUp(),
                                () -> isJobRight.set(Job.run(workspace, cluster, settings, load, output, out)
                                        .right())),
                        out);
                if (settings.coordinators() > 1) {
                    print(
                            "Busy tables' other commits meanwhile",
                            commitDuring(busy, Duration.ZERO, () -> failOver(workspace, cluster, busy, out)),
                            out);
                }
                problems.addAll(busy.problems());
                Threads.await(cleaned);
                upkeep.print(out);
                Lines.print(
                        out,
                        "Peak RSS %,d MiB. Checked %,d commits to other tables: %,d problems.",
                        cluster.peakResidentBytes() >> 20,
                        busy.commits(),
                        problems.size());
                problems.stream().limit(PROBLEMS_SHOWN).forEach(problem -> Lines.print(out, "  %s", problem));
                if (output != null) {
                    Lines.toFile(output.resolve("coordinators.log"), log -> cluster.log()
                            .forEach(log::println));
                }
                return isJobRight.get() && problems.isEmpty();
            } finally {
                clients.forEach(LedgerlineClient::close);
            }
        }
    }

    /** Lists the tables at one coordinator, first through each API and then again. Returns the wrong answers. */
    private List<String> measureListings(Workspace workspace, Cluster cluster, PrintWriter out) {
        List<String> expected = Stream.concat(
                        Stream.of(workspace.table()),
                        IntStream.range(0, tables.count()).mapToObj(OtherTables::name))
                .sorted()
                .toList();
        List<String> problems = new ArrayList<>();
        for (String path : List.of(LISTING, ICEBERG_LISTING, LISTING, ICEBERG_LISTING)) {
            long startNanos = System.nanoTime();
            String reply = ClusterMember.allOf(cluster).get(0).get(path);
            Lines.print(
                    out,
                    "Listing %,d tables at %s: %.2f s",
                    expected.size(),
                    path,
                    (System.nanoTime() - startNanos) / 1e9);
            List<String> listed = namesIn(reply);
            if (!expected.equals(listed)) {
                problems.add(path + " does not list the right tables");
            }
        }
        return problems;
    }

    private static List<String> namesIn(String listing) {
        try {
            JsonNode body = Json.mapper().readTree(listing);
            List<String> names = new ArrayList<>(body.path("identifiers").findValuesAsText("name"));
            body.path("tables").forEach(name -> names.add(name.asText()));
            return names;
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Opens the idle tables at every coordinator. Returns the wrong answers. */
    private List<String> measureIdle(Workspace workspace, Cluster cluster, PrintWriter out) {
        Queue<String> problems = new ConcurrentLinkedQueue<>();
        List<ClusterMember> members = ClusterMember.allOf(cluster);
        Threads.forEach("idle", READERS * members.size(), tables.idle() * members.size(), job -> {
            String name = OtherTables.name(tables.busy() + job / members.size());
            List<String> plan = members.get(job % members.size())
                    .get("/v1/tables/" + name + "/files")
                    .lines()
                    .toList();
            if (plan.size() != 2 || !plan.get(0).contains(OtherTables.FIRST_FILE)) {
                problems.add("The plan of " + name + " is " + plan);
            }
        });
        Threads.sleep(idleFor);
        double callsBefore = storeCalls(members);
        workspace.relayedStore().ifPresent(RelayedStore::takeReport);
        Duration before = ClusterMember.cpuTimeOfAll(cluster);
        Threads.sleep(idleFor);
        double seconds = idleFor.toMillis() / 1e3;
        double cores = ClusterMember.cpuTimeOfAll(cluster).minus(before).toMillis() / 1e3 / seconds / members.size();
        double calls = storeCalls(members) - callsBefore;
        Lines.print(
                out,
                "Idle: each coordinator took %.3f cores with %,d tables open",
                cores,
                members.get(0).metric("ledgerline_table_version").count());
        if (workspace.relayedStore().isPresent()) {
            printTraffic(workspace, out);
            Lines.print(out, "Idle: each made %.1f requests a second to the store", calls / seconds / members.size());
        }
        return List.copyOf(problems);
    }

    private Latencies commitDuring(BusyTables busy, Duration warmUp, Runnable work) {
        AtomicBoolean goOn = new AtomicBoolean(true);
        try (Threads beside = new Threads("company")) {
            Future<Latencies> waits = beside.submit(() -> busy.commitSteadily(commitsPerSecond, warmUp, goOn::get));
            work.run();
            goOn.set(false);
            return Threads.await(waits);
        }
    }

    /** Harms the coordinator that sequences the most busy tables, and commits to each of those at once. */
    private void failOver(Workspace workspace, Cluster cluster, BusyTables busy, PrintWriter out) {
        Map<String, List<Integer>> bySequencer = busy.bySequencer();
        List<ClusterMember> members = ClusterMember.allOf(cluster);
        List<List<Integer>> shares = members.stream()
                .map(member -> bySequencer.getOrDefault(member.advertisedUrl(), List.of()))
                .toList();
        List<Integer> most = Collections.max(shares, Comparator.comparingInt(List::size));
        Lines.print(
                out,
                "Busy tables by sequencer: %s",
                shares.stream().map(List::size).toList());
        workspace.relayedStore().ifPresent(RelayedStore::takeReport);
        print(
                "Failover of " + most.size() + " busy tables",
                busy.commitAllAfter(() -> members.get(shares.indexOf(most)).harm(harm), most),
                out);
        printTraffic(workspace, out);
    }

    private static void printTraffic(Workspace workspace, PrintWriter out) {
        workspace.relayedStore().ifPresent(store -> Lines.print(out, "%s", store.takeReport()));
    }

    private static double storeCalls(List<ClusterMember> members) {
        return members.stream()
                .flatMapToDouble(member -> member.metric("ledgerline_store_calls_total"))
                .sum();
    }

    private static void print(String what, Latencies waits, PrintWriter out) {
        Lines.print(out, "%s: p50 %,.1f ms, p99 %,.1f, longest %,.1f", what, waits.p50(), waits.p99(), waits.max());
    }
}
