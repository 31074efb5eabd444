package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Event.Exchange;
import dev.ledgerline.check.history.Event.Landed;
import dev.ledgerline.check.history.Event.Offer;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.judge.Holders.Holder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Replays each table of the recovered name from its first plan, and holds commits and later plans against that. A table
 * can end before all of its log was read, so after a version that nothing explains, the next plan is believed.
 */
final class Contents {
    private final Verdict verdict;
    private final Map<Long, Offer> offers;
    private final Map<Long, Landed> landings = new HashMap<>();
    private final Map<String, NavigableMap<Long, Long>> logs = new HashMap<>();
    private final Map<String, NavigableMap<Long, Set<Long>>> states = new HashMap<>();

    Contents(History history, Holders holders, Verdict verdict) {
        this.verdict = verdict;
        offers = history.all(Offer.class).stream().collect(Collectors.toMap(Offer::serial, offer -> offer));
        history.all(Landed.class).forEach(this::land);
        for (Holder holder : holders.all()) {
            for (Exchange reply : holder.replies) {
                offerOf(reply)
                        .filter(offer -> offer.table().equals(holder.id))
                        .ifPresent(offer ->
                                land(new Landed(holder.id, reply.call().answer().version(), offer.serial())));
            }
            replay(holder);
        }
    }

    Optional<Offer> offer(long serial) {
        return Optional.ofNullable(offers.get(serial));
    }

    Optional<Offer> offerOf(Exchange exchange) {
        return exchange.call().question().kind() == Kind.COMMIT
                ? offer(Long.parseLong(exchange.call().question().subject()))
                : Optional.empty();
    }

    Optional<Landed> landingOf(long serial) {
        return Optional.ofNullable(landings.get(serial));
    }

    /** The serial of each version that is accounted for. */
    NavigableMap<Long, Long> logOf(Holder holder) {
        return logs.getOrDefault(holder.id, new TreeMap<>());
    }

    /** The serials of the live files, at each version at which they are known. */
    NavigableMap<Long, Set<Long>> statesOf(Holder holder) {
        return states.getOrDefault(holder.id, new TreeMap<>());
    }

    private void land(Landed landed) {
        Landed first = landings.computeIfAbsent(landed.serial(), serial -> landed);
        long serial = logs.computeIfAbsent(landed.table(), table -> new TreeMap<>())
                .computeIfAbsent(landed.version(), version -> landed.serial());
        boolean belongs = offer(landed.serial())
                .filter(offer -> offer.table().isEmpty() || offer.table().equals(landed.table()))
                .isPresent();
        verdict.expect(Promise.KEPT_COMMITS, first.equals(landed), landed, "repeats", first);
        verdict.expect(Promise.KEPT_COMMITS, serial == landed.serial(), landed, "has the version of commit", serial);
        verdict.expect(Promise.KEPT_COMMITS, belongs, landed, "was not meant for that table:", offer(landed.serial()));
    }

    private void replay(Holder holder) {
        NavigableMap<Long, List<Exchange>> plans = holder.replies.stream()
                .filter(reply -> reply.call().question().kind() == Kind.PLAN)
                .collect(Collectors.groupingBy(
                        reply -> reply.call().answer().version(), TreeMap::new, Collectors.toList()));
        NavigableMap<Long, Set<Long>> known = new TreeMap<>();
        if (holder.wasCreated) {
            known.put(0L, Set.of());
        }
        Set<Long> versions = new TreeSet<>(plans.keySet());
        versions.addAll(logOf(holder).keySet());
        for (long version : versions) {
            Set<Long> before = known.get(version - 1);
            Offer offer = offers.get(logOf(holder).get(version));
            if (before != null && offer != null) {
                Set<Long> after = new TreeSet<>(before);
                after.add(offer.serial());
                after.remove(offer.removes());
                known.put(version, after);
            }
            for (Exchange plan : plans.getOrDefault(version, List.of())) {
                Set<Long> files = known.computeIfAbsent(version, unexplained -> new TreeSet<>(plan.files()));
                boolean exact =
                        plan.files().size() == files.size() && plan.files().containsAll(files);
                verdict.expect(Promise.KEPT_COMMITS, exact, "a replay gives", files, "and not", plan);
            }
        }
        states.put(holder.id, known);
    }
}
