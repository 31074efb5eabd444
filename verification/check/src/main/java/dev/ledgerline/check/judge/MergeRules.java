package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Merge;
import dev.ledgerline.check.history.Event.Proposal;
import dev.ledgerline.check.history.Event.Reopened;
import dev.ledgerline.check.history.Question.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The promises about one merge. */
final class MergeRules {
    private final Case run;
    private final Merge merge;
    private final List<DataFile> planned;
    private final List<Proposal> results;
    private final List<Call> uploads;
    private final List<Call> calls;

    static void checkAll(Case run) {
        Map<String, List<Proposal>> results =
                run.history().all(Proposal.class).stream().collect(Collectors.groupingBy(Proposal::merge));
        Map<String, List<Call>> uploads = run.history().calls(Kind.PUT_RESULT).stream()
                .collect(
                        Collectors.groupingBy(call -> run.log().proposalOf(call).merge()));
        Map<String, List<Call>> calls =
                run.history().callsBySubject(Kind.READ_TASK, Kind.COMMIT_MERGE, Kind.ABANDON_MERGE);
        run.history()
                .all(Reopened.class)
                .forEach(repeat -> run.expect(
                        Promise.EXACTLY_ONCE,
                        repeat.id().equals(repeat.idOfRepeat()) && !repeat.openAfterItsEnd(),
                        repeat));
        run.history().all(Merge.class).parallelStream()
                .filter(merge -> run.covers(merge.readVersion()))
                .forEach(merge -> {
                    String id = merge.id();
                    new MergeRules(
                                    run,
                                    merge,
                                    results.getOrDefault(id, List.of()),
                                    uploads.getOrDefault(id, List.of()),
                                    calls.getOrDefault(id, List.of()))
                            .check();
                });
    }

    private MergeRules(Case run, Merge merge, List<Proposal> results, List<Call> uploads, List<Call> calls) {
        this.run = run;
        this.merge = merge;
        this.results = results;
        this.uploads = uploads;
        this.calls = calls;
        planned = run.replay().plan(merge.readVersion(), merge.condition());
    }

    private void check() {
        checkTasks();
        checkSurvival();
        List<Long> landings = results.stream()
                .flatMap(result -> run.log().landings(result).stream())
                .distinct()
                .toList();
        run.expect(Promise.EXACTLY_ONCE, landings.size() <= 1, merge, "is in versions", landings);
        landings.forEach(this::checkVersion);
        for (Call call : calls(Kind.COMMIT_MERGE)) {
            long version = call.answer().version();
            if (call.answer().succeeded()) {
                run.expect(Promise.DURABLE, landings.contains(version), "found in versions", landings, "after", call);
            } else if (call.answer().status() == 409 && run.covers(version)) {
                run.expect(
                        Promise.MERGE_CONFLICTS,
                        landings.isEmpty()
                                && firstConflict(version, possibleRemoves()).isPresent(),
                        "no cause for",
                        call,
                        "of",
                        merge);
            } else if (call.answer().status() == 404) {
                run.expect(Promise.REFUSALS, landings.isEmpty(), "found in versions", landings, "despite", call);
            }
        }
        if (calls(Kind.ABANDON_MERGE).stream().anyMatch(call -> call.answer().succeeded())) {
            run.expect(Promise.MERGE_RESULTS, landings.isEmpty(), merge, "was abandoned, and is in versions", landings);
        }
    }

    private void checkTasks() {
        Map<Integer, Answer> tasks = new HashMap<>();
        for (Call call : calls(Kind.READ_TASK)) {
            if (call.answer().succeeded()) {
                Answer first = tasks.computeIfAbsent(call.question().task(), task -> call.answer());
                run.expect(
                        Promise.MERGE_TASKS,
                        first.equals(call.answer()) && first.version() == merge.readVersion(),
                        call,
                        "follows",
                        first);
            }
        }
        if (tasks.size() == merge.tasks()) {
            long files = tasks.values().stream().mapToLong(Answer::files).sum();
            boolean sameFiles =
                    tasks.values().stream().mapToLong(Answer::digest).sum()
                            == planned.stream().mapToLong(DataFile::digest).sum();
            run.expect(
                    Promise.MERGE_TASKS,
                    sameFiles && files == planned.size() && files == merge.files(),
                    "the replay has",
                    planned.size(),
                    "files and the tasks",
                    files,
                    "for",
                    merge);
        }
    }

