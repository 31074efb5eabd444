package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Delivery;
import dev.ledgerline.check.history.Event.Fault;
import dev.ledgerline.check.history.Event.KeyedCall;
import dev.ledgerline.check.history.Event.Malformed;
import dev.ledgerline.check.history.Event.Resource;
import dev.ledgerline.check.history.Event.Usage;
import dev.ledgerline.check.history.Event.Wait;
import dev.ledgerline.check.history.Question.Kind;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The promises about soundness, resources and outages. */
record ServiceRules(Case run) {
    private static final long OUTAGE_LIMIT_MICROS = 3_000_000;
    private static final long HANG_MICROS = 10 * OUTAGE_LIMIT_MICROS;
    private static final long MOST_MEMORY_PERCENT = 97;
    private static final Set<String> NEVER_DUE = Set.of("corrupt", "internal", "too_large", "");
    private static final Set<String> CLIENTS_FAULT = Set.of("bad_request", "unauthorized", "forbidden");

    void check() {
        run.history().all(Malformed.class).forEach(reply -> run.expect(Promise.SOUND, false, reply));
        run.history().all(Call.class).forEach(this::checkSoundness);
        run.history().all(Delivery.class).forEach(delivery -> checkSoundness(delivery.call()));
        run.history().all(KeyedCall.class).forEach(keyed -> checkSoundness(keyed.call()));
        for (Usage usage : run.history().all(Usage.class)) {
            if (usage.resource() == Resource.MEMORY) {
                run.expect(Promise.MEMORY, usage.peakBytes() * 100 <= usage.limitBytes() * MOST_MEMORY_PERCENT, usage);
            } else {
                run.expect(Promise.SPILL_CAP, usage.peakBytes() <= usage.limitBytes(), usage);
            }
        }
        checkOutages();
    }

    private void checkSoundness(Call call) {
        Kind kind = call.question().kind();
        Answer answer = call.answer();
        boolean meantToFail = kind == Kind.COMMIT_WITH_USED_KEY || kind == Kind.COMMIT_WITHOUT_RIGHT;
        boolean blamed = !meantToFail && CLIENTS_FAULT.contains(answer.code());
        boolean foundProblems = answer.succeeded() && !answer.detail().isEmpty();
        run.expect(Promise.SOUND, !NEVER_DUE.contains(answer.code()) && !blamed && !foundProblems, call);
    }

    private void checkOutages() {
        List<Fault> faults = run.history().all(Fault.class).stream()
                .sorted(Comparator.comparingLong(Fault::start))
                .toList();
        Map<String, Long> longestByFault = new TreeMap<>();
        for (Wait wait : run.history().all(Wait.class)) {
            List<Fault> during = faults.stream()
                    .filter(fault -> fault.start() <= wait.end() && fault.end() >= wait.start())
                    .toList();
            // Nobody can be served until a total fault is mended, so the wait counts from then.
            long start =
                    during.stream().filter(Fault::total).mapToLong(Fault::end).reduce(wait.start(), Math::max);
            long micros = Math.max(0, wait.end() - start);
            longestByFault.merge(
                    during.isEmpty()
                            ? "no fault"
                            : during.get(during.size() - 1).kind(),
                    micros,
                    Math::max);
            run.expect(Promise.OUTAGE, micros <= OUTAGE_LIMIT_MICROS, micros / 1000, "ms for", wait, "during", during);
            run.expect(Promise.NO_HANG, micros <= HANG_MICROS, micros / 1000, "ms for", wait, "during", during);
        }
        longestByFault.forEach((kind, micros) -> run.verdict()
                .note("Longest wait %6.2f s  %3d x %s"
                        .formatted(
                                micros / 1e6,
                                faults.stream()
                                        .filter(fault -> fault.kind().equals(kind))
                                        .count(),
                                kind)));
    }
}
