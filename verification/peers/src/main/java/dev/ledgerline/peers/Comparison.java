package dev.ledgerline.peers;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.command.Count;
import dev.ledgerline.bench.command.ShapeOptions;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.parts.Figure;
import dev.ledgerline.bench.rig.CpuSet;
import dev.ledgerline.bench.rig.Directories;
import dev.ledgerline.bench.rig.Workspace;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "peers/compare",
        subcommands = {RowsComparison.class, ReadsComparison.class},
        mixinStandardHelpOptions = true,
        sortOptions = false,
        usageHelpWidth = 120,
        description =
                "Run Ledgerline beside its peers on the same files and cores, check all answers, and print the ratios.")
public final class Comparison implements Callable<Integer> {
    @Option(
            names = "--files",
            paramLabel = "N",
            converter = Count.class,
            description = "Live files, 1M or more (default: 1M).")
    private long files = 1_000_000;

    @Mixin
    private ShapeOptions shape = new ShapeOptions();

    @Option(
            names = "--only",
            split = ",",
            paramLabel = "NAME",
            description = "Some of ${COMPLETION-CANDIDATES} (default: all but SPARK and POSTGRESQL).")
    private List<Contestant.Name> contestants =
            List.copyOf(EnumSet.complementOf(EnumSet.of(Contestant.Name.SPARK, Contestant.Name.POSTGRESQL)));

    @Option(
            names = "--steps",
            split = ",",
            paramLabel = "STEP",
            description = "Some of FULL_CHECKPOINT, PLANS, SERVED_PLANS, MERGE, COMMITS.")
    private List<Step> chosenSteps = List.of(Step.values());

    @Option(
            names = "--cores",
            paramLabel = "LIST",
            description = "The cores for each in turn (default: the first four).")
    private @Nullable String cores;

    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            description = "Needs 3 GB for each million files (default: ${DEFAULT-VALUE}).")
    private Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    private final PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Comparison())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        if (files < 2L * Scenario.TAIL_FILES) {
            Lines.print(
                    out, "--files must be 1M or more, since the last 100 commits alone add %,d.", Scenario.TAIL_FILES);
            return CommandLine.ExitCode.USAGE;
        }
        CpuSet pinned = cores == null ? CpuSet.forCoordinators(1) : CpuSet.parse(cores);
        Shipments table = new Shipments(shape.spec(files - Scenario.TAIL_FILES));
        Scoreboard scores = new Scoreboard();
        try (Workspace workspace = Workspace.empty(scratch, Workspace.TABLE)) {
            for (Contestant.Name name : contestants) {
                Scenario scenario = new Scenario(table, workspace.newFolder(name.name()), pinned);
                for (Step step : steps()) {
                    List<Figure> figures = StepProcess.run(name, step, scenario, workspace);
                    figures.forEach(figure -> Lines.print(out, "%-14s %s", name.title, figure));
                    scores.add(name, step, figures);
                }
                Directories.delete(scenario.folder());
            }
        }
        Lines.print(
                out,
                "%n%,d live files, %d columns, %s layout, %s. All answers were right.%n",
                files,
                table.spec().columns(),
                table.spec().layout(),
                pinned);
        scores.print(out);
        return 0;
    }

    private Set<Step> steps() {
        Set<Step> steps = EnumSet.of(Step.BUILD);
        if (!chosenSteps.equals(List.of(Step.SERVED_PLANS))) {
            steps.add(Step.CHECKPOINT);
        }
        steps.addAll(chosenSteps);
        return steps;
    }
}
