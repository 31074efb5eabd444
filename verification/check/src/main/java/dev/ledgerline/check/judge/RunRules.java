package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Event.Command;
import dev.ledgerline.check.history.Event.Exchange;
import dev.ledgerline.check.history.Event.Fault;
import dev.ledgerline.check.history.Event.Job;
import dev.ledgerline.check.history.Event.Landed;
import dev.ledgerline.check.history.Event.Offer;
import dev.ledgerline.check.history.Event.Removal;
import dev.ledgerline.check.history.Event.Run;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.judge.Holders.Holder;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The promises about how the commands on the recovered name end. */
record RunRules(History history, Holders holders, Contents contents, Verdict verdict) {
    private static final int FAILED = 1;
    private static final int BAD_INPUT = 2;
    private static final int NO_SUCH_THING = 3;
    private static final int CONFLICT = 4;
    private static final int TRY_LATER = 5;
    private static final int OUTCOME_UNKNOWN = 6;

    /** For how long a command repeats a request that fails, and a pin lasts. */
    private static final long PATIENCE_MICROS = 60_000_000;

    private static final Pattern OVERTAKEN = Pattern.compile("has had commits after version (\\d+)");

    private static final Set<Question> NEWEST = Set.of(Question.of(Kind.DESCRIBE), Question.of(Kind.PLAN));

    void check() {
        summarize();
        for (Run run : history.all(Run.class)) {
            verdict.expect(Promise.NO_HANG, run.status() != Command.OVERDUE, run);
            verdict.expect(Promise.SOUND, run.status() <= 0 || mayFail(run), run);
            if (run.job() == Job.APPEND) {
                checkAppend(run);
            }
        }
    }

    private void summarize() {
        List<Holder> all = holders.all();
        if (all.isEmpty()) {
            return;
        }
        verdict.note("The name that is backed up had %d tables, %d of them recovered; %d folders were removed"
                .formatted(
                        all.size(),
                        all.stream().filter(holder -> !holder.wasCreated).count(),
                        history.all(Removal.class).size()));
        verdict.note("  %d came while a coordinator was paused, cut off or down"
                .formatted(all.stream()
                        .filter(holder ->
                                !faultsIn(holder.arrivedBy, holder.arrivedBy).isEmpty())
                        .count()));
        history.all(Run.class).stream()
                .collect(Collectors.groupingBy(
                        Run::job,
                        TreeMap::new,
                        Collectors.groupingBy(Run::status, TreeMap::new, Collectors.counting())))
                .forEach((job, statuses) -> verdict.note(
                        "  %-8s exit statuses %s".formatted(job.name().toLowerCase(Locale.ROOT), statuses)));
    }

    /** The command does not say which table it reached, and that table's last versions may not have been read. */
    private void checkAppend(Run run) {
        Optional<Landed> landing = contents.landingOf(Long.parseLong(run.subject()));
        if (run.status() == 0) {
            boolean landed = landing.map(found -> found.version() == run.version())
                    .orElseGet(() -> holders.during(run.start(), run.end()).stream()
                            .anyMatch(holder -> !contents.logOf(holder).containsKey(run.version())));
            verdict.expect(Promise.KEPT_COMMITS, landed, run, "is not its version:", landing);
        } else if (run.status() == CONFLICT || run.status() == TRY_LATER) {
            verdict.expect(Promise.KEPT_COMMITS, landing.isEmpty(), landing, "came from", run);
        }
    }

    private boolean mayFail(Run run) {
        boolean tookLong = run.end() - run.start() >= PATIENCE_MICROS;
        if (run.status() == TRY_LATER || run.status() == OUTCOME_UNKNOWN) {
            return faultsIn(run.start(), run.end()).stream().anyMatch(fault -> fault.total() || tookLong)
                    || (run.job() == Job.APPEND && metAnEnd(run))
                    || (run.job() == Job.APPEND
                            && run.status() == OUTCOME_UNKNOWN
                            && missedRemovedFolder(run, "lacks the file"));
        } else if (run.job() == Job.RECOVER || run.job() == Job.REPLACE) {
            List<Holder> met = holders.during(run.start(), run.end());
            boolean mayBeARepeat =
                    met.stream().anyMatch(holder -> sparedCommitsOf(holder, run) && mayRepeatRecoveryOf(holder, run));
            return run.status() == CONFLICT && (mayBeARepeat || met.size() > (run.job() == Job.REPLACE ? 1 : 0));
        }
        return switch (run.status()) {
            case NO_SUCH_THING ->
                metAnEnd(run)
                        || missedRemovedFolder(run, "is not on this machine")
                        || (run.job() == Job.BACKUP && tookLong);
            case FAILED, BAD_INPUT, CONFLICT -> holders.mayMeetRemoval(run.start(), run.end());
            default -> false;
        };
    }

