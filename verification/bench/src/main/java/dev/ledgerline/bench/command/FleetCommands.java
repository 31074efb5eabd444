package dev.ledgerline.bench.command;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.history.History;
import dev.ledgerline.bench.history.RealTime;
import dev.ledgerline.bench.history.Recovery;
import dev.ledgerline.bench.history.Report;
import dev.ledgerline.bench.history.Window;
import dev.ledgerline.bench.load.Baseline;
import dev.ledgerline.bench.load.Clock;
import dev.ledgerline.bench.load.Fleet;
import dev.ledgerline.bench.load.LoadGenerator;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.bench.load.Shard;
import dev.ledgerline.bench.relay.Profile;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.bench.synth.Inventory;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.CoordinatorOptions;
import dev.ledgerline.command.StoreOption;
import dev.ledgerline.core.cache.Stores;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The steps of a run from many machines, against coordinators that are already running. */
final class FleetCommands {
    private static final int MOST_SHARDS_WAITING = 4_096;
    private static final Duration ASSUMED_SKEW = Duration.ofSeconds(1);

    private FleetCommands() {}

    @Command(sortOptions = false, abbreviateSynopsis = true, usageHelpWidth = 120)
    abstract static class Remote extends ReportingCommand {
        @Mixin
        CoordinatorOptions coordinators = new CoordinatorOptions();

        @Option(names = "--table", paramLabel = "NAME", description = "A table from synth (default: ${DEFAULT-VALUE}).")
        String table = Workspace.TABLE;
    }

    @Command(name = "reset", description = "Restore a running cluster's table to the files that synth left.")
    static final class Reset extends Remote {
        @Override
        public Integer call() {
            try (LedgerlineClient client = coordinators.connect()) {
                Baseline.reset(client.table(table));
                Lines.print(
                        out(),
                        "Ready at version %d",
                        client.table(table).describe().version());
            }
            return 0;
        }
    }

    @Command(
            name = "rewind",
            description = "Delete from the store all that a table gained since synth. Stop every coordinator first.",
            sortOptions = false)
    static final class Rewind extends ReportingCommand {
        @Mixin
        private StoreOption store = new StoreOption();

        @Option(names = "--table", paramLabel = "NAME", description = "A table from synth (default: ${DEFAULT-VALUE}).")
        private String table = Workspace.TABLE;

        @Override
        public Integer call() {
            Lines.print(out(), "Deleted %,d objects", new Inventory(Stores.open(store.location()), table).rewind());
            return 0;
        }
    }

    @Command(name = "clock", description = "Tell the shards of a run the time, until stopped.")
    static final class ServeClock extends ReportingCommand {
        @Option(
                names = "--listen",
                paramLabel = "HOST:PORT",
                required = true,
                converter = Address.class,
                description = "Where the shards reach it.")
        private InetSocketAddress address = new InetSocketAddress(0);

        @Override
        public Integer call() {
            try (ServerSocket listener = new ServerSocket()) {
                listener.bind(address, MOST_SHARDS_WAITING);
                Lines.print(out(), "Listening on port %d", listener.getLocalPort());
                Clock.serve(listener);
                return 0;
            } catch (IOException e) {
                throw LedgerlineException.badRequest("Cannot listen on " + address + ": " + e.getMessage());
            }
        }
    }

    @Command(
            name = "drive",
            description = {
                "Send one shard of the main job's load to a running cluster, and record its history.",
                "Rates and counts are those of all shards together. Give every shard the same ones."
            })
    static final class Drive extends Remote {
        @Option(names = "--shard", paramLabel = "I", description = "This shard, from 0 (default: ${DEFAULT-VALUE}).")
        private int shard;

        @Option(names = "--shards", paramLabel = "N", description = "How many there are (default: ${DEFAULT-VALUE}).")
        private int shards = 1;

        @Option(names = "--analyst-shards", paramLabel = "N", description = "So many only plan, and the others do not.")
        private int analystShards;

        @Option(
                names = "--worker-shards",
                paramLabel = "N",
                description = "The last N only carry out merge tasks, and may be killed.")
        private int workerShards;

        @Option(
                names = "--start-at",
                paramLabel = "SECONDS",
                description = "When all begin, as from `date +%%s` (default: at once).")
        private @Nullable Long startAt;

        @Option(
                names = "--history",
                paramLabel = "FILE",
                required = true,
                description = "Where to write what this shard saw.")
        private Path history = Path.of("");

        @Option(
                names = "--after",
                paramLabel = "HISTORY",
                description = "Continue from the last run, given any one of its histories.")
        private @Nullable Path after;

