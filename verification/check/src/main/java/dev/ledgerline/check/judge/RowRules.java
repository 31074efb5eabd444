package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Event.Backdated;
import dev.ledgerline.check.history.Event.Command;
import dev.ledgerline.check.history.Event.Fault;
import dev.ledgerline.check.history.Event.Gone;
import dev.ledgerline.check.history.Event.OpenMerges;
import dev.ledgerline.check.history.Event.RowVersion;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.RowWork;
import dev.ledgerline.check.history.RowWork.Row;
import dev.ledgerline.check.history.RowWork.Verb;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The promises about real rows. Each version names the command that made it, so the log gives the order to replay in. */
final class RowRules {
    private static final int EXAMPLES = 5;

    private static final int FAILED = 1;
    private static final int NO_SUCH_THING = 3;
    private static final int CONFLICT = 4;
    private static final int TRY_LATER = 5;
    private static final int OUTCOME_UNKNOWN = 6;
    private static final Set<Integer> WROTE_NOTHING = Set.of(CONFLICT, TRY_LATER);

    /** For how long a command repeats a request that fails. */
    private static final long PATIENCE_MICROS = 60_000_000;

    private static final long ABANDONED_AFTER_MICROS = Command.ABANDONED_AFTER.toMillis() * 1000;

    /** The exit statuses of a command whose merge was abandoned under it. */
    private static final Set<Integer> MERGE_IS_GONE = Set.of(2, 3);

    private static final Set<Verb> REWRITING = Set.of(Verb.MERGE, Verb.MERGE_IF_NEWER, Verb.DELETE, Verb.OPTIMIZE);
    private static final String AUTOMATIC_PACKING = "upkeep";
    private static final Set<Verb> WITH_NOTES = Set.of(Verb.APPEND, Verb.OPTIMIZE);

    private static final Pattern ABANDONED =
            Pattern.compile("[Mm]erge \\S+ was abandoned|no open merge|has ended the merge");

    private static final Pattern NOT_REPEATED =
            Pattern.compile("lacks the file \\S+ of this write.*This attempt to commit was not sent");

    private static final String EXPIRED = "is older than the table's retention";

    /** As a directory and as S3 say it. */
    private static final Pattern MISSING = Pattern.compile("No such file or directory|it is missing");

    private final History history;
    private final Verdict verdict;
    private final List<Command> commands;
    private final List<RowVersion> log;
    private final Map<String, Command> byAuthor = new HashMap<>();
    private final Map<String, List<Long>> landingsByBatch = new HashMap<>();

    RowRules(History history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
        commands = history.all(Command.class);
        log = history.all(RowVersion.class);
        commands.forEach(command -> byAuthor.put(command.work().author(), command));
    }

    void check() {
        summarize();
        Map<Long, List<Command>> successes = commands.stream()
                .filter(command -> command.status() == 0)
                .collect(Collectors.groupingBy(Command::version));
        NavigableMap<Long, Row> rows = new TreeMap<>();
        for (long version = 0; version <= log.size(); version++) {
            if (version > 0) {
                apply(version, rows);
            }
            successes.getOrDefault(version, List.of()).forEach(command -> checkAgainst(rows, command));
        }
        commands.forEach(this::checkOutcome);
        checkDataFiles();
    }

    private void summarize() {
        commands.stream()
                .collect(Collectors.groupingBy(
                        command -> command.work().verb(),
                        TreeMap::new,
                        Collectors.groupingBy(Command::status, TreeMap::new, Collectors.counting())))
                .forEach((verb, statuses) -> verdict.note("  ledgerline %-14s exit statuses %s"
                        .formatted(verb.name().toLowerCase(Locale.ROOT), statuses)));
        if (!commands.isEmpty()) {
            verdict.note("%,d versions of real rows; %,d of their files were deleted"
                    .formatted(log.size(), history.all(Gone.class).size()));
        }
        noteFiles();
    }

    private void noteFiles() {
        Set<String> live = new HashSet<>();
        List<Integer> left = new ArrayList<>();
        long vectors = 0;
        for (RowVersion version : log) {
            vectors += version.adds().stream().filter(live::contains).count();
            version.removes().forEach(live::remove);
            live.addAll(version.adds());
            if (version.author().equals(AUTOMATIC_PACKING)) {
                left.add(live.size());
            }
        }
        if (vectors > 0) {
            verdict.note("%,d deletion vectors were committed".formatted(vectors));
        }
        if (!left.isEmpty()) {
            verdict.note("Live files after each automatic packing: " + left + "; at the end: " + live.size());
        }
    }

