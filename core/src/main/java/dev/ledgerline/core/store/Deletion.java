package dev.ledgerline.core.store;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A delete that has been {@linkplain Store#aimAt aimed}. Closing it deletes nothing. For one thread. */
public interface Deletion extends AutoCloseable {
    /** Like {@link Store#delete}. */
    boolean run();

    @Override
    default void close() {}

    /** The same, with {@code runner} given the work of {@link #run}. */
    default Deletion through(Consumer<Runnable> runner) {
        Deletion aimed = this;
        return new Deletion() {
            @Override
            public boolean run() {
                AtomicBoolean settled = new AtomicBoolean();
                runner.accept(() -> settled.set(aimed.run()));
                return settled.get();
            }

            @Override
            public void close() {
                aimed.close();
            }
        };
    }
}
