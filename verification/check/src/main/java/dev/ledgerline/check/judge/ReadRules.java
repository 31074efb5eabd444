package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event.Assembled;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import java.util.List;
import java.util.Map;

/** The promises about what reads give, and how new it is. */
record ReadRules(Case run) {

    /** A period is measured to within two seconds, since S3 tells whole seconds. */
    private static final long CLOCK_SLACK_MICROS = 2_000_000;

    void check() {
        Map<String, List<Call>> openings = run.history().callsBySubject(Kind.OPEN_MERGE);
        for (Call call : run.history().all(Call.class)) {
            // A repeated opening answers with the merge that the first attempt planned, unless that was refused.
            String key = call.question().subject();
            boolean mayRepeat = call.question().kind() == Kind.OPEN_MERGE
                    && !key.isEmpty()
                    && call.answer().succeeded();
            List<Call> attempts = mayRepeat ? openings.getOrDefault(key, List.of()) : List.of();
            checkFreshness(
                    call,
                    attempts.stream()
                            .filter(attempt -> !attempt.answer().wroteNothing())
                            .mapToLong(Call::start)
                            .reduce(call.start(), Math::min));
        }
        run.history()
                .calls(Kind.PLAN, Kind.READ_SPLIT, Kind.EXPLAIN, Kind.CHANGES, Kind.PAST_CHANGES, Kind.DESCRIBE)
                .forEach(this::checkRetention);
        run.history().calls(Kind.PLAN, Kind.SPLIT, Kind.DESCRIBE).parallelStream()
                .forEach(call -> checkContents(call.question(), call.answer(), call));
        run.history().all(Assembled.class).parallelStream()
                .forEach(plan -> checkContents(plan.question(), plan.answer(), plan));
    }

    private void checkFreshness(Call call, long firstAsked) {
        long known = run.knowledge().before(firstAsked);
        Answer answer = call.answer();
        boolean atNewest =
                switch (call.question().kind()) {
                    case PLAN -> call.question().version() == Question.NONE;
                    case SPLIT, DESCRIBE, CHANGES, OPEN_MERGE -> true;
                    default -> false;
                };
        if ((atNewest && answer.succeeded()) || (answer.status() == 409 && answer.version() != Question.NONE)) {
            run.expect(Promise.NEVER_BACKWARDS, answer.version() >= known, "version", known, "was known before", call);
        }
    }

    private void checkRetention(Call call) {
        long asked = call.question().version();
        if (call.answer().status() == 404) {
            run.expect(
                    Promise.NEVER_BACKWARDS,
                    asked > run.knowledge().before(call.start()),
                    "a known version was not found:",
                    call);
        } else if (call.answer().status() == 410) {
            boolean mayHaveExpired = asked != Question.NONE && run.mayHaveExpiredItsPast(asked + 1, call.end());
            long ageMillis = run.covers(asked + 1) ? (call.end() - run.log().notBefore(asked + 1)) / 1000 : 0;
            run.expect(Promise.RETENTION, mayHaveExpired, "expired after at most", ageMillis, "ms:", call);
        } else if (call.answer().succeeded() && call.question().kind() == Kind.PLAN && asked != Question.NONE) {
            long longAgo = call.start() - run.history().setup().retentionMicros() - CLOCK_SLACK_MICROS;
            run.expect(
                    Promise.RETENTION, asked >= run.knowledge().before(longAgo), "served long after it expired:", call);
        }
    }

    private void checkContents(Question question, Answer answer, Object read) {
        if (!answer.succeeded() || !run.covers(answer.version())) {
            return;
        }
        boolean right = question.version() == Question.NONE || question.version() == answer.version();
        long files = run.replay().liveFiles(answer.version());
        if (question.kind() != Kind.DESCRIBE) {
            List<DataFile> expected = run.replay().plan(answer.version(), question.condition());
            files = expected.size();
            right &= question.kind() != Kind.PLAN
                    || expected.stream().mapToLong(DataFile::digest).sum() == answer.digest();
        }
        run.expect(Promise.EXACT_READS, right && files == answer.files(), "the replay has", files, "files for", read);
    }
}