        @Option(
                names = "--clock",
                paramLabel = "HOST:PORT",
                converter = Address.class,
                description = "Go by this `bench clock` instead of the machine's.")
        private @Nullable InetSocketAddress clock;

        @Option(
                names = "--profile",
                description = "The store whose targets apply: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
        private Profile profile = Profile.DIRECTORY;

        @Mixin
        private LoadOptions load = new LoadOptions(LoadCommands.MAIN_JOB);

        @Override
        public Integer call() {
            Fleet mine = new Fleet(new Shard(shard, shards), analystShards, workerShards);
            if (after != null
                    && after.toAbsolutePath()
                            .normalize()
                            .equals(history.toAbsolutePath().normalize())) {
                throw LedgerlineException.badRequest(
                        "The report needs both runs' histories. Give --history a new name.");
            }
            History.Header earlier = after == null ? null : History.read(after).header();
            try (Session session = new Session(
                    coordinators.urls(), table, load.settings().on(profile), earlier, coordinators.retryFor())) {
                Instant start = startAt == null ? Instant.now().plusSeconds(1) : Instant.ofEpochSecond(startAt);
                if (earlier == null) {
                    Baseline.require(session.table());
                } else if (start.isBefore(Instant.now())) {
                    throw LedgerlineException.badRequest(
                            "Start all shards before --start-at, so that they begin at one version.");
                }
                // A bad path must not cost a whole run, and a shard that is killed can still join the next.
                Lines.toFile(history, emptyForNow -> {});
                session.history().writeTo(history);
                try {
                    new Report(LoadGenerator.run(session, mine, start, clock == null ? null : new Clock(clock)))
                            .printFigures(out());
                } finally {
                    session.history().writeTo(history);
                }
            }
            return 0;
        }
    }

    @Command(
            name = "report",
            description = "Merge the histories of a run's shards, report on them, and check every answer.")
    static final class Summarize extends ReportingCommand {
        @Parameters(
                paramLabel = "HISTORY",
                arity = "1..*",
                description = "One file from each shard, for this run and any that it continues.")
        private List<Path> histories = List.of();

        @Option(names = "--latency-csv", paramLabel = "FILE", description = "Where to write latency over time.")
        private @Nullable Path timeline;

        @Option(
                names = "--window",
                paramLabel = "FROM-TO",
                split = ",",
                description = "Seconds to report apart, such as 60-140 (default: before, during and after the merges).")
        private List<String> windows = List.of();

        @Option(
                names = "--fault-at",
                paramLabel = "SECOND",
                split = ",",
                description = "Say how soon after each the targets were met again.")
        private List<Double> faults = List.of();

        @Option(
                names = "--clock-skew",
                paramLabel = "MILLISECONDS",
                description = "The most by which the shards' clocks differed (default: as they measured, or 1000).")
        private @Nullable Long clockSkewMillis;

        @Option(names = "--last-only", description = "Of earlier runs, check only the commits' versions.")
        private boolean lastOnly;

        @Override
        public Integer call() {
            if (clockSkewMillis != null && clockSkewMillis < 0) {
                throw LedgerlineException.badRequest("--clock-skew must not be negative.");
            }
            List<Window> asked = windows.stream().map(Window::parse).toList();
            History history = History.read(histories);
            Report report = new Report(history);
            long empty = histories.stream()
                    .filter(file -> History.read(file).observations().isEmpty())
                    .count();
            if (empty > 0) {
                Lines.print(
                        out(),
                        "%,d of %,d histories are empty: their shards were killed, or had no work.",
                        empty,
                        histories.size());
            }
            report.printFigures(out());
            (asked.isEmpty() ? Window.aroundMerges(history) : asked)
                    .forEach(window -> report.printWindow(window, out()));
            faults.forEach(second -> new Recovery(history).print("Fault", Math.round(second * 1e6), out()));
            if (timeline != null) {
                Lines.toFile(timeline, report::printTimeline);
            }
            boolean right = printVerdict(history);
            for (History run = history.earlier(); run != null && !lastOnly; run = run.earlier()) {
                Lines.print(
                        out(),
                        "%nThe earlier run from version %d:",
                        run.header().baseVersion());
                right &= printVerdict(run);
            }
            return exitCode(right);
        }

        private boolean printVerdict(History run) {
            Duration skew = clockSkewMillis == null
                    ? RealTime.measuredSkew(run).orElse(ASSUMED_SKEW)
                    : Duration.ofMillis(clockSkewMillis);
            return new Report(run).printVerdict(out(), skew);
        }
    }
}
