package dev.ledgerline.core.upkeep.cleanup;

import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Holds the Iceberg manifests that coordinators derive from a table's runs. No record of the log names them, so deleting
 * one can only make a client's read fail.
 *
 * <p>Each file belongs to a {@link Generation}, which one process fills. A generation's marker is stored before its
 * writer reads the table, is deleted before its files, and never comes back. So a writer that finds the marker after
 * its writes knows that its files are whole, and that whoever deletes them later will see them all.
 */
public final class ManifestFolders {
    private static final String ROOT = Placement.METADATA + "/" + Storage.ICEBERG_FOLDER + "manifests/";

    /** Engines are given this as the table's location. One that empties it takes the markers too, and so is noticed. */
    private static final String SHOWN = ROOT + "shown";

    private static final String MARKERS = SHOWN + "/open/";

    /** ClickHouse finds a metadata file only under the location, and only if its name begins with a small number. */
    private static final String METADATA = SHOWN + "/loads/1-";

    private static final String FILES = ROOT + "files/";
    private static final String POINTERS = ROOT + "lagging/";
    private static final Pattern GENERATION = Pattern.compile("([0-9a-f]{12})-([0-9a-f]{16})(\\.[^/]*)?$");
    private static final int DELETES_AT_ONCE = 1000;

    private final Store folder;

    /** @param folder the table's own, which holds its data files */
    public ManifestFolders(Store folder) {
        this.folder = folder;
    }

    /** Files that may all be deleted from one time on. */
    public record Generation(long expiryMillis, long nonce) {
        /** The one that an object of these folders belongs to. */
        public static Optional<Generation> of(String name) {
            Matcher found = GENERATION.matcher(name);
            return found.find()
                    ? Optional.of(new Generation(
                            HexFormat.fromHexDigitsToLong(found.group(1)),
                            HexFormat.fromHexDigitsToLong(found.group(2))))
                    : Optional.empty();
        }

        @Override
        public String toString() {
            return HexFormat.of().toHexDigits(expiryMillis, 12) + "-"
                    + HexFormat.of().toHexDigits(nonce);
        }
    }

    public Generation open(long expiryMillis, Platform platform) {
        Generation generation = new Generation(expiryMillis, platform.randomLong());
        folder.put(MARKERS + generation, ByteBuffer.allocate(0));
        return generation;
    }

    public boolean isOpen(Generation generation) {
        return folder.size(MARKERS + generation) >= 0;
    }

    public String shownLocation() {
        return folder.location() + "/" + SHOWN;
    }

    /** A location under which no file is ever stored. */
    public String absent(String name) {
        return folder.location() + "/" + ROOT + "absent/" + name;
    }

    /** An ending names a file within its generation. */
    public String locationOf(Generation generation, String ending) {
        return folder.location() + "/" + nameOf(generation, ending);
    }

    public void put(Generation generation, String ending, ByteBuffer content) {
        folder.put(nameOf(generation, ending), content);
    }

    private static String nameOf(Generation generation, String ending) {
        return (ending.endsWith(".json") ? METADATA : FILES) + generation + "." + ending;
    }

    /** Stores what other processes can find by the start of {@code key}. */
    public void putPointer(String key, Generation generation, ByteBuffer content) {
        folder.create(POINTERS + key + "." + generation, content);
    }

    /** The pointer with the least key that starts so. */
    public Optional<Pointer> firstPointer(String start) {
        for (String name : folder.list(POINTERS + start, "", 1)) {
            byte[] content = folder.read(name);
            if (content != null) {
                String rest = name.substring(POINTERS.length() + start.length());
                return Generation.of(name).map(generation -> new Pointer(rest, generation, ByteBuffer.wrap(content)));
            }
        }
        return Optional.empty();
    }

    /** Its {@code rest} is what follows the start that was asked for. */
    public record Pointer(String rest, Generation generation, ByteBuffer content) {}

    public void deletePointers() {
        delete(POINTERS, generation -> true);
    }

    public void deleteExpired(long nowMillis) {
        Predicate<Generation> isExpired = generation -> generation.expiryMillis < nowMillis;
        // Most tables have none, and then cost one request.
        if (!folder.list(ROOT, "", 1).isEmpty()) {
            List.of(MARKERS, POINTERS, METADATA, FILES).forEach(prefix -> delete(prefix, isExpired));
        }
    }

    /** Deletes every file that was made from what the table held before this call. Loads may go on meanwhile. */
    public void deleteAll() {
        delete(MARKERS, generation -> true);
        deleteClosed();
    }

    /** Deletes the files that have no marker. */
    public void deleteClosed() {
        Map<Generation, Boolean> open = new HashMap<>();
        Predicate<Generation> isClosed = generation -> !open.computeIfAbsent(generation, this::isOpen);
        List.of(POINTERS, METADATA, FILES).forEach(prefix -> delete(prefix, isClosed));
    }

    private void delete(String prefix, Predicate<Generation> goes) {
        List<String> names = new ArrayList<>();
        Listing.of(folder, prefix)
                .filter(name -> Generation.of(name).filter(goes).isPresent())
                .forEachOrdered(name -> {
                    names.add(name);
                    if (names.size() == DELETES_AT_ONCE) {
                        folder.delete(List.copyOf(names));
                        names.clear();
                    }
                });
        if (!names.isEmpty()) {
            folder.delete(names);
        }
    }
}
