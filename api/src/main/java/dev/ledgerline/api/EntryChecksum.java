package dev.ledgerline.api;

/** The CRC32C of a whole data file, which its entry may state. It is unsigned wherever it is shown. */
public final class EntryChecksum {
    /** Its name in actions and plans. */
    public static final String FIELD = "crc32c";

    /** A client that knows the column in Arrow plans lists this in {@link DeletionVector#HEADER}. */
    public static final String FEATURE = "checksums";

    public static final long MAX = 0xFFFF_FFFFL;

    /** In an Arrow plan, for an entry without one. */
    public static final long NONE = -1;

    private EntryChecksum() {}
}
