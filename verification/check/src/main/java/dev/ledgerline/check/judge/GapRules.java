package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Question.Kind;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What can be said of a record that lacks versions. Clients that fall a whole retention behind leave such a record
 * through no fault of the table, so these rules tell that from a version that was lost or expired early.
 */
record GapRules(Case run) {
    void check() {
        List<Call> expired = run.history().calls(Kind.CHANGES, Kind.PAST_CHANGES).stream()
                .filter(call -> call.answer().status() == 410)
                .sorted(Comparator.comparingLong(Call::end))
                .toList();
        for (long version : run.log().unseen()) {
            Optional<Call> refusal = expired.stream()
                    .filter(call -> call.question().version() + 1 >= version)
                    .findFirst();
            run.expect(Promise.ONE_LOG, refusal.isPresent(), "the feed neither gave nor expired version", version);
            run.expect(Promise.ALL_SEEN, false, "nobody saw version", version, "before this:", refusal);
        }
        expired.forEach(this::checkExpiry);
        run.history().calls(Kind.COMMIT).stream()
                .filter(call -> call.answer().succeeded())
                .forEach(call -> run.expect(
                        Promise.DURABLE, run.log().holds(call), "that version has other actions than", call));
    }

    private void checkExpiry(Call call) {
        long age = call.end() - run.log().lastSentUpTo(call.question().version() + 1);
        boolean due = age >= run.history().setup().retentionMicros();
        run.expect(Promise.RETENTION, due, "expired after at most", age / 1000, "ms:", call);
    }
}
