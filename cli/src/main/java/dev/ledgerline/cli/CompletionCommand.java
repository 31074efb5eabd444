package dev.ledgerline.cli;

import dev.ledgerline.command.StandardOutput;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;

@Command(
        name = "completion",
        description = "Print a completion script for Bash or Zsh. Load it with: source <(ledgerline completion)")
final class CompletionCommand implements Callable<Integer> {
    private static final String NO_FILE_NAMES = "type compopt &>/dev/null && compopt +o default";

    /** An enum's constants, which the manual spells in lower case. */
    private static final Pattern CHOICES = Pattern.compile("_option_args=\\([\"A-Z_ ]+\\)");

    @Override
    public Integer call() throws IOException {
        CommandLine all = new CommandLine(CommandSpec.create().name("ledgerline"));
        CommandList.load().entries().forEach(entry -> all.addSubcommand(entry.name(), entry.commandLine()));
        // Without this line, Bash offers file names for an argument that may be a path or a URL, such as a store.
        String script = AutoComplete.bash("ledgerline", all).replace(NO_FILE_NAMES, "");
        StandardOutput.print(
                CHOICES.matcher(script).replaceAll(line -> line.group().toLowerCase(Locale.ROOT)));
        return 0;
    }
}
