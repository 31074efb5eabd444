package dev.ledgerline.check.rows;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ledgerline.check.history.Event.Command;
import dev.ledgerline.check.history.Event.Malformed;
import dev.ledgerline.check.history.Event.OpenMerges;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.history.RowWork;
import dev.ledgerline.check.history.RowWork.Row;
import dev.ledgerline.check.history.RowWork.Verb;
import dev.ledgerline.check.process.Shell;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The table of real rows: runs commands on it, and records them. Thread-safe. */
final class RowTable {
    static final String NAME = "shipments";
    private static final Pattern VERSION = Pattern.compile("[Vv]ersion (\\d+)");
    private static final int HARM_ONE_IN = 5;

    private final Shell shell;
    private final Recorder recorder;
    private final AtomicLong newestVersion = new AtomicLong();
    private final Map<Verb, Long> usualMicros = new ConcurrentHashMap<>();

    RowTable(Shell shell, Recorder recorder) {
        this.shell = shell;
        this.recorder = recorder;
    }

    void create(Duration retention, List<String> options) throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(List.of(
                "create",
                NAME,
                "--schema",
                "id long, revision long, day date, note string",
                "--partition-by",
                "day",
                "--checkpoint-interval",
                "5",
                "--retention",
                retention.toString()));
        arguments.addAll(options);
        Shell.Result created = administer(arguments.toArray(String[]::new));
        if (created.status() != 0) {
            throw new IllegalStateException("The table " + NAME + " could not be created: " + created);
        }
    }

    /** Runs a command that is no part of the record. */
    Shell.Result administer(String... arguments) throws IOException, InterruptedException {
        return shell.run(List.of(arguments), "", Optional.empty());
    }

    /** The ids of the open merges, or none if the command fails. */
    List<String> openMerges() throws IOException, InterruptedException {
        long start = recorder.now();
        Shell.Result listed = administer("merges", NAME, "--json");
        if (listed.status() != 0) {
            return List.of();
        }
        List<String> ids = new ObjectMapper().readTree(listed.output()).findValuesAsText("id");
        recorder.add(new OpenMerges(start, recorder.now(), ids));
        return ids;
    }

    long newestVersion() {
        return newestVersion.get();
    }

    /** Harm comes in the second half of a command's usual time, since the first is spent on starting up. */
    boolean runAtRisk(RowWork work, Random random, String... options) throws IOException, InterruptedException {
        Optional<Duration> harmAfter = Optional.ofNullable(usualMicros.get(work.verb()))
                .filter(micros -> random.nextInt(HARM_ONE_IN) == 0)
                .map(micros -> Duration.ofMillis(random.nextLong(micros / 2, micros) / 1000));
        return run(work, harmAfter, options);
    }

    /** Says whether the command succeeded. */
    boolean run(RowWork work, Optional<Duration> harmAfter, String... options)
            throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(arguments(work));
        arguments.addAll(List.of(options));
        String input = work.rows().stream().map(Row::csv).collect(Collectors.joining("\n", Row.COLUMNS + "\n", "\n"));
        long start = recorder.now();
        Shell.Result result = shell.run(arguments, input, harmAfter);
        long end = recorder.now();

        boolean succeeded = result.status() == 0;
        boolean isQuery = work.verb() == Verb.QUERY;
        String said = (isQuery ? result.errors() : result.output() + result.errors()).strip();
        // A writer's warnings can name the versions of others.
        long version = VERSION.matcher(isQuery ? result.errors() : result.output())
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .max()
                .orElse(Question.NONE);
        List<Row> found = succeeded && isQuery
                ? result.output().lines().skip(1).map(this::parse).toList()
                : List.of();
        recorder.add(new Command(start, end, work, result.status(), succeeded ? version : Question.NONE, found, said));
        if (succeeded) {
            newestVersion.accumulateAndGet(version, Math::max);
            usualMicros.merge(work.verb(), end - start, (before, now) -> Math.min(now, before * 5 / 4));
            expectSound(version != Question.NONE || work.verb() == Verb.VACUUM, "no version in: " + said);
        }
        return succeeded;
    }

    void expectSound(boolean sound, String otherwise) {
        if (!sound) {
            recorder.add(new Malformed(NAME, recorder.now(), otherwise));
        }
    }

    private static List<String> arguments(RowWork work) {
        String author = "--author=" + work.author();
        return switch (work.verb()) {
            case APPEND -> List.of("append", NAME, Shell.INPUT, author);
            case MERGE_IF_NEWER ->
                List.of(
                        "merge",
                        NAME,
                        "--source",
                        Shell.INPUT,
                        "--on",
                        "id",
                        author,
                        "--update-if=source.revision > target.revision");
            case MERGE, MERGE_APART -> List.of("merge", NAME, "--source", Shell.INPUT, "--on", "id", author);
            case DELETE ->
                List.of(
                        "delete",
                        NAME,
                        author,
                        "--where",
                        work.rows().stream()
                                .map(row -> Long.toString(row.id()))
                                .collect(Collectors.joining(", ", "id IN (", ")")));
            case OPTIMIZE -> List.of("optimize", NAME, author);
            case VACUUM -> List.of("vacuum", NAME);
            case QUERY ->
                List.of(
                        "query",
                        "--format=csv",
                        "SELECT %s FROM %s%s WHERE id BETWEEN %d AND %d"
                                .formatted(
                                        Row.COLUMNS,
                                        NAME,
                                        work.version() == Question.NONE
                                                ? ""
                                                : " AT (VERSION => " + work.version() + ")",
                                        work.firstId(),
                                        work.lastId()));
        };
    }

    private Row parse(String line) {
        String[] fields = line.split(",", -1);
        Row row = new Row(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        expectSound(row.csv().equals(line), "not the row that was written: " + line);
        return row;
    }
}
