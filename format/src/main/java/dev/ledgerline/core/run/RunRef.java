package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.codec.Checks.check;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.keys.KeyObjects;
import dev.ledgerline.core.keys.KeyRef;
import dev.ledgerline.core.keys.RunKeys;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.run.codec.Hashes;
import dev.ledgerline.core.run.codec.MalformedException;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.lookup.PathRange;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All that it takes to open a run; an inline run's bytes are part of it. Immutable, and equal by id. */
public final class RunRef {
    private static final int HEADER_BYTES = 1 + 3 * Long.BYTES + 2 * Integer.BYTES + 2 * Long.BYTES + Integer.BYTES;
    /** Stands where the number of parts would. */
    private static final int INLINE = 0;

    /** Set in the footer's length if the reference of a key index follows. */
    private static final int HAS_KEYS = 1 << 31;

    private static final int KEY_BYTES_PER_ROW = 512;

    /** Of a stored run that has been searched. Most later searches pass it by without opening it. */
    volatile @Nullable PathRange searchedRange;

    private final RunId id;
    private final int rows;
    private final int parts;
    private final long bytes;
    private final long footerOffset;
    private final int footerLength;
    private final byte @Nullable [] inlineBytes;
    private final @Nullable KeyRef keys;
    private volatile @Nullable Run inlineRun;

    private volatile int @Nullable [] inlinePathHashes;

    /** The footer is the only part's, or else the manifest's. */
    RunRef(
            RunId id,
            int rows,
            int parts,
            long bytes,
            long footerOffset,
            int footerLength,
            byte @Nullable [] inline,
            @Nullable KeyRef keys) {
        this.keys = keys;
        this.id = id;
        this.rows = rows;
        this.parts = parts;
        this.bytes = bytes;
        this.footerOffset = footerOffset;
        this.footerLength = footerLength;
        this.inlineBytes = inline;
    }

    public RunId id() {
        return id;
    }

    public int rows() {
        return rows;
    }

    public int parts() {
        return parts;
    }

    /** The size of all its objects, or of its inline bytes. */
    public long bytes() {
        return bytes + (keys == null ? 0 : keys.bytes());
    }

    /** The same without its key index. */
    public long entryBytes() {
        return bytes;
    }

    /** What it costs to rewrite, in rows. A file with more than about a hundred keys counts as several. */
    public long weight() {
        return Math.max(rows, (bytes() - bytes) / KEY_BYTES_PER_ROW);
    }

    public boolean hasKeys() {
        return keys != null;
    }

    /** How many of its objects hold its key index. They are the last of {@link #objectNames}. */
    public int keyObjects() {
        return keys == null ? 0 : keys.objects();
    }

    RunKeys openKeys(KeyObjects objects, @Nullable Cache cache) {
        return new RunKeys(objects, keys, rows, cache);
    }

    public boolean isInline() {
        return inlineBytes != null;
    }

    /** The names of its objects in the store: none if it is inline. */
    public List<String> objectNames() {
        List<String> names = new ArrayList<>();
        for (int part = parts == 1 ? 0 : RunFormat.MANIFEST; part < parts && !isInline(); part++) {
            names.add(id.partName(part));
        }
        for (int object = 0; object < keyObjects(); object++) {
            names.add(id.objectName(KeyObjects.SUFFIX + object));
        }
        return names;
    }

    /** How much {@link #writeTo} writes. */
    public int serializedBytes() {
        return HEADER_BYTES
                + (inlineBytes == null ? 0 : inlineBytes.length)
                + (keys == null ? 0 : keys.serializedBytes());
    }

