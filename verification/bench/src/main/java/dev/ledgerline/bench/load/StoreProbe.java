package dev.ledgerline.bench.load;

import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;

/** Times the store once a second: a conditional PUT of a small commit's size beside the log, and a GET of it. */
final class StoreProbe implements Runnable {
    private static final int BYTES = 4 << 10;
    private static final int MOST_REHEARSALS = 500;

    private final Session session;
    private final Store store;

    StoreProbe(Session session, Store table) {
        this.session = session;
        this.store = table.under("_synth/round-trips-" + UUID.randomUUID());
    }

    @Override
    public void run() {
        List<String> names = new ArrayList<>();
        // A cold client would make the round trip longer.
        while (names.size() < MOST_REHEARSALS && session.nowMicros() < 0) {
            String name = "rehearsal-" + names.size();
            names.add(name);
            exchange(name, (type, request) -> ignoringFailure(request));
        }
        for (long second = 0; second < session.settings().total().toSeconds(); second++) {
            String name = Long.toString(second);
            names.add(name);
            session.sleepUntil(second * 1_000_000);
            exchange(name, session::time);
        }
        ignoringFailure(() -> store.delete(names));
    }

    private void exchange(String name, BiConsumer<RequestClass, Runnable> sender) {
        sender.accept(RequestClass.STORE_PUT, () -> store.create(name, ByteBuffer.allocate(BYTES)));
        sender.accept(RequestClass.STORE_GET, () -> store.read(name));
    }

    private static void ignoringFailure(Runnable request) {
        try {
            request.run();
        } catch (StoreException e) {
            // A store that is down must not cost the history too.
        }
    }
}