    /** Either it found them at its start, or the first of them came while it copied. */
    private boolean sparedCommitsOf(Holder holder, Run run) {
        Matcher overtaken = OVERTAKEN.matcher(run.said());
        if (overtaken.find()) {
            long version = Long.parseLong(overtaken.group(1));
            return holder.knownBefore(run.start()) <= version && mayHavePassed(holder, version, run.end());
        }
        long first = holders.confirmedRecoveryOf(holder).map(Run::version).orElse(0L);
        return run.said().contains("--discard " + holder.id) && mayHavePassed(holder, first, run.end());
    }

    /** Whether a commit that was sent by then may have become a later version of the table. */
    private boolean mayHavePassed(Holder holder, long version, long time) {
        boolean hasRoom = mayHaveHadUnexplainedVersion(holder, version, time);
        return history.all(Offer.class).stream()
                .filter(offer -> offer.time() <= time)
                .anyMatch(offer -> contents.landingOf(offer.serial())
                        .map(landed -> landed.table().equals(holder.id) && landed.version() > version)
                        .orElseGet(() -> hasRoom && mayHaveLandedUnseen(offer, holder, version)));
    }

    /** It cannot if a later read found the table short of the first version above this one that no commit accounts for. */
    private boolean mayHaveHadUnexplainedVersion(Holder holder, long above, long time) {
        long unexplained = LongStream.iterate(above + 1, version -> version + 1)
                .filter(version -> !contents.logOf(holder).containsKey(version))
                .findFirst()
                .orElseThrow();
        return holder.replies.stream()
                .map(Exchange::call)
                .filter(call -> call.start() > time && NEWEST.contains(call.question()))
                .allMatch(call -> call.answer().version() >= unexplained);
    }

    /** A table can end before all of its log was read, and an append does not say which table it reached. */
    private boolean mayHaveLandedUnseen(Offer offer, Holder holder, long above) {
        if (offer.table().isEmpty()) {
            return history.all(Run.class).stream()
                    .filter(run -> run.job() == Job.APPEND && run.subject().equals(Long.toString(offer.serial())))
                    .filter(run -> run.status() == 0 ? run.version() > above : Holders.mayHaveWritten(run))
                    .anyMatch(run -> holders.during(run.start(), run.end()).contains(holder));
        }
        return offer.table().equals(holder.id)
                && history.all(Exchange.class).stream()
                        .filter(copy -> contents.offerOf(copy).equals(Optional.of(offer)))
                        .anyMatch(copy -> !copy.call().answer().wroteNothing());
    }

    /** It cannot if that recovery reported its success, and this run reads another copy. */
    private boolean mayRepeatRecoveryOf(Holder holder, Run run) {
        return !holder.wasCreated
                && holders.confirmedRecoveryOf(holder)
                        .filter(first -> first.end() < run.start())
                        .filter(first -> !first.subject().equals(run.subject()) || wasBackedUpBetween(first, run))
                        .isEmpty();
    }

    private boolean wasBackedUpBetween(Run first, Run second) {
        return history.all(Run.class).stream()
                .filter(run -> run.job() == Job.BACKUP && run.status() == 0)
                .anyMatch(backup -> backup.start() > first.end() && backup.end() < second.start());
    }

    private boolean missedRemovedFolder(Run run, String complaint) {
        return holders.during(run.start(), run.end()).stream()
                .anyMatch(holder -> holders.mayBeRemovedBy(holder, run.end())
                        && run.said().contains("folder " + holder.location + " " + complaint));
    }

    private boolean metAnEnd(Run run) {
        return holders.mayBeFree(run.start(), run.end())
                || holders.during(run.start(), run.end()).size() > 1;
    }

    private List<Fault> faultsIn(long start, long end) {
        return history.all(Fault.class).stream()
                .filter(fault -> fault.start() <= end && fault.end() >= start)
                .toList();
    }
}
