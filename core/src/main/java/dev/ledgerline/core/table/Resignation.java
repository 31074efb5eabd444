package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Head;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives up the tables of a process that is stopping, those in use first. Thread-safe. */
final class Resignation {
    private static final Logger LOG = LoggerFactory.getLogger(Resignation.class);
    private static final Duration HAND_OVER_IF_USED_WITHIN = Duration.ofSeconds(2);
    private static final Duration RESIGN_WITHIN = Duration.ofSeconds(5);

    private final Resources resources;
    private final OpenTables tables;
    private final ChangeNotes notes;
    private final AtomicReference<@Nullable Long> begunNanos = new AtomicReference<>();

    Resignation(Resources resources, OpenTables tables, ChangeNotes notes) {
        this.resources = resources;
        this.tables = tables;
        this.notes = notes;
    }

    void run() {
        Platform platform = resources.platform();
        begunNanos.compareAndSet(null, platform.nanoTime());
        long deadlineNanos = Objects.requireNonNull(begunNanos.get()) + RESIGN_WITHIN.toNanos();
        List<OpenTable> open = Stream.of(tables.liveliest(), tables.awake(), tables.all())
                .flatMap(Collection::stream)
                .distinct()
                .toList();
        IoClass.LOG.run(() -> resources.cores().forEachBlocking(open.size(), i -> {
            if (platform.nanoTime() - deadlineNanos < 0) {
                resign(open.get(i));
            }
        }));
    }

    private void resign(OpenTable table) {
        try {
            Head head = table.log().head();
            TableState state = head.peek();
            boolean led = head.leads(state);
            if (head.sinceLastMove().compareTo(HAND_OVER_IF_USED_WITHIN) < 0) {
                table.router().handOver();
            }
            table.log().takeover().resign();
            if (led && tables.isAwake(table) && table.isNews(UpkeepNeed.of(table.log(), state))) {
                notes.leave(table.name());
            }
        } catch (LedgerlineException e) {
            LOG.info("{} was not handed over: {}", table.name(), e.detail());
        }
    }
}
