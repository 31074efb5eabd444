package dev.ledgerline.check.recovery;

import static dev.ledgerline.check.recovery.RecoveryLoad.NAME;

import dev.ledgerline.check.history.Event.Job;
import dev.ledgerline.check.history.Event.Run;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.process.Shell;
import dev.ledgerline.check.process.Shell.Harm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Runs commands on the name, and records them. Thread-safe. */
record Commands(Shell shell, Recorder recorder) {
    private static final Pattern FIRST_VERSION = Pattern.compile("[Vv]ersion (\\d+)");
    private static final Pattern RECOVERED_VERSION = Pattern.compile("holds version (\\d+)");
    private static final Pattern DISCARD = Pattern.compile("pass --discard (\\S+)\\.");
    private static final Pattern LOCATION = Pattern.compile("It lies in (.+)\\.");

    Run append(long serial, Harm harm) throws IOException, InterruptedException {
        return run(Job.APPEND, "" + serial, harm, List.of("append", NAME, Shell.INPUT, "--author=" + serial));
    }

    Run backUp(Harm harm) throws IOException, InterruptedException {
        return run(
                Job.BACKUP,
                "",
                harm,
                List.of("backup", NAME, "--to", shell.cluster().backupStore()));
    }

    /**
     * Insists, if the command takes itself for a repeat.
     *
     * @param dropped the table whose folder is the source, or else the backups are
     */
    Run recover(Job job, Optional<Holder> dropped, Harm harm) throws IOException, InterruptedException {
        String source = dropped.map(Holder::location).orElse(shell.cluster().backupStore());
        List<String> arguments = new ArrayList<>(List.of("recover", NAME, "--from", source));
        if (job == Job.REPLACE) {
            arguments.add("--replace");
        }
        String subject = dropped.map(Holder::id).orElse("");
        Run run = run(job, subject, harm, arguments);
        Optional<String> discarded = find(DISCARD, run.said());
        discarded.ifPresent(id -> arguments.add("--discard=" + id));
        return discarded.isPresent() ? run(job, subject, Harm.NONE, arguments) : run;
    }

    private Run run(Job job, String subject, Harm harm, List<String> arguments)
            throws IOException, InterruptedException {
        long start = recorder.now();
        Shell.Result result = shell.run(arguments, "serial\n" + subject + "\n", harm);
        String output = result.status() == 0 ? result.output() : "";
        Run run = new Run(
                start,
                recorder.now(),
                job,
                subject,
                result.status(),
                job == Job.BACKUP ? Question.NONE : number(FIRST_VERSION, output),
                number(job == Job.BACKUP ? FIRST_VERSION : RECOVERED_VERSION, output),
                find(LOCATION, output).orElse(""),
                (result.output() + result.errors()).strip());
        recorder.add(run);
        return run;
    }

    private static long number(Pattern pattern, String text) {
        return find(pattern, text).map(Long::parseLong).orElse((long) Question.NONE);
    }

    private static Optional<String> find(Pattern pattern, String text) {
        return pattern.matcher(text).results().findFirst().map(match -> match.group(1));
    }
}