    private void checkSurvival() {
        long mayBeOver =
                calls(Kind.ABANDON_MERGE).stream().mapToLong(Call::start).min().orElse(Long.MAX_VALUE);
        long mayBeDecided =
                calls(Kind.COMMIT_MERGE).stream().mapToLong(Call::start).min().orElse(Long.MAX_VALUE);
        for (Call call :
                Stream.concat(uploads.stream(), calls(Kind.READ_TASK).stream()).toList()) {
            boolean lost = call.answer().status() / 100 == 4;
            run.expect(
                    Promise.MERGE_SURVIVES, !lost || call.end() > Math.min(mayBeOver, mayBeDecided), call, "of", merge);
        }
        for (Call call : calls(Kind.COMMIT_MERGE)) {
            boolean lost = call.answer().status() == 404 || call.answer().status() == 410;
            // A refusal ends a merge, so another attempt may find it gone.
            boolean mayBeRefused = calls(Kind.COMMIT_MERGE).size() > 1
                    && firstConflict(run.log().newest(), possibleRemoves()).isPresent();
            run.expect(Promise.MERGE_SURVIVES, !lost || call.end() > mayBeOver || mayBeRefused, call, "of", merge);
        }
    }

    private void checkVersion(long version) {
        List<DataFile> adds = new ArrayList<>();
        List<String> removes = new ArrayList<>();
        for (int task = 0; task < merge.tasks(); task++) {
            List<Proposal> counted = counted(task);
            boolean first = counted.size() == 1 && mayBeFirst(counted.get(0));
            run.expect(
                    Promise.MERGE_RESULTS,
                    first,
                    "task",
                    task,
                    "of",
                    merge,
                    "counted",
                    counted.stream().map(Proposal::id).toList());
            counted.forEach(result -> adds.addAll(result.actions().adds()));
            counted.forEach(result -> removes.addAll(result.actions().removes()));
        }
        run.expect(
                Promise.WHOLE,
                new Actions(adds, removes, true).matches(run.log().at(version)),
                "version",
                version,
                "is not the results of",
                merge);
        OptionalLong conflict = firstConflict(version - 1, new HashSet<>(removes));
        run.expect(
                Promise.MERGE_CONFLICTS,
                conflict.isEmpty(),
                merge,
                "became version",
                version,
                "despite version",
                conflict);
    }

    /** The results of a task that are in the log or, if there is none, its empty one. */
    private List<Proposal> counted(int task) {
        List<Proposal> sent =
                results.stream().filter(result -> result.task() == task).toList();
        List<Proposal> landed = sent.stream()
                .filter(result -> !run.log().landings(result).isEmpty())
                .toList();
        return landed.isEmpty()
                ? sent.stream().filter(result -> result.actions().count() == 0).toList()
                : landed;
    }

    private boolean mayBeFirst(Proposal result) {
        return uploads.stream()
                .noneMatch(call -> call.question().task() == result.task()
                        && call.answer().succeeded()
                        && call.end() < result.time());
    }

    private Set<String> possibleRemoves() {
        return results.stream()
                .filter(this::mayBeFirst)
                .flatMap(result -> result.actions().removes().stream())
                .collect(Collectors.toSet());
    }

    /** The first version up to {@code last} that stops this merge, if it removes these paths. */
    private OptionalLong firstConflict(long last, Set<String> removes) {
        Set<String> guarded = planned.stream().map(DataFile::path).collect(Collectors.toCollection(HashSet::new));
        for (long version = merge.readVersion() + 1; version <= last; version++) {
            Actions other = run.log().at(version);
            Set<String> paths = other.paths();
            boolean touchesPlan = paths.stream().anyMatch(guarded::contains);
            long before = version - 1;
            if (other.dataChange()
                    || paths.stream().noneMatch(path -> run.replay().isLive(path, before))) {
                boolean addsMatter = merge.serializable() || run.log().isMerge(version);
                if (touchesPlan || (addsMatter && other.adds().stream().anyMatch(merge.condition()::mayMatch))) {
                    return OptionalLong.of(version);
                }
            } else if (paths.stream().anyMatch(removes::contains)) {
                return OptionalLong.of(version);
            } else if (touchesPlan) {
                other.adds().forEach(file -> guarded.add(file.path()));
            }
        }
        return OptionalLong.empty();
    }

    private List<Call> calls(Kind kind) {
        return calls.stream().filter(call -> call.question().kind() == kind).toList();
    }
}
