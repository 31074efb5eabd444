package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.KeyedCall;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Plans by key, alterations and renames. Every write is repeated until it is confirmed, so the replies give the log. */
final class KeyedRules {
    private final List<KeyedCall> calls;
    private final Verdict verdict;
    private final NavigableMap<Long, KeyedCall> log = new TreeMap<>();

    KeyedRules(History history, Verdict verdict) {
        calls = history.all(KeyedCall.class);
        this.verdict = verdict;
    }

    void check() {
        if (calls.isEmpty()) {
            return;
        }
        verdict.note("To the keyed table: "
                + calls.stream()
                        .map(KeyedCall::call)
                        .collect(Collectors.groupingBy(
                                call -> call.question().kind() + " "
                                        + call.answer().code(),
                                TreeMap::new,
                                Collectors.counting())));
        readLog();
        replay();
        List<KeyedCall> renames =
                calls.stream().filter(keyed -> kindOf(keyed) == Kind.RENAME).toList();
        calls.forEach(keyed -> checkName(keyed, renames));
    }

    private void readLog() {
        Map<String, Long> versionByKey = new HashMap<>();
        for (KeyedCall write : confirmed(Set.of(Kind.COMMIT, Kind.ALTER))) {
            Call call = write.call();
            long version = call.answer().version();
            long first = versionByKey.computeIfAbsent(call.question().subject(), key -> version);
            verdict.expect(Promise.EXACTLY_ONCE, first == version, "version", first, "came from", call);
            Call holder = log.computeIfAbsent(version, free -> write).call();
            verdict.expect(Promise.DURABLE, holder.question().equals(call.question()), holder, "shares with", call);
        }
    }

    private void replay() {
        NavigableMap<Long, List<KeyedCall>> plans = confirmed(Set.of(Kind.PLAN)).stream()
                .collect(Collectors.groupingBy(
                        plan -> plan.call().answer().version(), TreeMap::new, Collectors.toList()));
        long newest = Math.max(log.isEmpty() ? 0 : log.lastKey(), plans.isEmpty() ? 0 : plans.lastKey());
        Set<Long> live = new TreeSet<>();
        int swaps = 0;
        for (long version = 0; version <= newest; version++) {
            KeyedCall write = log.get(version);
            if (write != null) {
                write.work().removes().forEach(live::remove);
                live.addAll(write.work().adds());
                swaps += kindOf(write) == Kind.ALTER ? 1 : 0;
            } else if (version > 0) {
                verdict.expect(Promise.WHOLE, false, "no write was confirmed as the keyed table's version", version);
                return;
            }
            for (KeyedCall plan : plans.getOrDefault(version, List.of())) {
                checkPlan(plan, live, swaps);
            }
        }
    }

    private void checkPlan(KeyedCall plan, Set<Long> live, int swaps) {
        Call call = plan.call();
        long asked = call.question().version();
        long served = call.answer().version();
        List<Long> due = live.stream()
                .filter(serial -> plan.work().matches(serial, swaps))
                .toList();
        boolean exact = due.equals(plan.found().stream().sorted().toList());
        verdict.expect(
                Promise.EXACT_READS, exact && (asked == Question.NONE || asked == served), due, "were due in", plan);
        if (asked == Question.NONE) {
            boolean stale = log.tailMap(served, false).values().stream()
                    .anyMatch(later -> later.call().end() < call.start());
            verdict.expect(Promise.NEVER_BACKWARDS, !stale, "a later version was confirmed before", call);
        }
    }

    private void checkName(KeyedCall keyed, List<KeyedCall> renames) {
        Call call = keyed.call();
        List<Call> away = renames.stream()
                .filter(rename -> rename.name() == keyed.name())
                .map(KeyedCall::call)
                .toList();
        if (kindOf(keyed) == Kind.RENAME) {
            verdict.expect(
                    Promise.LATE_COPIES,
                    call.answer().succeeded() || !call.answer().settled(),
                    call);
        } else if (call.answer().succeeded() && kindOf(keyed) == Kind.PLAN) {
            boolean left = away.stream().anyMatch(rename -> rename.answer().succeeded() && rename.end() < call.start());
            verdict.expect(Promise.ONE_TABLE, !left, "name", keyed.name(), "was served after its rename:", call);
        } else if (call.answer().settled() && !call.answer().succeeded()) {
            boolean mayHaveLeft = away.stream().anyMatch(rename -> rename.start() <= call.end());
            verdict.expect(
                    Promise.ONE_TABLE,
                    mayHaveLeft && call.answer().status() == 404,
                    "name",
                    keyed.name(),
                    "refused",
                    call);
        }
    }

    private List<KeyedCall> confirmed(Set<Kind> kinds) {
        return calls.stream()
                .filter(keyed -> keyed.call().answer().succeeded() && kinds.contains(kindOf(keyed)))
                .toList();
    }

    private static Kind kindOf(KeyedCall keyed) {
        return keyed.call().question().kind();
    }
}
