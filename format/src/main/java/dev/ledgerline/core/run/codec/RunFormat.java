package dev.ledgerline.core.run.codec;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;

/** The constants of the stored format. */
public final class RunFormat {
    /** From 2 on, parts and manifests have {@code StreamId#SUSPECTS} wherever a row is suspect. From 3 on, parts have tiles. */
    public static final int VERSION = 3;

    /** "LLRN" as it lies in an object. */
    public static final int MAGIC = 0x4E524C4C;

    public static final int PAGE_ROWS = 32;
    public static final int SEGMENT_ROWS = 4096;
    public static final int SEGMENT_PAGES = SEGMENT_ROWS / PAGE_ROWS;
    public static final int BLOCK_ROWS = 4096;
    public static final int TILE_ROWS = 64;
    public static final int BAND_COLUMNS = 4;
    public static final int PART_ROWS = 65_536;
    public static final int MAX_PARTS = 1 << 20;
    public static final int FLAG_BITS = 4;
    public static final int CHECKSUM_BYTES = Integer.BYTES;

    public static final int MAX_PATH_BYTES = 4096;
    public static final int MAX_VALUE_BYTES = 4096;
    public static final int MAX_PARTITION_TEXT_BYTES = 64 << 10;
    /** No section is longer, stored or decoded, so that a wrong length cannot exhaust the heap. */
    public static final int MAX_SECTION_BYTES = 32 << 20;

    /** The manifest's number among a run's objects; parts count from 0. */
    public static final int MANIFEST = -1;

    public static final String MANIFEST_SUFFIX = "manifest";

    private RunFormat() {}

    /** How many groups of {@code groupRows} it takes to hold {@code rows}. */
    public static int groups(int rows, int groupRows) {
        return (int) (((long) rows + groupRows - 1) / groupRows);
    }

    /** Not {@code corrupt}: nothing is damaged, and no one may repair it by falling back to older data. */
    public static LedgerlineException newerVersion(String what, int version) {
        return new LedgerlineException(
                ErrorCode.INTERNAL,
                what + " is in run format " + version + ", but this Ledgerline reads formats up to " + VERSION
                        + ". Upgrade Ledgerline.");
    }
}
