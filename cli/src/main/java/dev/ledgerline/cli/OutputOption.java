package dev.ledgerline.cli;

import dev.ledgerline.api.Json;
import dev.ledgerline.command.StandardOutput;
import java.io.IOException;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Lets a script ask for a command's result as JSON. */
final class OutputOption {
    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean json;

    void print(Object result, Supplier<Object> forPeople) throws IOException {
        StandardOutput.print(textOf(result, forPeople));
    }

    void printOutcome(Object result, String forPeople) throws IOException {
        StandardOutput.printOutcome(textOf(result, () -> forPeople));
    }

    /** Reports a write. */
    void printVersion(String deed, long version) throws IOException {
        printOutcome(Map.of("version", version), deed + " version " + version + ".\n");
    }

    private String textOf(Object result, Supplier<Object> forPeople) throws IOException {
        return json
                ? Json.mapper().writeValueAsString(result) + "\n"
                : forPeople.get().toString();
    }
}
