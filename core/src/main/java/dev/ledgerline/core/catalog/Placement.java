package dev.ledgerline.core.catalog;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import java.util.HexFormat;

/**
 * Where one table lies in its store. No two tables ever have the same.
 *
 * @param location the folder of its data files
 * @param incarnation the folder of its log under {@link #METADATA}. Empty for a log that began in format 1 or 2, which
 *     lies in that folder itself
 */
public record Placement(@Tag("l") String location, @Tag("i") String incarnation) {

    /** In a table's folder, what is not data. */
    public static final String METADATA = "_ledgerline";

    /** No table's name has this character, and paths and URLs take it as it is. */
    private static final char SEPARATOR = '~';

    /** For a new table. Only the first of a name gets the folder of that name. */
    public static Placement of(String name, boolean isFirstUse, String incarnation) {
        return new Placement(isFirstUse ? name : prefixOfLaterFolders(name) + incarnation, incarnation);
    }

    /** What the folders of all but the first table of this name begin with. */
    public static String prefixOfLaterFolders(String name) {
        return name + SEPARATOR;
    }

    /** The same with an incarnation that nobody has used. */
    public static Placement fresh(String name, boolean isFirstUse, Platform platform) {
        return of(name, isFirstUse, HexFormat.of().toHexDigits(platform.randomLong()));
    }

    /** Where formats 1 and 2 kept the table of this name. */
    public static Placement inPlace(String name) {
        return new Placement(name, "");
    }

    /** The location of a table's folder, from that of its log's. */
    public static String folderOfLog(String log) {
        return log.substring(0, Math.max(0, (log + "/").lastIndexOf("/" + METADATA + "/")));
    }

    /** Whether its log began in format 1 or 2. */
    public boolean isInPlace() {
        return incarnation.isEmpty();
    }

    /** The name that its table was created with. */
    public String firstName() {
        int end = location.indexOf(SEPARATOR);
        return end < 0 ? location : location.substring(0, end);
    }

    public Store folder(Store root) {
        return root.under(location);
    }

    public Store logFolder(Store root) {
        return root.under(logPath());
    }

    /** The log's folder, relative to the store. */
    public String logPath() {
        return location + "/" + METADATA + (isInPlace() ? "" : "/" + incarnation);
    }
}
