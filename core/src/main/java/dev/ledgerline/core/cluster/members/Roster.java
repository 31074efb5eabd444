package dev.ledgerline.core.cluster.members;

import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The stored list of coordinators: each one's address, under its process's random number. */
final class Roster {
    private static final String FOLDER = Catalog.FOLDER + "_coordinators/";
    private static final Pattern NAME = Pattern.compile(FOLDER + "[0-9a-f]{16}");
    private static final int MOST_ENTRIES = 256;

    private final Store root;

    Roster(Store root) {
        this.root = root;
    }

    List<Long> ids() {
        return root.list(FOLDER, "", MOST_ENTRIES).stream()
                .filter(NAME.asMatchPredicate())
                .map(name -> HexFormat.fromHexDigitsToLong(name.substring(FOLDER.length())))
                .toList();
    }

    void add(long id, String address) {
        Envelope.WITNESS.create(root, nameOf(id), address);
    }

    void remove(long id) {
        root.delete(List.of(nameOf(id)));
    }

    /** A damaged entry is removed, so that its coordinator can store it again. */
    @Nullable
    String addressOf(long id) {
        try {
            return Envelope.WITNESS.read(root, nameOf(id), String.class);
        } catch (CorruptException e) {
            remove(id);
            return null;
        }
    }

    private static String nameOf(long id) {
        return FOLDER + HexFormat.of().toHexDigits(id);
    }
}
