package dev.ledgerline.spark;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/** Where this application has written rows that it read from one table: to files, or to other tables. Thread-safe. */
final class Copies {
    private static final int MOST_KEPT = 1000;

    private enum State {
        OPEN,
        /** The program has been told to make its rows anew. */
        REFUSED,
        /** It has since made a copy elsewhere, so only a statement that reads this very place rests on it. */
        SUPERSEDED
    }

    private record Copy(Source.Stored place, TableMemory.Held read, State state) {
        boolean repeats(Copy other) {
            return read.look().version() > other.read.look().version()
                    && place.equals(other.place)
                    && Objects.equals(read.look().where(), other.read.look().where());
        }

        boolean isIn(Collection<Source.Stored> places) {
            return places.stream().anyMatch(other -> other.holds(place) || place.holds(other));
        }

        Copy moved(State from, State to) {
            return state == from ? new Copy(place, read, to) : this;
        }
    }

    private final List<Copy> copies = new ArrayList<>();

    /** The rows of {@code look} have just been read, and written to {@code place}. */
    synchronized void made(Source.Stored place, Look look) {
        copies.removeIf(copy -> copy.state != State.OPEN && copy.place.equals(place));
        copies.replaceAll(copy -> copy.moved(State.REFUSED, State.SUPERSEDED));
        add(place, look, State.OPEN);
    }

    /** A stream's rows may be anywhere besides these places, and it has one position for all that it has filled. */
    synchronized void streamed(UUID query, Collection<Source.Stored> filled, long version) {
        Source.Stored anywhere = new Source.Stored("stream " + query);
        Set<Source.Stored> places = new HashSet<>(filled);
        places.add(anywhere);
        for (TableMemory.Held before : at(List.of(anywhere))) {
            copies.stream().filter(copy -> copy.read == before).forEach(copy -> places.add(copy.place));
            copies.removeIf(copy -> copy.read == before);
        }
        TableMemory.Held reached = new TableMemory.Held(Look.unannounced(Source.Way.DRIVER, version, null, null));
        places.forEach(place -> add(new Copy(place, reached, State.OPEN)));
    }

    /** What was at {@code from} has been written to another place. */
    synchronized void passedOn(Collection<Source.Stored> from, Places.Destination to) {
        List<TableMemory.Held> reads = at(from);
        if (to.isReplaced()) {
            copies.removeIf(copy -> to.place().holds(copy.place));
        }
        reads.forEach(read -> add(to.place(), read.look(), State.OPEN));
    }

    /** The place holds no rows now. Those that it had may have been taken anywhere. */
    synchronized void emptied(Source.Stored place) {
        List<Copy> gone =
                copies.stream().filter(copy -> copy.place.equals(place)).toList();
        copies.removeAll(gone);
        gone.forEach(copy -> add(Source.Stored.UNKNOWN, copy.read.look(), copy.state));
    }

    private void add(Source.Stored place, Look look, State state) {
        add(new Copy(place, new TableMemory.Held(look), state));
    }

    /** Of the reads that a job repeats, the first and the last are kept. */
    private void add(Copy added) {
        if (copies.stream()
                .noneMatch(copy ->
                        copy.place.equals(added.place) && copy.read.look().equals(added.read.look()))) {
            copies.add(added);
        }
        List<Copy> earlier = copies.stream().filter(added::repeats).toList();
        copies.removeIf(copy -> earlier.contains(copy) && earlier.stream().anyMatch(copy::repeats));
        if (copies.size() > MOST_KEPT) {
            List<Copy> first = copies.subList(0, 2);
            Look oldest = first.stream()
                    .map(copy -> copy.read.look())
                    .min(Comparator.comparingLong(Look::version))
                    .orElseThrow();
            first.clear();
            first.add(new Copy(Source.Stored.UNKNOWN, new TableMemory.Held(oldest.ofAllFiles()), State.OPEN));
        }
    }

    /** The reads whose rows are known to be in these places. */
    List<TableMemory.Held> at(Collection<Source.Stored> places) {
        return reads(copy -> copy.isIn(places));
    }

    /** Those of them that the job has not made again, as one does that adds to an archive in rounds. */
    List<TableMemory.Held> latestAt(Collection<Source.Stored> places) {
        return reads(copy -> copy.isIn(places) && copies.stream().noneMatch(later -> later.repeats(copy)));
    }

    /** Those whose rows another program may have taken anywhere. */
    List<TableMemory.Held> anywhere() {
        return reads(copy -> copy.state != State.SUPERSEDED);
    }

    private synchronized List<TableMemory.Held> reads(Predicate<Copy> counts) {
        return copies.stream().filter(counts).map(Copy::read).toList();
    }

    synchronized void refuse() {
        copies.replaceAll(copy -> copy.moved(State.OPEN, State.REFUSED));
    }

    synchronized void forgetRefused() {
        copies.removeIf(copy -> copy.state != State.OPEN);
    }
}
