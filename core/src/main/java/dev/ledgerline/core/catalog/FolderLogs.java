package dev.ledgerline.core.catalog;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.Store;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells which logs a table's folder holds, whether or not the catalog names them. */
public final class FolderLogs {
    private static final Pattern INCARNATION = Pattern.compile("[0-9a-f]{16}");
    private static final String SLOTS = "log/";
    private static final String ROOTS = "checkpoints/";
    private static final String FIRST_SLOT = SLOTS + "000000000000/000000000000";
    private static final int FIRST_FORMAT_WITH_CATALOG = 3;

    private static final String NOTICE =
            "This is no slot. It keeps coordinators of formats 1 and 2 out of this folder.";

    private final Store metadata;

    public FolderLogs(Store folder) {
        this.metadata = folder.under(Placement.METADATA);
    }

    /** The logs in all folders that tables of this name have been given. */
    public static List<Placement> createdAs(Store root, String name) {
        return root.folders("").stream()
                .filter(folder -> folder.equals(name) || folder.startsWith(Placement.prefixOfLaterFolders(name)))
                .flatMap(folder -> new FolderLogs(root.under(folder))
                        .logs().stream().map(incarnation -> new Placement(folder, incarnation)))
                .toList();
    }

    /** The incarnations that have slots or roots here. That of a log of format 1 or 2 is empty. */
    public List<String> logs() {
        return Stream.concat(
                        hasOldLog() ? Stream.of("") : Stream.empty(),
                        metadata.folders("").stream()
                                .filter(INCARNATION.asMatchPredicate())
                                .filter(incarnation -> hasSlotsOrRoots(metadata.under(incarnation))))
                .toList();
    }

    /** Whether it holds a log that began in format 1 or 2, or what is left of one. */
    public boolean hasOldLog() {
        // The listing comes first, since it may show the notice of a create that is under way.
        boolean hasObjects = hasSlotsOrRoots(metadata);
        byte[] first = hasObjects ? metadata.read(FIRST_SLOT) : null;
        if (first != null && !Envelope.SLOT.isIntact(first)) {
            // The notice is alone, and a log is not.
            return metadata.list(SLOTS, "", 2).size() > 1
                    || !metadata.list(ROOTS, "", 1).isEmpty();
        }
        return first == null ? hasObjects : Envelope.formatOf(first) < FIRST_FORMAT_WITH_CATALOG;
    }

    /**
     * Takes the place of slot 0 of formats 1 and 2 with an object that their coordinators refuse to read. One that was
     * forgotten could otherwise create a table of its own here, and vacuum this one's files.
     *
     * @return false if such a log has the place
     */
    public boolean shutOutOldFormats() {
        return Envelope.SLOT.create(metadata, FIRST_SLOT, NOTICE) || !hasOldLog();
    }

    /** What the object that {@link #shutOutOldFormats} stores says of itself, or null if {@code bytes} are another. */
    public static @Nullable String noticeIn(byte[] bytes) {
        // Each format seals it with its own number.
        boolean isNotice = bytes.length == Envelope.SLOT.seal(NOTICE).length
                && Envelope.SLOT.isIntact(bytes)
                && new String(bytes, StandardCharsets.ISO_8859_1).contains(NOTICE);
        return isNotice ? NOTICE : null;
    }

    private static boolean hasSlotsOrRoots(Store log) {
        return !log.list(SLOTS, "", 1).isEmpty() || !log.list(ROOTS, "", 1).isEmpty();
    }
}
