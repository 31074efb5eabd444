package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Delivery;
import dev.ledgerline.check.history.Event.Fault;
import dev.ledgerline.check.history.Event.Logged;
import dev.ledgerline.check.history.Event.Reached;
import dev.ledgerline.check.history.Event.Resource;
import dev.ledgerline.check.history.Event.Usage;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question.Kind;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Holds a history against every promise. */
public final class Judge {
    private Judge() {}

    public static Verdict judge(History history) {
        Verdict verdict = new Verdict();
        Log log = new Log(history, verdict);
        Case run = new Case(history, log, new Replay(log, verdict), new Knowledge(history), verdict);
        summarize(run);
        // With a gap in the log, everything after it would look wrong.
        if (log.isComplete()) {
            new CommitRules(run).check();
            new ReadRules(run).check();
            MergeRules.checkAll(run);
            new VacuumRules(run).check();
        } else {
            new GapRules(run).check();
        }
        new RowRules(history, verdict).check();
        new ReusedNameRules(history, verdict).check();
        new KeyedRules(history, verdict).check();
        RecoveryRules.checkAll(history, verdict);
        new ServiceRules(run).check();
        return verdict;
    }

    private static void summarize(Case run) {
        History history = run.history();
        run.verdict()
                .note("%,d requests, %,d versions, %,d faults"
                        .formatted(
                                history.all(Call.class).size(),
                                run.log().newest(),
                                history.all(Fault.class).size()));
        run.verdict()
                .note("%,d versions were read back from the change feed"
                        .formatted(history.all(Logged.class).stream()
                                .map(Logged::version)
                                .distinct()
                                .count()));
        noteAnswers(run, history.all(Call.class));
        run.verdict().note("To the name that is dropped and created again:");
        noteAnswers(
                run, history.all(Delivery.class).stream().map(Delivery::call).toList());
        run.verdict()
                .note("Mechanisms seen at work: "
                        + history.all(Reached.class).stream()
                                .collect(Collectors.groupingBy(
                                        Reached::mechanism, TreeMap::new, Collectors.counting())));
        for (Resource resource : Resource.values()) {
            history.all(Usage.class).stream()
                    .filter(usage -> usage.resource() == resource)
                    .max(Comparator.comparingLong(Usage::peakBytes))
                    .ifPresent(usage -> run.verdict()
                            .note("Peak %s: %d MiB of %d"
                                    .formatted(resource, usage.peakBytes() >> 20, usage.limitBytes() >> 20)));
        }
    }

    private static void noteAnswers(Case run, List<Call> calls) {
        Map<Kind, Map<String, Long>> codes = calls.stream()
                .collect(Collectors.groupingBy(
                        call -> call.question().kind(),
                        TreeMap::new,
                        Collectors.groupingBy(call -> call.answer().code(), TreeMap::new, Collectors.counting())));
        codes.forEach((kind, counts) -> run.verdict()
                .note("  %-21s %s"
                        .formatted(kind.name().toLowerCase(Locale.ROOT).replace('_', ' '), counts)));
    }
}
