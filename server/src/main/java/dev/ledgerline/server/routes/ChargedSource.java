package dev.ledgerline.server.routes;

import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.core.table.View;
import dev.ledgerline.server.http.Listing;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A source that reads an older version, and keeps its unfolded commits alive when the cache has long dropped them. */
record ChargedSource(Listing.Source source, Loan loan) implements Listing.Source {
    static ChargedSource of(Listing.Source source, View view, Cache cache) {
        Loan loan = cache.newLoan();
        loan.resize(view.files().stream()
                .mapToLong(files -> Layout.inlineBytes(files.run().ref()))
                .sum());
        return new ChargedSource(source, loan);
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
