package dev.ledgerline.server.readiness;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.core.catalog.Catalog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The latest plans that this coordinator was asked for, on which a new one can warm up. Thread-safe. */
public final class PlanSamples {
    private static final int KEPT = 128;
    private static final int MAX_CHARS = 512;

    private final LongAdder received = new LongAdder();
    private final Deque<Sample> latest = new ArrayDeque<>();

    record Sample(
            String table, PlanRequest request, @Nullable String accept) {}

    public void note(String table, PlanRequest request, @Nullable String accept) {
        received.increment();
        boolean isPlain = request.at().isNewest() && request.from() == null && request.to() == null;
        if (isPlain
                && request.where() != null
                && isShort(request.where())
                && Catalog.isName(table)
                && isShort(accept)
                && isShort(request.statsColumns())) {
            add(new Sample(table, request, accept));
        }
    }

    synchronized List<Sample> latest() {
        return List.copyOf(latest);
    }

    private synchronized void add(Sample sample) {
        if (latest.size() == KEPT) {
            latest.removeFirst();
        }
        latest.add(sample);
    }

    private static boolean isShort(@Nullable Object text) {
        return String.valueOf(text).length() <= MAX_CHARS;
    }

    long received() {
        return received.sum();
    }
}
