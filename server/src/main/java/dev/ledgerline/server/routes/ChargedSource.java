package dev.ledgerline.server.routes;

import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.table.View;
import dev.ledgerline.server.http.ListingSource;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A source that reads an older version, and keeps its unfolded commits alive when the cache has long dropped them. Those
 * that read one copy of them, as a merge's tasks do, are charged once.
 */
public record ChargedSource(ListingSource.Source source, Loan loan) implements ListingSource.Source {
    public static ChargedSource of(ListingSource.Source source, View view, Cache cache) {
        List<Run> tail = view.files().stream()
                .map(MaskedRun::run)
                .filter(run -> run.ref().isInline())
                .toList();
        long bytes =
                tail.stream().mapToLong(run -> Layout.inlineBytes(run.ref())).sum();
        // Each copy of an unfolded run is opened once, and equals no other.
        return new ChargedSource(
                source, tail.isEmpty() ? cache.newLoan() : cache.sharedLoan(tail.get(tail.size() - 1), bytes));
    }

    @Override
    public @Nullable ByteBuffer next() {
        return source.next();
    }

    @Override
    public void failedMidway(RuntimeException failure) {
        source.failedMidway(failure);
    }

    @Override
    public void close() {
        try (loan) {
            source.close();
        }
    }
}
