package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Exchange;
import dev.ledgerline.check.history.Event.Job;
import dev.ledgerline.check.history.Event.Removal;
import dev.ledgerline.check.history.Event.Run;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What the replies prove about which table had the recovered name at what time. */
final class Holders {
    /** The exit statuses that say that nothing was written. */
    private static final Set<Integer> CHANGED_NOTHING = Set.of(2, 3, 4, 5);

    private final List<Exchange> exchanges;
    private final List<Exchange> drops;
    private final List<Run> runs;
    private final List<Removal> removals;
    private final Map<String, Holder> byId = new HashMap<>();

    /** One table. It had the name at some moment up to {@code arrivedBy}, and at some moment from {@code stayedTill}. */
    static final class Holder {
        final String id;
        final List<Exchange> replies = new ArrayList<>();
        long arrivedBy = Long.MAX_VALUE;
        long stayedTill = Long.MIN_VALUE;
        String location = "";
        boolean wasCreated;

        private Holder(String id) {
            this.id = id;
        }

        private void seen(long start, long end) {
            arrivedBy = Math.min(arrivedBy, end);
            stayedTill = Math.max(stayedTill, start);
        }

        boolean cameBefore(Holder other) {
            return !equals(other) && arrivedBy < other.stayedTill;
        }

        /** The highest version that a reply had stated by then, or -1. */
        long knownBefore(long time) {
            return replies.stream()
                    .filter(reply -> reply.call().end() < time)
                    .mapToLong(reply -> reply.call().answer().version())
                    .reduce(-1, Math::max);
        }

        @Override
        public String toString() {
            return "table %s in %s (seen from %d to %d)".formatted(id, location, arrivedBy, stayedTill);
        }
    }

    Holders(History history) {
        exchanges = history.all(Exchange.class);
        drops = exchanges.stream()
                .filter(exchange -> exchange.call().question().kind() == Kind.DROP)
                .toList();
        runs = history.all(Run.class);
        removals = history.all(Removal.class);
        exchanges.stream().filter(exchange -> !exchange.table().isEmpty()).forEach(this::learn);
        for (Holder holder : all()) {
            confirmedRecoveryOf(holder).ifPresent(run -> holder.seen(run.start(), run.end()));
            holder.wasCreated |= wasCreatedByAppend(holder);
        }
    }

    private void learn(Exchange reply) {
        Call call = reply.call();
        Holder holder = byId.computeIfAbsent(reply.table(), Holder::new);
        // A repeated create or drop names its table however long that has been gone.
        if (call.question().kind() == Kind.CREATE) {
            holder.wasCreated = true;
            holder.seen(firstCopyOf(call), call.end());
        } else if (call.question().kind() == Kind.DROP) {
            holder.seen(firstCopyOf(call), call.end());
        } else {
            holder.seen(call.start(), call.end());
            holder.replies.add(reply);
            holder.location = reply.location().isEmpty() ? holder.location : reply.location();
        }
    }

    /** An append creates its table if the name is free, and does not print the id. */
    private boolean wasCreatedByAppend(Holder holder) {
        return confirmedRecoveryOf(holder).isEmpty()
                && holder.replies.stream()
                        .anyMatch(reply -> reply.call().answer().version() == 0)
                && runs.stream()
                        .anyMatch(run -> run.job() == Job.APPEND
                                && run.start() <= holder.arrivedBy
                                && !isYetToCome(holder, run.end()));
    }

    private long firstCopyOf(Call write) {
        return exchanges.stream()
                .map(Exchange::call)
                .filter(copy -> copy.question().equals(write.question()))
                .mapToLong(Call::start)
                .reduce(write.start(), Math::min);
    }

    List<Holder> all() {
        return byId.values().stream()
                .sorted(Comparator.comparingLong(holder -> holder.arrivedBy))
                .toList();
    }

    /** A table that no reply has shown has no proven times. */
    Holder get(String id) {
        return byId.getOrDefault(id, new Holder(id));
    }

    /** The tables that may have had the name at some moment of this span. */
    List<Holder> during(long start, long end) {
        return byId.values().stream()
                .filter(holder -> !isGoneBy(holder, start) && !isYetToCome(holder, end))
                .toList();
    }

    boolean isGoneBy(Holder holder, long time) {
        return byId.values().stream().anyMatch(later -> holder.cameBefore(later) && later.arrivedBy < time)
                || drops(holder).anyMatch(drop -> drop.answer().succeeded() && drop.end() < time);
    }

    private boolean isYetToCome(Holder holder, long time) {
        return byId.values().stream().anyMatch(earlier -> earlier.cameBefore(holder) && earlier.stayedTill > time);
    }

    Optional<Holder> predecessorOf(Holder holder) {
        return byId.values().stream()
                .filter(earlier -> earlier.cameBefore(holder))
                .max(Comparator.comparingLong(earlier -> earlier.stayedTill));
    }

    /** Whether the name may have had no table at some moment of this span. */
    boolean mayBeFree(long start, long end) {
        return byId.values().stream().allMatch(holder -> holder.arrivedBy >= start)
                || byId.values().stream()
                        .filter(holder -> mayBeDroppedBy(holder, end))
                        .anyMatch(dropped -> byId.values().stream()
                                .noneMatch(later -> dropped.cameBefore(later) && later.arrivedBy < start));
    }

    /** Whether a drop or a recovery may have ended the table by then. */
    boolean mayBeGoneBy(Holder holder, long time) {
        return mayBeDroppedBy(holder, time)
                || (holder.stayedTill <= time
                        && byId.values().stream().anyMatch(holder::cameBefore)
                        && runs.stream().anyMatch(run -> run.job() == Job.REPLACE && run.start() <= time));
    }

    boolean mayBeDroppedBy(Holder holder, long time) {
        return holder.stayedTill <= time && drops(holder).anyMatch(drop -> drop.start() <= time);
    }

    private Stream<Call> drops(Holder holder) {
        return drops.stream().filter(drop -> drop.named().equals(holder.id)).map(Exchange::call);
    }

    Optional<Removal> removalOf(Holder holder) {
        return removals.stream()
                .filter(removal -> removal.table().equals(holder.id))
                .findFirst();
    }

    boolean mayBeRemovedBy(Holder holder, long time) {
        return removalOf(holder).filter(removal -> removal.start() <= time).isPresent();
    }

    /** Whether a table that may have had the name in this span was losing its folder, or had lost it. */
    boolean mayMeetRemoval(long start, long end) {
        return during(start, end).stream().anyMatch(holder -> mayBeRemovedBy(holder, end));
    }

    Optional<Run> confirmedRecoveryOf(Holder holder) {
        return recoveries()
                .filter(run -> run.status() == 0 && run.location().equals(holder.location))
                .findFirst();
    }

    /** The runs that may have given the table its name. One that died counts only if no other table came after it. */
    List<Run> recoveriesOf(Holder holder) {
        return confirmedRecoveryOf(holder).map(List::of).orElseGet(() -> recoveries()
                .filter(run -> run.start() <= holder.arrivedBy)
                .filter(run -> mayHaveWritten(run) && (run.status() != 0 || holder.location.isEmpty()))
                .filter(run -> byId.values().stream()
                        .noneMatch(other -> other.cameBefore(holder) && isYetToCome(other, run.end())))
                .toList());
    }

    static boolean mayHaveWritten(Run run) {
        return !CHANGED_NOTHING.contains(run.status());
    }

    Stream<Run> recoveries() {
        return runs.stream().filter(run -> run.job() == Job.RECOVER || run.job() == Job.REPLACE);
    }
}
