package dev.ledgerline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.command.TextTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** The commands that {@code commands.txt} lists, known by name until one is run. */
record CommandList(List<Entry> entries) {

    record Entry(String name, String className, String summary) {
        /** Loads the command, and gives it what all commands have in common. */
        CommandLine commandLine() {
            CommandLine line;
            try {
                line = new CommandLine(Class.forName(className));
            } catch (ClassNotFoundException e) {
                throw new IllegalStateException("The module of '" + name + "' is not on the class path.", e);
            }
            CommandSpec spec = line.getCommandSpec();
            if (spec.usageMessage().description().length == 0) {
                spec.usageMessage().description(summary + ".");
            }
            if (spec.findOption("--help") == null) {
                spec.addOption(OptionSpec.builder("-h", "--help")
                        .usageHelp(true)
                        .description("Show this help.")
                        .build());
            }
            spec.usageMessage()
                    .sortOptions(false)
                    .abbreviateSynopsis(true)
                    .width(110)
                    .longOptionsMaxWidth(30);
            // An argument that starts with @ is the user's text, not a file of more arguments.
            return line.setExpandAtFiles(false).setCaseInsensitiveEnumValuesAllowed(true);
        }
    }

    static CommandList load() {
        List<Entry> entries = new ArrayList<>();
        try (InputStream in = Objects.requireNonNull(CommandList.class.getResourceAsStream("/commands.txt"))) {
            for (String line : new String(in.readAllBytes(), UTF_8).lines().toList()) {
                if (!line.isBlank() && !line.startsWith("#")) {
                    String[] columns = line.split("\\s+", 5);
                    entries.add(new Entry(columns[0], "dev.ledgerline." + columns[3], columns[4]));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new CommandList(entries);
    }

    Optional<Entry> find(String name) {
        return entries.stream().filter(entry -> entry.name().equals(name)).findFirst();
    }

    String usage() {
        TextTable commands = new TextTable();
        entries.forEach(entry -> commands.row("", entry.name(), entry.summary()));
        return """
                Usage: ledgerline COMMAND [OPTION...]

                A table log and commit planner for tens of millions of files, in fixed memory.

                %s
                'ledgerline COMMAND --help' describes one command. A token is read from LEDGERLINE_TOKEN.
                %s""".formatted(commands, ExitCodes.HELP);
    }
}
