package dev.ledgerline.spark.transaction.provenance;

import dev.ledgerline.spark.Source;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Where this application has written rows that it read from one table: to files, or to other tables. Thread-safe. */
public final class Copies {
    private static final int MOST_KEPT = 1000;

    private enum State {
        OPEN,
        /** The program has been told to make its rows anew. */
        REFUSED,
        /** It has since made a copy elsewhere, so only a statement that reads this very place rests on it. */
        SUPERSEDED,
        /**
         * A frame that the program made after the read, such as a line of its log. Only a statement that reads this very
         * place rests on it, since the read itself guards all other rows.
         */
        SUSPECTED
    }

    private record Copy(
            Source.Stored place,
            TableMemory.Held read,
            State state,
            @Nullable UUID stream) {
        Copy(Source.Stored place, TableMemory.Held read, State state) {
            this(place, read, state, null);
        }

        boolean isSameAs(Copy other) {
            return place.equals(other.place)
                    && read.look().equals(other.read.look())
                    && isSuspected() == other.isSuspected()
                    && Objects.equals(stream, other.stream);
        }

        boolean repeats(Copy other) {
            return read.look().version() > other.read.look().version()
                    && place.equals(other.place)
                    && (!isSuspected() || other.isSuspected())
                    && Objects.equals(read.look().where(), other.read.look().where());
        }

        boolean isIn(Collection<Source.Stored> places) {
            return places.stream().anyMatch(other -> other.holds(place) || place.holds(other));
        }

        boolean isRefused() {
            return isSuspected() ? read.isRefused : state != State.OPEN;
        }

        boolean isSuspected() {
            return state == State.SUSPECTED;
        }

        Copy moved(State from, State to) {
            return state == from ? new Copy(place, read, to, stream) : this;
        }
    }

    private final List<Copy> copies = new ArrayList<>();

    /** The rows of {@code look} have just been read, and written to {@code place}. */
    synchronized void made(Source.Stored place, Look look) {
        copies.removeIf(copy -> copy.isRefused() && copy.place.equals(place));
        copies.replaceAll(copy -> copy.moved(State.REFUSED, State.SUPERSEDED));
        add(place, look, State.OPEN);
    }

    /** A frame that may rest on these reads has been written to {@code place}. */
    synchronized void suspected(Source.Stored place, List<TableMemory.Held> reads) {
        if (!reads.isEmpty()) {
            copies.removeIf(copy -> copy.isSuspected() && copy.place.equals(place) && copy.isRefused());
        }
        reads.forEach(read -> add(new Copy(place, read, State.SUSPECTED)));
    }

    /** A running batch has filled these places, and its rows may be anywhere else. It may yet fail before it fills others. */
    synchronized void streaming(UUID query, Collection<Source.Stored> filled, long version) {
        Set<Source.Stored> places = new HashSet<>(filled);
        places.add(new Source.Stored("stream " + query));
        copies.removeIf(copy -> query.equals(copy.stream) && places.contains(copy.place));
        TableMemory.Held reached = new TableMemory.Held(Look.unannounced(Source.Way.DRIVER, version, null, null));
        places.forEach(place -> add(new Copy(place, reached, State.OPEN, query)));
    }

    /** Once a batch has ended, its stream has one position for all that it has filled. */
    synchronized void streamed(UUID query, Collection<Source.Stored> filled, long version) {
        Set<Source.Stored> places = new HashSet<>(filled);
        copies.stream().filter(copy -> query.equals(copy.stream)).forEach(copy -> places.add(copy.place));
        streaming(query, places, version);
    }

    /** What was at {@code from} has been written to another place. */
    synchronized void passedOn(Collection<Source.Stored> from, Places.Destination to) {
        List<Copy> sources = copies.stream().filter(copy -> copy.isIn(from)).toList();
        if (to.isReplaced()) {
            copies.removeIf(copy -> to.place().holds(copy.place));
        }
        for (Copy source : sources) {
            if (source.isSuspected()) {
                add(new Copy(to.place(), source.read, State.SUSPECTED));
            } else {
                add(to.place(), source.read.look(), State.OPEN);
            }
        }
    }

    /** The place holds no rows now. Those that it had may have been taken anywhere. */
    synchronized void emptied(Source.Stored place) {
        List<Copy> gone =
                copies.stream().filter(copy -> copy.place.equals(place)).toList();
        copies.removeAll(gone);
        gone.stream()
                .filter(copy -> !copy.isSuspected())
                .forEach(copy -> add(Source.Stored.UNKNOWN, copy.read.look(), copy.state));
    }

    private void add(Source.Stored place, Look look, State state) {
        add(new Copy(place, new TableMemory.Held(look), state));
    }

    /** Of the reads that a job repeats, the first and the last are kept. */
    private void add(Copy added) {
        if (copies.stream().noneMatch(added::isSameAs)) {
            copies.add(added);
        }
        List<Copy> earlier = copies.stream().filter(added::repeats).toList();
        copies.removeIf(copy -> earlier.contains(copy) && earlier.stream().anyMatch(copy::repeats));
        if (copies.size() > MOST_KEPT) {
            List<Copy> first = copies.subList(0, 2);
            Optional<Look> oldest = first.stream()
                    .filter(copy -> !copy.isSuspected())
                    .map(copy -> copy.read.look())
                    .min(Comparator.comparingLong(Look::version));
            first.clear();
            oldest.ifPresent(look ->
                    first.add(new Copy(Source.Stored.UNKNOWN, new TableMemory.Held(look.ofAllFiles()), State.OPEN)));
        }
    }

    /** The reads whose rows are known or suspected to be in these places. */
    List<TableMemory.Held> at(Collection<Source.Stored> places) {
        return reads(copy -> copy.isIn(places));
    }

    /** Those of them that the job has not made again, as one does that adds to an archive in rounds. */
    public List<TableMemory.Held> latestAt(Collection<Source.Stored> places) {
        return reads(copy -> copy.isIn(places) && isLatest(copy));
    }

    /** The same without the suspected ones. */
    List<TableMemory.Held> certainAt(Collection<Source.Stored> places) {
        return reads(copy -> !copy.isSuspected() && copy.isIn(places) && isLatest(copy));
    }

    private boolean isLatest(Copy copy) {
        return copies.stream().noneMatch(later -> later.repeats(copy));
    }

    /** Those whose rows another program may have taken anywhere. */
    List<TableMemory.Held> anywhere() {
        return reads(copy -> copy.state == State.OPEN || copy.state == State.REFUSED);
    }

    private synchronized List<TableMemory.Held> reads(Predicate<Copy> counts) {
        return copies.stream().filter(counts).map(Copy::read).toList();
    }

    synchronized void refuse() {
        copies.replaceAll(copy -> copy.moved(State.OPEN, State.REFUSED));
    }

    synchronized void forgetRefused() {
        copies.removeIf(Copy::isRefused);
    }
}
