package dev.ledgerline.core.log;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.CheckedDelete;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** The objects whose names tell how far cleanup has got. Thread-safe. */
final class Floors {
    private static final String FOLDER = "floor/";
    private static final Pattern NAME = Pattern.compile(FOLDER + "\\d{12}");

    private final Store store;
    private final Strays strays;

    /** The last that was found to be this log's, so that each is read only once. */
    private volatile String own = "";

    Floors(Store store, Strays strays) {
        this.store = store;
        this.strays = strays;
    }

    long newest() {
        for (String after = ""; ; ) {
            List<String> next = store.list(FOLDER, after, 1);
            if (next.isEmpty()) {
                return 0;
            }
            after = next.get(0);
            if (NAME.matcher(after).matches() && (after.equals(own) || !isStray(after))) {
                own = after;
                return Ordinals.parseDescending(after.substring(FOLDER.length()));
            }
        }
    }

    /** The floor before stays, since a listing may lack both an object that comes and one that goes while it runs. */
    void raise(long slot) {
        String name = FOLDER + Ordinals.descending(slot);
        if (!Envelope.FLOOR.create(store, name, slot) && isStray(name)) {
            throw LedgerlineException.busy(
                    name + " was left by an earlier table, so cleanup waits for its next floor.");
        }
        own = name;
        List<Store.Dated> lower = store.list(FOLDER, name, 1000).stream()
                .skip(1)
                .map(store::find)
                .filter(Objects::nonNull)
                .toList();
        // An earlier copy of this log, put back by hand, lacks the new floor and needs its own.
        CheckedDelete.run(store, lower, () -> store.size(name) >= 0);
    }

    /** One that cannot be read still counts, since its name says all. */
    private boolean isStray(String name) {
        try {
            byte[] bytes = store.read(name);
            if (bytes == null) {
                return false;
            }
            Envelope.FLOOR.open(name, bytes, Long.class);
            return strays.include(bytes);
        } catch (CorruptException e) {
            return false;
        }
    }
}
