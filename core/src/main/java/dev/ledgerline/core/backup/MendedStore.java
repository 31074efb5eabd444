package dev.ledgerline.core.backup;

import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A folder of backups in which a damaged run is read from its latest replacement. The damaged object stays, since a delete
 * that lands late would take a replacement of the same name. Thread-safe.
 */
final class MendedStore extends ForwardingStore {
    private static final String FOLDER = "mended/";
    private static final Pattern REPLACEMENT = Pattern.compile(FOLDER + "(\\d{1,9})/(.+)");

    private final AtomicReference<@Nullable Map<String, Integer>> latest = new AtomicReference<>();

    MendedStore(Store backups) {
        super(backups);
    }

    /** Has {@code name} stand for an object that is yet to be stored, {@linkplain #placeOf at its new place}. */
    void giveUp(String name) {
        latest().merge(name, 1, Integer::sum);
    }

    String placeOf(String name) {
        Integer number = latest().get(name);
        return number == null ? name : FOLDER + number + "/" + name;
    }

    @Override
    public byte @Nullable [] read(String name) {
        return reading(name, place -> Optional.ofNullable(inner.read(place))).orElse(null);
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        reading(name, place -> {
            inner.read(place, offset, into, at, length);
            return into;
        });
    }

    @Override
    public long stream(String name, Span range, Sink sink) {
        return reading(name, place -> inner.stream(place, range, sink));
    }

    @Override
    public void getFile(String name, long likelyBytes, Path target) {
        reading(name, place -> {
            inner.getFile(place, likelyBytes, target);
            return target;
        });
    }

    @Override
    public long size(String name) {
        return inner.size(placeOf(name));
    }

    @Override
    public void distrust(String name) {
        inner.distrust(placeOf(name));
    }

    private <T> T reading(String name, Function<String, T> read) {
        String place = placeOf(name);
        try {
            return read.apply(place);
        } catch (CorruptException e) {
            throw place.equals(name) ? e : e.renamed(name);
        }
    }

    private Map<String, Integer> latest() {
        if (latest.get() == null) {
            latest.compareAndSet(
                    null,
                    Listing.of(inner, FOLDER)
                            .map(REPLACEMENT::matcher)
                            .filter(Matcher::matches)
                            .collect(Collectors.toConcurrentMap(
                                    found -> found.group(2), found -> Integer.parseInt(found.group(1)), Math::max)));
        }
        return Objects.requireNonNull(latest.get());
    }
}
