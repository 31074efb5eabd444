package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.Kind;
import java.util.Locale;

/**
 * Names one statistic of every row. The kind is part of the name, so runs never disagree about a stream's kind.
 *
 * @param column the position of the leaf in the schema or, for a partition value, of the column in the partitioning
 */
public record StreamId(Role role, int column, Kind kind) {
    public static final int MAX_COLUMNS = 1 << 16;
    public static final StreamId NUM_RECORDS = new StreamId(Role.NUM_RECORDS, 0, Kind.LONG);

    /** Marks the rows that may hold {@link Contradictions}. A run's writer derives it from the other streams. */
    public static final StreamId SUSPECTS = new StreamId(Role.SUSPECT, 0, Kind.LONG);

    /** In runs of keys: what became of each write, how it was sent, and why it was refused. */
    public static final StreamId OUTCOMES = new StreamId(Role.OUTCOME, 0, Kind.LONG);

    public static final StreamId SENT_TEXTS = new StreamId(Role.OUTCOME, 1, Kind.LONG);
    public static final StreamId SENT_PATHS = new StreamId(Role.OUTCOME, 2, Kind.LONG);
    public static final StreamId SENT_SCHEMAS = new StreamId(Role.OUTCOME, 3, Kind.LONG);
    public static final StreamId UNDATED = new StreamId(Role.OUTCOME, 4, Kind.LONG);
    public static final StreamId REASONS = new StreamId(Role.REASON, 0, Kind.BYTES);

    /** Its values are long, so it has a band of its own, short strips and no bounds. */
    public static final StreamId VECTORS = new StreamId(Role.DELETED, 0, Kind.BYTES);

    public static final StreamId DELETED_ROWS = new StreamId(Role.DELETED, 0, Kind.LONG);

    public static final StreamId CHECKSUMS = new StreamId(Role.CHECKSUM, 0, Kind.LONG);

    /** A role's bits beyond the first three lie above the column, so the codes of the first eight are as they were. */
    private static final int HIGH_ROLE_SHIFT = 21;

    private static final Role[] ROLES = Role.values();
    private static final Kind[] KINDS = Kind.values();

    /** What a stream says about its column. The ordinals are stored. */
    public enum Role {
        NUM_RECORDS,
        PARTITION,
        MIN,
        MAX,
        NULL_COUNT,
        SUSPECT,
        OUTCOME,
        REASON,
        /** Only in a {@link RowBatch}: a row's key hashes, five bytes each. A run has them in its key index. */
        KEYS,
        /** A file's deletion vector as bytes, and as a long how many rows that deletes. */
        DELETED,
        /** The CRC32C of the whole file. */
        CHECKSUM;

        public boolean isOfLeaf() {
            return this == MIN || this == MAX || this == NULL_COUNT;
        }
    }

    public StreamId {
        if (column < 0 || column >= MAX_COLUMNS) {
            throw new IllegalArgumentException("No stream can describe column " + column);
        }
    }

    public static StreamId min(int leaf, Kind kind) {
        return new StreamId(Role.MIN, leaf, kind);
    }

    public static StreamId max(int leaf, Kind kind) {
        return new StreamId(Role.MAX, leaf, kind);
    }

    public static StreamId nullCount(int leaf) {
        return new StreamId(Role.NULL_COUNT, leaf, Kind.LONG);
    }

    public static StreamId keys(int leaf) {
        return new StreamId(Role.KEYS, leaf, Kind.BYTES);
    }

    /** The typed value of a partition column; a missing one is null. */
    public static StreamId partition(int partitionColumn, Kind kind) {
        return new StreamId(Role.PARTITION, partitionColumn, kind);
    }

    /** Equal for the streams of one statistic before and after its column is widened. */
    public StreamId ofAnyKind() {
        return new StreamId(role, column, Kind.LONG);
    }

    /** False for a role of a later release. A reader passes such a stream over, and a merge leaves it out. */
    public static boolean isKnown(int code) {
        return roleIn(code) < ROLES.length && ROLES[roleIn(code)] != Role.KEYS;
    }

    private static int roleIn(int code) {
        return (code >>> HIGH_ROLE_SHIFT) << 3 | (code >>> 2 & 7);
    }

    public static StreamId ofCode(int code) {
        return new StreamId(ROLES[roleIn(code)], code >>> 5 & (MAX_COLUMNS - 1), KINDS[code & 3]);
    }

    /** The stored form. Streams lie in the order of their codes, which keeps a column's streams together. */
    @SuppressWarnings("EnumOrdinal")
    public int code() {
        return (role.ordinal() >>> 3) << HIGH_ROLE_SHIFT | column << 5 | (role.ordinal() & 7) << 2 | kind.code();
    }

    @Override
    public String toString() {
        return (role + "[" + column + "]:" + kind).toLowerCase(Locale.ROOT);
    }
}
