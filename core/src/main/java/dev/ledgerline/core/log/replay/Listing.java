package dev.ledgerline.core.log.replay;

import dev.ledgerline.core.store.Store;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** A store's listing, fetched a page at a time as it is consumed. */
public final class Listing extends Spliterators.AbstractSpliterator<String> {
    private final Store store;
    private final String prefix;
    private final int laterLimit;
    private String last;
    private int limit;
    private Iterator<String> page = Collections.emptyIterator();
    private boolean mayHaveMore = true;

    private Listing(Store store, String prefix, String startAfter, int firstLimit, int laterLimit) {
        super(Long.MAX_VALUE, Spliterator.ORDERED);
        this.store = store;
        this.prefix = prefix;
        this.last = startAfter;
        this.limit = firstLimit;
        this.laterLimit = laterLimit;
    }

    public static Stream<String> of(Store store, String prefix, String startAfter, int firstLimit, int laterLimit) {
        return StreamSupport.stream(new Listing(store, prefix, startAfter, firstLimit, laterLimit), false);
    }

    public static Stream<String> of(Store store, String prefix) {
        return of(store, prefix, "", 1000, 1000);
    }

    @Override
    public boolean tryAdvance(Consumer<? super String> action) {
        if (!page.hasNext() && mayHaveMore) {
            List<String> names = store.list(prefix, last, limit);
            mayHaveMore = names.size() == limit;
            limit = laterLimit;
            page = names.iterator();
        }
        if (!page.hasNext()) {
            return false;
        }
        last = page.next();
        action.accept(last);
        return true;
    }
}
