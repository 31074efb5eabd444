package dev.ledgerline.bench.parts;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Workspace;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Measures two tables in turn, so that what else the machine is doing falls on both, and prints their medians. */
public final class RemovalCost {
    private static final int ROUNDS = 3;

    private RemovalCost() {}

    public static void compare(Workspace without, Workspace with, ClusterSettings settings, PrintWriter out) {
        Map<Measure, List<Double>> before = new LinkedHashMap<>();
        Map<Measure, List<Double>> after = new LinkedHashMap<>();
        for (int round = 0; round < ROUNDS; round++) {
            measure(without, settings, before);
            measure(with, settings, after);
        }
        before.forEach((measure, values) -> Lines.print(
                out,
                "%-48s %12s %12s %s",
                measure.label(),
                Figure.text(Timing.median(values)),
                Figure.text(Timing.median(Objects.requireNonNull(after.get(measure)))),
                measure.unit()));
    }

    private static void measure(Workspace original, ClusterSettings settings, Map<Measure, List<Double>> values) {
        try (Workspace copy =
                Workspace.copyOf(original.newFolder("round"), Path.of(original.store()), original.table())) {
            List<Figure> figures = new ArrayList<>(Plans.afterStart(copy, settings));
            figures.addAll(Plans.small(copy, settings));
            figures.addAll(Checkpoints.measure(copy, settings, false));
            figures.forEach(figure -> values.computeIfAbsent(figure.measure(), measure -> new ArrayList<>())
                    .add(figure.value()));
        }
    }
}