    private void apply(long version, Map<Long, Row> rows) {
        RowVersion logged = at(version);
        if (logged.author().equals(AUTOMATIC_PACKING)) {
            return;
        }
        Command source = byAuthor.get(logged.author());
        verdict.expect(Promise.ROWS_ONCE, source != null && logged.version() == version, "no command explains", logged);
        if (source == null) {
            return;
        }
        RowWork work = source.work();
        if (work.verb() != Verb.OPTIMIZE) {
            landingsByBatch
                    .computeIfAbsent(work.batch(), batch -> new ArrayList<>())
                    .add(version);
            verdict.expect(Promise.ROWS_ONCE, !WROTE_NOTHING.contains(source.status()), logged, "came from", source);
        }
        for (Row row : work.rows()) {
            if (work.verb() == Verb.DELETE) {
                rows.remove(row.id());
            } else if (work.verb() == Verb.MERGE_IF_NEWER) {
                rows.merge(row.id(), row, (old, sent) -> sent.revision() > old.revision() ? sent : old);
            } else {
                rows.put(row.id(), row);
            }
        }
    }

    /** Holds a command that succeeded against the rows of the version that it named. */
    private void checkAgainst(NavigableMap<Long, Row> rows, Command command) {
        RowWork work = command.work();
        if (work.verb() == Verb.DELETE) {
            boolean deleted = work.rows().stream().noneMatch(row -> rows.containsKey(row.id()));
            verdict.expect(Promise.ROWS_ONCE, deleted, "rows outlived", command);
        } else if (work.verb() == Verb.MERGE_IF_NEWER) {
            boolean merged = work.rows().stream()
                    .allMatch(row ->
                            rows.getOrDefault(row.id(), new Row(row.id(), 0)).revision() >= row.revision());
            verdict.expect(Promise.ROWS_ONCE, merged, "rows are missing or older after", command);
        } else if (work.verb() == Verb.QUERY) {
            Map<Row, Integer> surplus = new HashMap<>();
            command.found().forEach(row -> surplus.merge(row, 1, Integer::sum));
            rows.subMap(work.firstId(), true, work.lastId(), true)
                    .values()
                    .forEach(row -> surplus.merge(row, -1, Integer::sum));
            surplus.values().removeIf(count -> count == 0);
            verdict.expect(
                    Promise.EXACT_ROWS,
                    surplus.isEmpty() && (work.version() == Question.NONE || work.version() == command.version()),
                    surplus.size(),
                    "rows too many (+) or too few (-), such as",
                    surplus.entrySet().stream().limit(EXAMPLES).toList(),
                    "in",
                    command);
        }
    }

    private void checkOutcome(Command command) {
        RowWork work = command.work();
        List<Long> landings = landingsByBatch.getOrDefault(work.batch(), List.of());
        verdict.expect(Promise.ROWS_ONCE, landings.size() <= 1, "versions", landings, "came from", command);
        verdict.expect(Promise.NO_HANG, command.status() != Command.OVERDUE, command);
        if (command.status() != 0) {
            verdict.expect(Promise.SOUND, command.status() == Command.OVERDUE || mayFail(command), command);
            return;
        }
        verdict.expect(Promise.ROWS_ONCE, command.version() <= log.size(), "the log ends before", command);
        if (work.verb() == Verb.APPEND || work.verb() == Verb.MERGE || work.verb() == Verb.MERGE_APART) {
            // A repeated append may name any later version.
            boolean repeat = !work.batch().equals(work.author());
            boolean landed = landings.stream()
                    .anyMatch(version -> repeat ? version <= command.version() : version == command.version());
            verdict.expect(Promise.ROWS_ONCE, landed, "found in versions", landings, "after", command);
        } else if (work.verb() != Verb.VACUUM && work.version() == Question.NONE) {
            long known = knownBefore(command.start());
            verdict.expect(
                    Promise.NEVER_BACKWARDS, command.version() >= known, "version", known, "was known before", command);
        }
    }

    private boolean mayFail(Command command) {
        int status = command.status();
        if (status == Command.KILLED
                || (status == CONFLICT && (metRival(command) || metOpenMerge(command) || metBackdatedNote(command)))
                || (status == OUTCOME_UNKNOWN && lostItsReplyAndAFile(command))
                || ((status == TRY_LATER || status == OUTCOME_UNKNOWN) && couldNotBeServed(command))) {
            return true;
        }
        boolean abandoned = MERGE_IS_GONE.contains(status)
                && ABANDONED.matcher(command.said()).find()
                && command.end() - command.start() >= ABANDONED_AFTER_MICROS;
        Verb verb = command.work().verb();
        boolean readsAVersion = verb != Verb.APPEND && verb != Verb.VACUUM;
        return abandoned || (readsAVersion && (metExpiredVersion(command) || metVacuumedFile(command)));
    }

    /** Whether another command may have removed or rewritten files since the version that this one read. */
    private boolean metRival(Command command) {
        long oldestRead = oldestRead(command);
        return REWRITING.contains(command.work().verb())
                && log.stream()
                        .filter(later -> later.version() > oldestRead)
                        .map(later -> byAuthor.get(later.author()))
                        .anyMatch(rival -> rival != null
                                && !rival.equals(command)
                                && REWRITING.contains(rival.work().verb())
                                && rival.start() <= command.end());
    }

