package dev.ledgerline.bench.command;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.history.History;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.LoadSettings.Removals;
import dev.ledgerline.bench.parts.Drift;
import dev.ledgerline.bench.parts.Job;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Fault;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.command.Period;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The benchmarks that are one load with different defaults. */
final class LoadCommands {
    static final LoadSettings MAIN_JOB = LoadSettings.mainJob(Duration.ofMinutes(1), Duration.ofMinutes(5));

    private LoadCommands() {}

    abstract static class Load extends LocalBenchmark {
        @Mixin
        private LoadOptions load;

        @Option(
                names = "--output",
                paramLabel = "DIR",
                description = "Where to write latency.csv, resources.csv, history.jsonl and the logs.")
        private @Nullable Path output;

        @Option(
                names = "--fault",
                paramLabel = "HARM:WHOM@SECOND[-SECOND]",
                description =
                        "kill, freeze, cut-off, mute, deafen, slow, starve, restart or join; the sequencer, a follower or all; as in kill:sequencer@165. Or silence:store or throttle:store. Repeatable.")
        private List<String> faults = new ArrayList<>();

        @Option(
                names = "--baseline",
                paramLabel = "FILE",
                description =
                        "The history.jsonl of the same load without a fault, against which to measure recovery too.")
        private @Nullable Path baseline;

        Load(LoadSettings defaults) {
            this.load = new LoadOptions(defaults);
        }

        /** Those of a run that is given no {@code --fault}. */
        List<String> usualFaults(LoadSettings settings) {
            return List.of();
        }

        @Override
        final ClusterSettings complete(ClusterSettings settings) {
            List<Fault> parsed = (faults.isEmpty() ? usualFaults(load.settings()) : faults)
                    .stream().map(Fault::parse).toList();
            Duration total = load.settings().total();
            if (parsed.stream()
                    .anyMatch(fault -> Objects.requireNonNullElse(fault.until(), fault.at())
                                    .compareTo(total)
                            > 0)) {
                throw LedgerlineException.badRequest(
                        "A --fault must lie within the run's " + total.toSeconds() + " s.");
            }
            if (!parsed.stream().allMatch(fault -> fault.suits(settings.coordinators()))) {
                throw LedgerlineException.badRequest(
                        "This --fault needs --coordinators 2 or more, or a second at which it ends.");
            }
            return settings.withFaults(parsed);
        }

        final Job.Outcome runLoad(Workspace workspace, ClusterSettings settings) {
            History without = baseline == null ? null : History.read(baseline);
            Job.Outcome outcome = Job.run(workspace, settings, load.settings(), output, out());
            if (without != null) {
                outcome.printRecoveryAgainst(without, out());
            }
            return outcome;
        }

        @Override
        int run(Workspace workspace, ClusterSettings settings) {
            return exitCode(runLoad(workspace, settings).right());
        }
    }

    @Command(name = "job", description = "The main job: writers, analysts, auditors and a merge, all at once.")
    static final class MainJob extends Load {
        MainJob() {
            super(MAIN_JOB);
        }
    }

    @Command(name = "merge", description = "A merge alone, from its plan to its acknowledgement.")
    static final class Merge extends Load {
        Merge() {
            super(LoadSettings.mergeOnly(0, false));
        }
    }

    @Command(name = "commits", description = "As many commits a second as one table takes.")
    static final class Commits extends Load {
        Commits() {
            super(LoadSettings.commitsOnly(Duration.ofSeconds(15), Duration.ofSeconds(30), Removals.USUAL));
        }
    }

    @Command(name = "overload", description = "A multiple of the load for a while, and how much is answered in time.")
    static final class Overload extends Load {
        Overload() {
            super(LoadSettings.overloaded());
        }
    }

    @Command(name = "soak", description = "A long run with short retention, and how its figures drift.")
    static final class Soak extends Load {
        @Option(
                names = "--retention",
                paramLabel = "PERIOD",
                converter = Period.class,
                description = "Of versions and removal records (default: ${DEFAULT-VALUE}).")
        private Duration retention = Duration.ofMinutes(15);

        Soak() {
            super(LoadSettings.soak());
        }

        @Override
        int run(Workspace workspace, ClusterSettings settings) {
            Drift.shortenRetention(workspace, settings, retention);
            Job.Outcome outcome = runLoad(workspace, settings);
            Drift.print(outcome, out());
            return exitCode(outcome.right());
        }
    }
}