    public void writeTo(DataOutput out) {
        try {
            out.writeByte(RunFormat.VERSION);
            out.writeLong(id.bornSlot());
            out.writeLong(id.high());
            out.writeLong(id.low());
            out.writeInt(rows);
            out.writeInt(isInline() ? INLINE : parts);
            out.writeLong(bytes);
            out.writeLong(footerOffset);
            out.writeInt(footerLength | (keys == null ? 0 : HAS_KEYS));
            if (inlineBytes != null) {
                out.write(inlineBytes);
            }
            if (keys != null) {
                keys.writeTo(out);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Reads and passes a reference. An inline run's bytes are copied, and checked when they are used.
     *
     * @throws LedgerlineException {@code corrupt} if no run could have it; the caller knows which object to name
     */
    public static RunRef readFrom(ByteBuffer in) {
        ByteOrder order = in.order();
        try {
            return parse(in.order(ByteOrder.BIG_ENDIAN));
        } catch (MalformedException | BufferUnderflowException e) {
            String problem = e instanceof MalformedException ? e.getMessage() : "it ends early";
            throw new LedgerlineException(ErrorCode.CORRUPT, "A reference to a run is damaged: " + problem + ".", e);
        } finally {
            in.order(order);
        }
    }

    private static RunRef parse(ByteBuffer in) {
        int version = Byte.toUnsignedInt(in.get());
        if (version > RunFormat.VERSION) {
            throw RunFormat.newerVersion("A run", version);
        }
        RunId id = new RunId(in.getLong(), in.getLong(), in.getLong());
        int rows = in.getInt();
        int storedParts = in.getInt();
        int parts = storedParts == INLINE ? 1 : storedParts;
        long bytes = in.getLong();
        long footerOffset = in.getLong();
        int flaggedLength = in.getInt();
        int footerLength = flaggedLength & ~HAS_KEYS;
        check(version > 0 && id.bornSlot() >= 0, "it has an impossible version or slot");
        check(parts > 0 && parts <= RunFormat.MAX_PARTS, "it has an impossible number of parts");
        check(rows >= parts && rows <= (long) parts * RunFormat.PART_ROWS, "its rows do not fit its parts");
        check(footerLength > Footer.TRAILER_BYTES && footerLength <= bytes, "its footer has an impossible length");
        check(footerOffset >= 0 && footerOffset <= bytes - footerLength, "its footer lies outside it");
        byte[] inline = null;
        if (storedParts == INLINE) {
            check(bytes <= in.remaining(), "it ends early");
            inline = new byte[(int) bytes];
            in.get(inline);
        }
        KeyRef keys = null;
        if (flaggedLength != footerLength) {
            keys = KeyRef.readFrom(in);
            check(keys != null && (keys.inline() == null) == (inline == null), "its keys have an impossible place");
        }
        return new RunRef(id, rows, parts, bytes, footerOffset, footerLength, inline, keys);
    }

    /** The footer of the only part or of the manifest, whichever {@code root} is. */
    public int footerLength() {
        return footerLength;
    }

    void visitFooter(Extents.Stretches visitor) {
        visitor.accept(footerOffset, footerLength);
    }

    /** Equal references may differ in all but the id, if one comes from a client. */
    boolean agreesWith(RunRef other) {
        return rows == other.rows
                && parts == other.parts
                && bytes == other.bytes
                && footerOffset == other.footerOffset
                && footerLength == other.footerLength
                && Objects.equals(keys, other.keys);
    }

    Footer footerIn(RunObject root) {
        return root.footer(footerOffset, footerLength, rows);
    }

    /** The run itself, if it is inline; it is opened once. */
    @Nullable
    Run inlineRun() {
        Run run = inlineRun;
        if (run == null && inlineBytes != null) {
            InlineObject object = new InlineObject(id, inlineBytes);
            run = new Run(this, part -> object, openKeys(id.keyObjects(null), null));
            inlineRun = run;
        }
        return run;
    }

    /** For an inline run: the lower half of each path's hash. The caller must not change them. */
    public int[] inlinePathHashes() {
        int[] hashes = inlinePathHashes;
        if (hashes == null) {
            hashes = new int[rows];
            for (EntryCursor entries = Objects.requireNonNull(inlineRun()).entries(0); entries.advance(); ) {
                hashes[entries.row()] = (int) Hashes.of(entries.pathBytes(), 0, entries.pathLength());
            }
            inlinePathHashes = hashes;
        }
        return hashes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RunRef that && id.equals(that.id);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public String toString() {
        return id + " (" + rows + " rows, " + bytes + " bytes" + (isInline() ? ", inline)" : ")");
    }
}