    /** Whether it is an optimize that left its files to a merge, which stays open if its command has failed. */
    private boolean metOpenMerge(Command command) {
        return command.work().verb() == Verb.OPTIMIZE
                && command.said().contains("Packed nothing")
                && commands.stream()
                        .filter(other -> other.work().verb() == Verb.MERGE
                                || other.work().verb() == Verb.DELETE)
                        .filter(other -> other.start() <= command.end())
                        .anyMatch(other -> other.end() >= command.start()
                                || (other.status() != 0 && !hasLostItsMerge(other, command.start())));
    }

    /** Whether all merges that were open a while after the command and its faults, when its last request had landed, have ended. */
    private boolean hasLostItsMerge(Command failed, long time) {
        long undisturbed = faultsDuring(failed).mapToLong(Fault::end).reduce(failed.end(), Math::max);
        List<OpenMerges> listings = history.all(OpenMerges.class).stream()
                .filter(open -> open.start() > undisturbed + ABANDONED_AFTER_MICROS && open.end() < time)
                .toList();
        return listings.stream()
                .anyMatch(
                        open -> Collections.disjoint(open.ids(), listings.get(0).ids()));
    }

    private boolean metBackdatedNote(Command command) {
        return WITH_NOTES.contains(command.work().verb())
                && history.all(Backdated.class).stream()
                        .anyMatch(note -> note.start() <= command.end() && note.end() >= command.start());
    }

    /** A writer that lacks a file must not repeat its commit, so it cannot learn what became of an unanswered attempt. */
    private boolean lostItsReplyAndAFile(Command command) {
        return metBackdatedNote(command)
                && faultsDuring(command).findAny().isPresent()
                && NOT_REPEATED.matcher(command.said()).find();
    }

    /** The loss of one coordinator is no cause, since a command goes on to the next. */
    private boolean couldNotBeServed(Command command) {
        boolean keptTrying = command.end() - command.start() >= PATIENCE_MICROS;
        return faultsDuring(command).anyMatch(fault -> fault.total() || keptTrying);
    }

    private Stream<Fault> faultsDuring(Command command) {
        return history.all(Fault.class).stream()
                .filter(fault -> fault.start() <= command.end() && fault.end() >= command.start());
    }

    private boolean metExpiredVersion(Command command) {
        return command.status() == NO_SUCH_THING
                && command.said().contains(EXPIRED)
                && mayHaveOutlivedItsVersion(command);
    }

    /** Whether it missed a file that its version had, and that vacuum was free to delete by then. */
    private boolean metVacuumedFile(Command command) {
        long oldestRead = oldestRead(command);
        return command.status() == FAILED
                && MISSING.matcher(command.said()).find()
                && log.stream()
                        .filter(later -> later.version() > oldestRead)
                        .filter(later -> mayHaveExpiredItsPast(later.version(), command.end()))
                        .flatMap(later -> later.removes().stream())
                        .anyMatch(command.said()::contains);
    }

    private boolean mayHaveOutlivedItsVersion(Command command) {
        return mayHaveExpiredItsPast(oldestRead(command) + 1, command.end());
    }

    private long oldestRead(Command command) {
        long asked = command.work().version();
        return asked == Question.NONE ? knownBefore(command.start()) : asked;
    }

    private void checkDataFiles() {
        Map<String, Long> removals = new HashMap<>();
        for (RowVersion version : log) {
            version.removes().forEach(path -> removals.put(path, version.version()));
            version.adds().forEach(removals::remove);
        }
        Map<String, Long> missed =
                history.all(Gone.class).stream().collect(Collectors.toMap(Gone::path, Gone::time, Math::min));
        for (String path :
                log.stream().flatMap(version -> version.adds().stream()).toList()) {
            Long time = missed.get(path);
            Long removal = removals.get(path);
            verdict.expect(
                    Promise.ROW_FILES,
                    time == null || (removal != null && mayHaveExpiredItsPast(removal, time)),
                    path,
                    "was gone at",
                    String.valueOf(time),
                    removal == null ? "while it was live" : "after " + at(removal));
        }
    }

    private boolean mayHaveExpiredItsPast(long version, long time) {
        if (version > log.size()) {
            return false;
        }
        // The log's own time is closer than the command's start, but is believed only if it is later.
        Command source = byAuthor.get(at(version).author());
        long notBefore = Math.max(at(version).time(), source == null ? 0 : source.start());
        return notBefore + history.setup().retentionMicros() <= time;
    }

    private long knownBefore(long time) {
        return commands.stream()
                .filter(command -> command.status() == 0 && command.end() < time)
                .mapToLong(Command::version)
                .reduce(0, Math::max);
    }

    private RowVersion at(long version) {
        return log.get((int) version - 1);
    }
}
