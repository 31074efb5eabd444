package dev.ledgerline.core.cluster.members;

import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.FormatMark;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stored list of coordinators: each one's address, under its process's random number. */
final class Roster {
    private static final String FOLDER = Catalog.FOLDER + "_coordinators/";
    private static final Pattern NAME = Pattern.compile(FOLDER + "[0-9a-f]{16}");
    private static final int MOST_ENTRIES = 512;

    /** Ends the name of an object beside the entry of a process that reads format 5. Release 0.4.0 passes over it. */
    private static final String READS_FORMAT_5 = ".5";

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
        if (!isSwitched()) {
            Envelope.WITNESS.create(root, nameOf(id) + READS_FORMAT_5, "");
        }
        Envelope.WITNESS.create(root, nameOf(id), address);
    }

    boolean isSwitched() {
        return new FormatMark(root).exists();
    }

    void remove(long id) {
        root.delete(List.of(nameOf(id), nameOf(id) + READS_FORMAT_5));
    }

    /** The addresses of those who would refuse format 5. Only a store that has yet to be switched tells. */
    List<String> ofRelease04() {
        return ids().stream()
                .filter(id -> root.size(nameOf(id) + READS_FORMAT_5) < 0)
                .flatMap(id -> Stream.ofNullable(addressOf(id)))
                .distinct()
                .sorted()
                .toList();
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
