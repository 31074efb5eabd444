package dev.ledgerline.check;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The check's command line. */
@Command(
        name = "check/run",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        subcommands = {LocalCommand.class, DriveCommand.class, JudgeCommand.class},
        footer =
                "Exit status: 0 if every promise was kept, 1 if not, 2 for bad usage, 3 if the check could not be done.")
public final class Check {
    private static final int COULD_NOT_CHECK = 3;

    private Check() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Check())
                .setExitCodeExceptionMapper(
                        failure -> failure instanceof ParameterException ? CommandLine.ExitCode.USAGE : COULD_NOT_CHECK)
                .execute(arguments));
    }
}
