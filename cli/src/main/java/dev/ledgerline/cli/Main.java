package dev.ledgerline.cli;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.command.Launcher;
import dev.ledgerline.command.StandardOutput;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Runs one command. Only that command's classes are loaded, and only its modules need be on the class path. */
public final class Main {
    /** What the JVM silently puts in the place of such a byte. */
    private static final char UNDECODABLE = 0xFFFD;

    private Main() {}

    public static void main(String[] arguments) {
        endWithParent();
        System.exit(run(arguments));
    }

    static int run(String... arguments) {
        for (String argument : arguments) {
            if (argument.indexOf(UNDECODABLE) >= 0) {
                System.err.println("ledgerline: the argument '" + argument + "' has bytes that are not text in "
                        + System.getProperty("sun.jnu.encoding") + ". Send UTF-8, and name an installed UTF-8 locale"
                        + " in LC_ALL. In SQL, write U+FFFD itself as chr(65533).");
                return ExitCodes.USAGE;
            }
        }
        String first = arguments.length == 0 ? "--help" : arguments[0];
        if (List.of("--help", "-h", "help").contains(first)) {
            return arguments.length > 1
                    ? run(arguments[1], "--help")
                    : print(CommandList.load().usage());
        }
        if (List.of("--version", "-V", "version").contains(first)) {
            return print("ledgerline " + Main.class.getPackage().getImplementationVersion() + "\n");
        }
        CommandList catalog = CommandList.load();
        Optional<CommandList.Entry> command = catalog.find(first);
        if (command.isEmpty()) {
            System.err.print("ledgerline: there is no command '" + first + "'.\n\n" + catalog.usage());
            return ExitCodes.USAGE;
        }
        return command.get()
                .commandLine()
                .setCommandName("ledgerline " + first)
                .setExecutionExceptionHandler((failure, line, parsed) -> report(failure))
                .setParameterExceptionHandler((failure, unused) -> reportUsage(failure))
                .execute(Arrays.copyOfRange(arguments, 1, arguments.length));
    }

    private static int print(String text) {
        System.out.print(text);
        return 0;
    }

    private static int reportUsage(ParameterException failure) {
        String command = failure.getCommandLine().getCommandSpec().qualifiedName();
        System.err.println("ledgerline: " + failure.getMessage());
        CommandLine.UnmatchedArgumentException.printSuggestions(failure, System.err);
        System.err.println("See '" + command + " --help'.");
        return ExitCodes.USAGE;
    }

    private static int report(Exception failure) {
        Throwable cause = failure instanceof UncheckedIOException || failure instanceof ExecutionException
                ? failure.getCause()
                : failure;
        if (cause instanceof LedgerlineException refusal) {
            ErrorCode code = StoreException.localCodeOf(refusal);
            System.err.println("ledgerline: " + refusal.detail() + " (" + code.wireName() + ")");
            return ExitCodes.of(code);
        }
        if (cause instanceof StandardOutput.ReaderGone) {
            return ExitCodes.READER_GONE;
        }
        if (cause instanceof IOException) {
            System.err.println("ledgerline: " + cause);
        } else {
            StringWriter trace = new StringWriter();
            failure.printStackTrace(new PrintWriter(trace));
            System.err.print("ledgerline: this is a defect in Ledgerline. " + trace);
        }
        return ExitCodes.FAILED;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Its only outcome is the end of this process.
    private static void endWithParent() {
        String parent = System.getenv(Launcher.PARENT_VARIABLE);
        if (parent != null) {
            ProcessHandle.of(Long.parseLong(parent))
                    .map(ProcessHandle::onExit)
                    .orElse(CompletableFuture.completedFuture(null))
                    .thenRun(() -> System.exit(ExitCodes.FAILED));
        }
    }
}
