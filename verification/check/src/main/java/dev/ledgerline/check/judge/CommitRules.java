package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Proposal;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The promises about plain commits. */
record CommitRules(Case run) {
    private static final Pattern REPEATED_REFUSAL = Pattern.compile("was refused at version (\\d+)");

    void check() {
        for (long version = 1; version <= run.log().newest(); version++) {
            checkSource(version);
        }
        run.history()
                .callsBySubject(Kind.COMMIT, Kind.COMMIT_WITH_USED_KEY, Kind.COMMIT_WITHOUT_RIGHT)
                .values()
                .forEach(this::checkCommit);
        for (Call call : run.history().calls(Kind.COMMIT_WITH_USED_KEY)) {
            run.expect(
                    Promise.EXACTLY_ONCE,
                    !call.answer().settled() || call.answer().status() == 400,
                    "a used key was not refused:",
                    call);
        }
        for (Call call : run.history().calls(Kind.COMMIT_WITHOUT_RIGHT)) {
            run.expect(
                    Promise.TOKENS,
                    !call.answer().settled()
                            || Set.of(401, 403).contains(call.answer().status()),
                    call);
        }
    }

    private void checkSource(long version) {
        if (!run.log().isMerge(version)) {
            List<Proposal> sources = run.log().sources(version);
            boolean whole = sources.size() == 1
                    && sources.get(0).actions().matches(run.log().at(version));
            run.expect(
                    Promise.WHOLE,
                    whole,
                    "version",
                    version,
                    "has",
                    run.log().at(version).count(),
                    "actions, from",
                    sources.stream().map(Proposal::id).toList());
        }
    }

    private void checkCommit(List<Call> attempts) {
        Proposal proposal = run.log().proposalOf(attempts.get(0));
        List<Long> landings = run.log().landings(proposal);
        run.expect(Promise.EXACTLY_ONCE, landings.size() <= 1, "commit", proposal.id(), "is in versions", landings);
        if (attempts.stream().allMatch(call -> call.answer().wroteNothing())) {
            run.expect(Promise.REFUSALS, landings.isEmpty(), "versions", landings, "came from", attempts);
        }
        long asked = attempts.get(0).question().version();
        for (long version : landings) {
            long known = run.knowledge().before(proposal.time());
            run.expect(
                    Promise.NEVER_BACKWARDS,
                    version > known,
                    "commit",
                    proposal.id(),
                    "was sent after version",
                    known,
                    "and became",
                    version);
            run.expect(
                    Promise.CONFLICTS,
                    asked == Question.NONE || asked == version,
                    "commit",
                    proposal.id(),
                    "asked for version",
                    asked,
                    "and became",
                    version);
        }
        attempts.forEach(call -> checkAnswer(call, proposal, landings));
    }

    private void checkAnswer(Call call, Proposal proposal, List<Long> landings) {
        long version = call.answer().version();
        if (call.answer().succeeded()) {
            run.expect(Promise.DURABLE, landings.contains(version), "found in versions", landings, "after", call);
        } else if (call.answer().status() == 409 && run.covers(version)) {
            boolean landed = proposal.keyed() && !landings.isEmpty();
            run.expect(Promise.EXACTLY_ONCE, !landed, "a repeat of version", landings, "got a conflict:", call);
            long refusedAt = proposal.keyed() ? firstRefusal(call.answer()) : version;
            boolean inTime = refusedAt == version
                    || (refusedAt < version && refusedAt >= run.knowledge().before(proposal.time()));
            run.expect(
                    Promise.CONFLICTS,
                    inTime && mayConflict(call, proposal.actions(), refusedAt),
                    "no cause for",
                    call);
        }
    }

    /** A repeat gets the conflict of an earlier copy, and names the version at which that was refused. */
    private static long firstRefusal(Answer conflict) {
        Matcher repeated = REPEATED_REFUSAL.matcher(conflict.detail());
        return repeated.find() ? Long.parseLong(repeated.group(1)) : conflict.version();
    }

    private boolean mayConflict(Call call, Actions actions, long current) {
        long asked = call.question().version();
        return (asked != Question.NONE && asked != current + 1)
                || actions.removes().stream().anyMatch(path -> !run.replay().isLive(path, current))
                || actions.adds().stream().anyMatch(file -> mayBeVacuumed(file.path(), call.end()));
    }

    private boolean mayBeVacuumed(String path, long time) {
        return run.replay().livesOf(path).stream()
                .anyMatch(life -> life.removed && run.mayHaveExpiredItsPast(life.ended, time));
    }
}
