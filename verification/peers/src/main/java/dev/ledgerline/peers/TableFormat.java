package dev.ledgerline.peers;

import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.parts.Figure;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** A table in a peer's format. Files are given by their numbers in the synthetic model. */
interface TableFormat {
    /** Commits for one thread, starting from the table as it is now. */
    interface Writer {
        void commit(long[] adds, long[] removes);
    }

    /** Writes the base as the peer's own maintenance would have left it. */
    void build();

    /** Starts what a step is not charged for, such as a query engine. */
    default void start() {}

    Writer newWriter();

    /** The peer's way of folding its log. It rewrites every entry. */
    void checkpoint();

    /** Passes on each planned file's path and size. The table is opened once, by the first plan. */
    void plan(Query query, ObjLongConsumer<String> files);

    /** No figures, unless the format has a server that plans. */
    default List<Figure> servePlans() {
        return List.of();
    }
}
