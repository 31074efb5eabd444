package dev.ledgerline.bench.history;

import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Shipments;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds a history against the promises: each acknowledged commit has a version of its own and none is skipped, no
 * client sees versions go backwards, and each plan holds exactly the right files.
 */
public final class Checker {
    private static final int VALUES_PER_FALSE_FILE = 10;

    private Checker() {}

    /** Describes each broken promise, and then each request that got no answer. Of earlier runs, only the commits' versions are checked. */
    public static List<String> problems(History history) {
        Oracle oracle = new Oracle(history);
        List<String> problems = new ArrayList<>(versionProblems(history));
        problems.addAll(history.observations().parallelStream()
                .filter(seen -> seen.succeeded() || seen.landed())
                .map(observation -> problem(observation, oracle))
                .filter(Objects::nonNull)
                .toList());
        problems.addAll(mergePlanProblems(history, oracle));
        problems.addAll(falseFileProblems(history));
        history.observations().stream()
                .filter(Observation::isUnanswered)
                .forEach(seen -> problems.add(describeFailure(seen)));
        return problems;
    }

    /** The first shard reads every commit back. If its history is missing or empty, a lost one could go unseen. */
    static List<String> omissions(History history) {
        List<Observation> all = history.observations();
        if (all.stream().allMatch(seen -> seen.type().isProbe())) {
            return List.of("No request was recorded.");
        }
        boolean isReadBack = all.stream().anyMatch(seen -> seen.type() == RequestClass.FINAL_CHECK);
        return isReadBack || all.stream().noneMatch(Observation::landed)
                ? List.of()
                : List.of("Nobody read the commits back. The history of shard 0 is missing or empty.");
    }

    private static String describeFailure(Observation seen) {
        String repeat = seen.landed() ? ", and its repeat was told version " + seen.version() : "";
        return String.format(
                "%s failed after %.1f s%s: %s", describe(seen), seen.waitMicros() / 1e6, repeat, seen.failure());
    }

    /** A merge's tasks must add up to its plan. That is unknown if a lost load generator took some with it. */
    private static List<String> mergePlanProblems(History history, Oracle oracle) {
        int tasks = history.header().load().mergeTasks();
        List<String> problems = new ArrayList<>();
        for (Observation plan : history.answered(RequestClass.MERGE_PLAN)) {
            Map<Long, Fingerprint> answers = new HashMap<>();
            history.answered(RequestClass.MERGE_TASK).stream()
                    .filter(task -> task.number() / tasks == plan.number())
                    .forEach(task -> {
                        Fingerprint other = answers.put(task.number(), Objects.requireNonNull(task.answer()));
                        if (other != null && !other.equals(task.answer())) {
                            problems.add(describe(task) + " gave both " + other + " and " + task.answer() + ".");
                        }
                    });
            Fingerprint sum = answers.values().stream().reduce(Fingerprint.EMPTY, Fingerprint::plus);
            Fingerprint expected = oracle.answer(Objects.requireNonNull(plan.query()), plan.version());
            if (answers.size() == tasks && !sum.equals(expected)) {
                problems.add(describe(plan) + " has tasks with " + sum + " for " + expected + ".");
            }
        }
        return problems;
    }

    /** The promise is an average over values, so a popular one counts once. */
    private static List<String> falseFileProblems(History history) {
        Shipments table = new Shipments(history.header().table());
        Map<Query, Integer> byValue = new HashMap<>();
        for (Observation seen : history.observations()) {
            if (seen.query() != null && seen.answer() != null && seen.query().isByKey(table)) {
                byValue.merge(seen.query(), seen.answer().falseFiles().size(), Math::max);
            }
        }
        long falseFiles = byValue.values().stream().mapToLong(count -> count).sum();
        return falseFiles * VALUES_PER_FALSE_FILE <= byValue.size()
                ? List.of()
                : List.of("The plans for " + byValue.size() + " keys had " + falseFiles + " false files.");
    }

    private static List<String> versionProblems(History history) {
        List<String> problems = new ArrayList<>();
        long previous = history.runs().get(0).header().baseVersion();
        for (History run : history.runs()) {
            long base = run.header().baseVersion();
            if (base != previous) {
                problems.add("A run began at version " + base + ", but the one before ended at " + previous + ".");
            }
            previous = followWrites(run, problems);
        }
        long newest = history.observations().stream()
                .mapToLong(Observation::version)
                .max()
                .orElse(previous);
        if (newest > previous) {
            problems.add("Nobody was acknowledged with version " + newest + ", which was read.");
        }
        return problems;
    }

    /** Returns the last version that a write of {@code run} got. */
    private static long followWrites(History run, List<String> problems) {
        List<Observation> writes = run.observations().stream()
                .filter(Observation::landed)
                .sorted(Comparator.comparingLong(Observation::version))
                .toList();
        Set<Map.Entry<RequestClass, Long>> applied = new HashSet<>();
        long previous = run.header().baseVersion();
        for (Observation write : writes) {
            long version = write.version();
            if (version <= previous) {
                problems.add("Version " + version + " was given to two commits.");
            } else if (version > previous + 1) {
                problems.add("Nobody was acknowledged with versions " + (previous + 1) + " to " + (version - 1) + ".");
            }
            if (!applied.add(Map.entry(write.type(), write.number())) && version > previous) {
                problems.add(describe(write) + " was given two versions.");
            }
            previous = Math.max(previous, version);
        }
        return previous;
    }

    private static @Nullable String problem(Observation seen, Oracle oracle) {
        if (!isInOrder(seen)) {
            return describe(seen) + " was answered with version " + seen.version() + " against " + seen.floor() + ".";
        }
        Query query = seen.query();
        if (query == null || seen.answer() == null) {
            return null;
        }
        Fingerprint expected = oracle.answer(query, seen.version());
        List<Long> allowed = seen.answer().falseFiles().stream()
                .distinct()
                .filter(file -> oracle.hasFile(file, seen.version()))
                .toList();
        return expected.withFalseFiles(allowed).equals(seen.answer())
                ? null
                : describe(seen) + " at version " + seen.version() + " gave " + seen.answer() + " for " + expected
                        + ".";
    }

    private static boolean isInOrder(Observation seen) {
        return seen.type().namesItsVersion()
                ? seen.version() == seen.floor()
                : seen.type().mayFollow(seen.floor(), seen.version());
    }

    static String describe(Observation seen) {
        Query query = seen.query();
        return String.format(
                "The %s due at %.3f s (%s)",
                seen.type(), seen.dueMicros() / 1e6, query == null ? "number " + seen.number() : query.sql());
    }
}
