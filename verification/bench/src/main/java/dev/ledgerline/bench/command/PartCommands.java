package dev.ledgerline.bench.command;

import dev.ledgerline.bench.parts.Checkpoints;
import dev.ledgerline.bench.parts.KeyMerges;
import dev.ledgerline.bench.parts.Plans;
import dev.ledgerline.bench.parts.Routes;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Workspace;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The benchmarks that time one thing with nothing else going on. */
final class PartCommands {
    private PartCommands() {}

    @Command(name = "plans", description = "One hour, one shipment_id and all files, planned in this process.")
    static final class InProcessPlans extends LocalBenchmark {
        @Override
        int run(Workspace workspace, ClusterSettings settings) {
            return print(Plans.inProcess(workspace, settings));
        }
    }

    @Command(name = "large-plans", description = "Whole days from a coordinator, as JSON and as Arrow.")
    static final class LargePlans extends LocalBenchmark {
        @Override
        int run(Workspace workspace, ClusterSettings settings) {
            return print(Plans.large(workspace, settings));
        }
    }

    @Command(name = "keys", description = "Merges planned by sets of scattered ids.")
    static final class Keys extends LocalBenchmark {
        @Option(
                names = "--keys",
                split = ",",
                paramLabel = "N",
                converter = Count.class,
                description = "The sets' sizes (default: ${DEFAULT-VALUE}).")
        private List<Long> sizes = List.of(16_000L, 16_000L, 1_000_000L);

        @Override
        int run(Workspace workspace, ClusterSettings settings) {
            KeyMerges.measure(workspace, settings, sizes, out());
            return 0;
        }
    }

    @Command(name = "start-up", description = "From the start of a coordinator's process to its first plans.")
    static final class StartUp extends LocalBenchmark {
        @Override
        int run(Workspace workspace, ClusterSettings settings) {
            return print(Plans.afterStart(workspace, settings));
        }
    }

    @Command(name = "routes", description = "Each route and command, on an idle coordinator.")
    static final class EveryRoute extends LocalBenchmark {
        @Option(names = "--only", paramLabel = "REGEX", description = "Take only the steps that hold a match.")
        private Pattern only = Pattern.compile("");

        @Option(names = "--skip", paramLabel = "REGEX", description = "Leave out the steps that hold a match.")
        private Pattern skip = Pattern.compile("^$");

        @Override
        int run(Workspace workspace, ClusterSettings settings) {
            Routes.measure(
                    workspace,
                    settings,
                    only.asPredicate().and(skip.asPredicate().negate()),
                    out());
            return 0;
        }
    }

    @Command(name = "checkpoint", description = "The checkpoint after 100 commits of 5,000 files.")
    static final class Checkpoint extends LocalBenchmark {
        @Option(names = "--full", description = "Then a full checkpoint, which needs the table's size in free disk.")
        private boolean full;

        @Override
        int run(Workspace workspace, ClusterSettings settings) {
            return print(Checkpoints.measure(workspace, settings, full));
        }
    }
}
