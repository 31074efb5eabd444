package dev.ledgerline.core.table;

import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Ballast;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Keeps room in the store for takeovers, and for vacuum's claim of the largest run of removal records. One thread at a time. */
final class BallastKeeper {
    private static final Duration RESTORE_EVERY = Duration.ofMinutes(1);

    private final Store root;
    private final Platform platform;
    private final OpenTables tables;
    private long nextNanos;

    BallastKeeper(Store root, Platform platform, OpenTables tables) {
        this.root = root;
        this.platform = platform;
        this.tables = tables;
        this.nextNanos = platform.nanoTime();
    }

    void restoreIfDue() {
        if (platform.nanoTime() - nextNanos < 0) {
            return;
        }
        List<TableState> led = tables.all().stream()
                .map(table -> table.log().head())
                .flatMap(head -> Stream.of(head.peek()).filter(head::leads))
                .toList();
        if (!led.isEmpty()) {
            nextNanos = platform.nanoTime() + RESTORE_EVERY.toNanos();
            Ballast.forTakeover(root).restore(0);
            Ballast.forAlter(root).restore(0);
            Ballast.forFreeing(root)
                    .restore(led.stream()
                            .flatMap(state -> state.layout().removals().stream())
                            .mapToLong(run -> run.ref().bytes())
                            .max()
                            .orElse(0));
        }
    }
}
