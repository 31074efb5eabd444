package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Exchange;
import dev.ledgerline.check.history.Event.Job;
import dev.ledgerline.check.history.Event.Offer;
import dev.ledgerline.check.history.Event.Run;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.judge.Holders.Holder;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;

/** The promises about the order of the recovered name's tables, and about each reply. */
record HolderRules(History history, Holders holders, Contents contents, Verdict verdict) {
    private static final Set<String> ALWAYS_POSSIBLE = Set.of("no_answer", "busy", "outcome_unknown");

    void check() {
        holders.all().forEach(this::checkTenure);
        for (Exchange exchange : history.all(Exchange.class)) {
            Answer answer = exchange.call().answer();
            if (answer.succeeded()) {
                checkSuccess(exchange);
            } else if (answer.status() == 404) {
                checkNotFound(exchange);
            } else {
                verdict.expect(Promise.SOUND, ALWAYS_POSSIBLE.contains(answer.code()) || hasCause(exchange), exchange);
            }
        }
    }

    private void checkTenure(Holder holder) {
        verdict.expect(Promise.NAME_HOLDERS, !holders.isGoneBy(holder, holder.stayedTill), holder, "outlived its end");
        List<Run> recoveries = holder.wasCreated ? List.of() : holders.recoveriesOf(holder);
        verdict.expect(Promise.NAME_HOLDERS, holder.wasCreated || !recoveries.isEmpty(), "nobody made", holder);
        holders.predecessorOf(holder).ifPresent(earlier -> {
            boolean replaced = recoveries.stream().anyMatch(run -> run.job() == Job.REPLACE);
            boolean ended = replaced || holders.mayBeDroppedBy(earlier, holder.arrivedBy);
            verdict.expect(Promise.NAME_HOLDERS, ended, holder, "took the name from", earlier);
        });
        long sharing = holders.all().stream()
                .filter(other -> !other.location.isEmpty() && other.location.equals(holder.location))
                .count();
        verdict.expect(Promise.NAME_HOLDERS, sharing <= 1, holder, "shares its folder");
    }

    private void checkSuccess(Exchange reply) {
        Call call = reply.call();
        Holder holder = holders.get(reply.table());
        Kind kind = call.question().kind();
        long version = call.answer().version();
        long asked = call.question().version();
        verdict.expect(
                Promise.NAME_HOLDERS, reply.named().isEmpty() || reply.named().equals(reply.table()), reply);
        if (kind == Kind.PLAN && asked != Question.NONE) {
            verdict.expect(Promise.RECOVERED_VERSIONS, version == asked, reply);
        } else if (kind == Kind.PLAN || kind == Kind.DESCRIBE) {
            long known = holder.knownBefore(call.start());
            verdict.expect(Promise.NEVER_BACKWARDS, version >= known, "version", known, "was known before", reply);
        }
        contents.offerOf(reply).ifPresent(offer -> checkCommit(reply, offer, holder));
    }

    private void checkCommit(Exchange reply, Offer offer, Holder holder) {
        long version = reply.call().answer().version();
        if (offer.table().equals(holder.id)) {
            long known = holder.knownBefore(offer.time());
            verdict.expect(Promise.NEVER_BACKWARDS, version > known, "version", known, "was known before", reply);
            boolean intoNothing = holders.removalOf(holder)
                    .filter(removal -> removal.end() < offer.time())
                    .isPresent();
            verdict.expect(Promise.KEPT_COMMITS, !intoNothing, "confirmed after its folder was removed:", reply);
        } else {
            NavigableMap<Long, Set<Long>> states = contents.statesOf(holder);
            boolean isRepeat = !holder.wasCreated
                    && (states.isEmpty() || version < states.firstKey())
                    && contents.landingOf(offer.serial())
                            .map(landed -> landed.version() == version)
                            .orElse(true);
            verdict.expect(Promise.KEPT_COMMITS, isRepeat, offer, "went to another table:", reply);
        }
    }

    private void checkNotFound(Exchange exchange) {
        Call call = exchange.call();
        if (exchange.named().isEmpty()) {
            // A request is answered from one table, which may be replaced under it.
            boolean outlivedItsTable = call.question().kind() != Kind.DESCRIBE
                    && call.question().kind() != Kind.PLAN
                    && holders.during(call.start(), call.end()).size() > 1;
            boolean free = holders.mayBeFree(call.start(), call.end());
            verdict.expect(Promise.NAME_HOLDERS, free || outlivedItsTable, "the name was taken:", exchange);
        } else {
            Promise promise =
                    call.question().version() == Question.NONE ? Promise.NAME_HOLDERS : Promise.RECOVERED_VERSIONS;
            boolean gone = holders.mayBeGoneBy(holders.get(exchange.named()), call.end());
            verdict.expect(promise, gone, "the table was there:", exchange);
        }
    }

    private boolean hasCause(Exchange exchange) {
        Call call = exchange.call();
        Optional<Offer> offer = contents.offerOf(exchange);
        boolean isStray = exchange.named().isEmpty()
                && offer.filter(sent -> holders.mayBeGoneBy(holders.get(sent.table()), call.end()))
                        .isPresent();
        return switch (call.answer().code()) {
            case "corrupt" -> holders.mayMeetRemoval(call.start(), call.end());
            case "version_expired" -> call.question().version() != Question.NONE;
            case "bad_request" -> isStray;
            case "conflict" -> isStray || call.question().kind() == Kind.CREATE;
            default -> false;
        };
    }
}
