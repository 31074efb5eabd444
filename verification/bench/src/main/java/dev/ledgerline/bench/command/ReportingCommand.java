package dev.ledgerline.bench.command;

import dev.ledgerline.bench.parts.Figure;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that prints figures, and exits with 1 if an answer was wrong. */
abstract class ReportingCommand implements Callable<Integer> {
    static {
        // The ledgers that these commands embed would otherwise log their routine events among the figures.
        System.setProperty("org.slf4j.simpleLogger.log.dev.ledgerline.core", "warn");
    }

    @Spec
    private @Nullable CommandSpec spec;

    final PrintWriter out() {
        return Objects.requireNonNull(spec).commandLine().getOut();
    }

    final int print(List<Figure> figures) {
        figures.forEach(out()::println);
        out().flush();
        return 0;
    }

    static int exitCode(boolean right) {
        return right ? 0 : 1;
    }
}
