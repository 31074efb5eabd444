package dev.ledgerline.peers;

import dev.ledgerline.bench.parts.Figure;
import dev.ledgerline.bench.parts.Measure;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * All contestants' figures side by side, as a Markdown table, with how many times better Ledgerline is than the best
 * peer.
 */
final class Scoreboard {
    private record Row(Measure measure, String label) {}

    private final Set<Contestant.Name> contestants = EnumSet.noneOf(Contestant.Name.class);
    private final Map<Row, Map<Contestant.Name, Double>> rows = new LinkedHashMap<>();

    void add(Contestant.Name name, Step step, List<Figure> figures) {
        contestants.add(name);
        for (Figure figure : figures) {
            Measure measure = figure.measure();
            String during = measure == Measure.PEAK_RSS
                    ? " in " + step.name().toLowerCase(Locale.ROOT).replace('_', ' ')
                    : "";
            rows.computeIfAbsent(
                            new Row(measure, measure.label() + during + ", " + measure.unit()),
                            row -> new EnumMap<>(Contestant.Name.class))
                    .put(name, figure.value());
        }
    }

    void print(PrintWriter out) {
        printLine("measure", contestants.stream().map(name -> name.title).toList(), "lead", out);
        printLine("---", contestants.stream().map(name -> "---:").toList(), "---:", out);
        rows.forEach((row, values) -> printLine(
                row.label(),
                contestants.stream()
                        .map(name -> values.containsKey(name) ? Figure.text(values.get(name)) : "")
                        .toList(),
                lead(row.measure(), values),
                out));
        out.flush();
    }

    private static String lead(Measure measure, Map<Contestant.Name, Double> values) {
        Double ours = values.get(Contestant.Name.LEDGERLINE);
        DoubleSummaryStatistics peers = values.entrySet().stream()
                .filter(entry -> entry.getKey() != Contestant.Name.LEDGERLINE)
                .mapToDouble(Map.Entry::getValue)
                .summaryStatistics();
        if (ours == null || peers.getCount() == 0) {
            return "";
        }
        return Figure.text(measure.moreIsBetter() ? ours / peers.getMax() : peers.getMin() / ours) + "x";
    }

    private static void printLine(String label, List<String> values, String lead, PrintWriter out) {
        List<String> cells = new ArrayList<>(List.of(String.format("%-46s", label)));
        values.forEach(value -> cells.add(String.format("%12s", value)));
        cells.add(String.format("%8s", lead));
        out.println("| " + String.join(" | ", cells) + " |");
    }
}
