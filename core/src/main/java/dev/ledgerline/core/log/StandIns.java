package dev.ledgerline.core.log;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log's folder as a process sees it that has yet to put a slot back from its copy: the copy stands in for it. Whoever follows
 * the slot's term puts it back, so it is as much a part of the log as one that has just landed. Thread-safe.
 */
final class StandIns extends ForwardingStore {
    private static final Logger LOG = LoggerFactory.getLogger(StandIns.class);

    private final Map<String, byte[]> slots = new ConcurrentHashMap<>();
    private final Set<String> underWay = ConcurrentHashMap.newKeySet();

    StandIns(Store logFolder) {
        super(logFolder);
    }

    void add(String name, byte[] bytes) {
        slots.put(name, bytes);
    }

    boolean standsIn(String name) {
        return slots.containsKey(name);
    }

    /** Afterwards the store itself has them all. */
    void putBack() {
        slots.forEach(this::putBack);
    }

    /** Begins that for each slot for which it is not under way. A failure leaves the slot to the next call. */
    void beginPuttingBack(Executor threads) {
        slots.forEach((name, bytes) -> {
            if (underWay.add(name)) {
                threads.execute(() -> {
                    try {
                        putBack(name, bytes);
                    } catch (LedgerlineException e) {
                        LOG.debug("{} is not put back yet: {}", name, e.detail());
                    } finally {
                        underWay.remove(name);
                    }
                });
            }
        });
    }

    private void putBack(String name, byte[] bytes) {
        IoClass.LOG.run(() -> inner.put(name, ByteBuffer.wrap(bytes)));
        slots.remove(name);
    }

    @Override
    public byte @Nullable [] read(String name) {
        byte[] standIn = slots.get(name);
        return standIn != null ? standIn.clone() : inner.read(name);
    }

    @Override
    public long size(String name) {
        byte[] standIn = slots.get(name);
        return standIn != null ? standIn.length : inner.size(name);
    }

    @Override
    public long stream(String name, Span range, Sink sink) {
        byte[] standIn = slots.get(name);
        if (standIn == null) {
            return inner.stream(name, range, sink);
        } else if (range.offset() >= standIn.length) {
            throw new CorruptException(name, "it is too short");
        }
        byte[] piece = Arrays.copyOfRange(standIn, (int) range.offset(), (int) Math.min(range.end(), standIn.length));
        sink.accept(range.offset(), piece, piece.length, standIn.length);
        return standIn.length;
    }

    @Override
    public void makeDurable(String name) {
        if (!slots.containsKey(name)) {
            inner.makeDurable(name);
        }
    }

    @Override
    public List<String> list(String prefix, String startAfter, int limit) {
        if (slots.isEmpty()) {
            return inner.list(prefix, startAfter, limit);
        }
        List<String> own = slots.keySet().stream()
                .filter(name -> name.startsWith(prefix) && name.compareTo(startAfter) > 0)
                .toList();
        return Stream.concat(own.stream(), inner.list(prefix, startAfter, limit).stream())
                .distinct()
                .sorted()
                .limit(limit)
                .toList();
    }
}
