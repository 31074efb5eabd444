package dev.ledgerline.core.log;

import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tells by listings which slots a log has, where it ends, and whether it has a hole. Thread-safe. */
public final class SlotListing {
    private static final int LISTED_SLOTS = 1000 - Log.MAX_IN_FLIGHT - 1;

    private final Log log;
    private final Store store;
    private final Terms terms;
    private final SlotObjects objects;
    private final Silence silence;

    SlotListing(Log log, Store store, Terms terms, SlotObjects objects, Silence silence) {
        this.log = log;
        this.store = store;
        this.terms = terms;
        this.objects = objects;
        this.silence = silence;
    }

    /** The numbers of up to {@code limit} existing slots, from {@code first} on, without those that a fence has left out. */
    public List<Long> list(long first, int limit) {
        List<SlotName> found = new ArrayList<>();
        List<Long> own = List.of();
        for (String after = first <= 0 ? "" : log.nameOf(first - 1); ; ) {
            // So far behind a slot lies the fence that leaves it out, at most.
            int wanted = limit + Log.MAX_IN_FLIGHT + 1 - own.size();
            List<String> page = store.list(SlotName.FOLDER, after, wanted);
            page.forEach(name -> SlotName.parse(name).ifPresent(found::add));
            found.forEach(name -> terms.firstSlotOf(name.ordinal()));
            own = found.stream()
                    .filter(this::isInLog)
                    .map(terms::numberOf)
                    .filter(number -> number >= first)
                    .toList();
            if (page.size() < wanted || own.size() > limit + Log.MAX_IN_FLIGHT) {
                return own.subList(0, Math.min(limit, own.size()));
            }
            after = page.get(page.size() - 1);
        }
    }

    /** The next stored slots of this log, read as they are taken: more than can be in flight, whatever strays lie among them. */
    public Stream<Slot> after(long slot) {
        return list(slot + 1, 2 * Log.MAX_IN_FLIGHT + 1).stream()
                .flatMap(number -> Stream.ofNullable(log.read(number)))
                .filter(later -> !later.isStray());
    }

    /** False for a slot that is known to have come too late for its term, or whose term was undone. */
    public boolean isInLog(SlotName name) {
        return terms.nameOf(terms.numberOf(name)).equals(name);
    }

    /** Whether the store has no slot of this log at all. */
    public boolean isGone() {
        return store.list(SlotName.FOLDER, "", Log.MAX_IN_FLIGHT).stream()
                .allMatch(name -> SlotName.parse(name).isEmpty());
    }

    /** The first slot from {@code first} to {@code last} that a listing lacks. */
    public OptionalLong firstAbsent(long first, long last) {
        for (long next = first; next <= last; ) {
            int wanted = (int) Math.min(LISTED_SLOTS, last - next + 1);
            List<Long> page = list(next, wanted);
            for (int i = 0; i < wanted; i++, next++) {
                if (i == page.size() || page.get(i) != next) {
                    return OptionalLong.of(next);
                }
            }
        }
        return OptionalLong.empty();
    }

    /**
     * Hands {@code reader} the slots from {@code first} up to one that is absent.
     *
     * <p>A remote store is asked for a listing first. A reader that asked for slots in turn would chase a busy log
     * without reaching its end.
     *
     * @throws CorruptException if that listing shows that the absent one was written
     */
    public void readToEnd(long first, Consumer<Slot> reader) {
        readToEndWithin(Long.MAX_VALUE / 2, first, reader);
    }

    /** Like {@link #readToEnd}, if there are fewer than {@code limit} slots. Otherwise it stops anywhere, and returns false. */
    public boolean readToEndWithin(long limit, long first, Consumer<Slot> reader) {
        Predicate<Slot> all = slot -> {
            reader.accept(slot);
            return true;
        };
        if (!store.isRemote()) {
            silence.watch(terms::findLater);
            return log.reader(SlotReader.Use.KEEP, first, first, first + limit - 1)
                            .forEachWhile(all)
                    < first + limit;
        }
        for (long next = first; ; ) {
            long from = next;
            List<Long> listed = silence.watch(() -> list(from, (int) Math.min(limit, LISTED_SLOTS)));
            if (from - first + listed.size() >= limit) {
                return false;
            }
            long last = listed.isEmpty() ? from - 1 : listed.get(listed.size() - 1);
            next = log.reader(SlotReader.Use.KEEP, from, last, last).forEachWhile(all);
            if (next <= last) {
                requireNoHole(next);
                return true;
            } else if (listed.size() < LISTED_SLOTS) {
                return true;
            }
        }
    }

    /** For a slot that was absent a moment ago. Either the log ends there, or it has grown since, or it has a hole. */
    public void requireNoHole(long absent) {
        if ((store.isRemote() || !log.isStored(absent)) && continuesAfter(absent - 1)) {
            log.require(absent);
        }
    }

    /** A fence leaves out only slots that were never confirmed, unless it was written while some were missing. */
    public void requireNoConfirmedSlotBehind(Slot fence) {
        lastBehind(terms.nameOf(fence.number() - 1))
                .map(name -> objects.fetch(name, false))
                .filter(leftOut -> !leftOut.isStray() && leftOut.lastConfirmed() >= fence.number())
                .ifPresent(leftOut -> {
                    throw new CorruptException(
                            log.nameOf(fence.number()), "it was written while slot " + fence.number() + " was missing");
                });
    }

    /** The last of the next stored slots of the term of {@code end}, among more than can be in flight. */
    private Optional<SlotName> lastBehind(SlotName end) {
        int wanted = Log.MAX_IN_FLIGHT + 1;
        return Stream.iterate(
                        store.list(SlotName.FOLDER, end.objectName(), wanted),
                        page -> !page.isEmpty(),
                        page -> page.size() < wanted
                                ? List.of()
                                : store.list(SlotName.FOLDER, page.get(wanted - 1), wanted))
                .flatMap(List::stream)
                .flatMap(name -> SlotName.parse(name).stream())
                .takeWhile(name -> name.ordinal() == end.ordinal())
                .filter(name -> name.term() == terms.idOf(end.ordinal()))
                .limit(wanted)
                .reduce((earlier, later) -> later);
    }

    /** Whether a later slot shows that the one after {@code slot} was written. Others may just have overtaken it. */
    private boolean continuesAfter(long slot) {
        return after(slot).anyMatch(later -> later.lastConfirmed() > slot);
    }
}
