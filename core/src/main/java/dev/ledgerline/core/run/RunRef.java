package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.Checks.check;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that it takes to open a run; an inline run's bytes are part of it. Immutable, and equal by id. */
public final class RunRef {
    private static final int HEADER_BYTES = 1 + 3 * Long.BYTES + 2 * Integer.BYTES + 2 * Long.BYTES + Integer.BYTES;
    /** Stands where the number of parts would. */
    private static final int INLINE = 0;

    private final RunId id;
    private final int rows;
    private final int parts;
    private final long bytes;
    private final long footerOffset;
    private final int footerLength;
    private final byte @Nullable [] inlineBytes;
    private volatile @Nullable Run inlineRun;

    /** Set once, when an inline run's paths are in that index, which then lives as long as any of its runs. */
    volatile @Nullable InlinePaths index;

    /** Its number there. Written before {@link #index}. */
    int numberInIndex;

    /** The footer is the only part's, or else the manifest's. */
    RunRef(RunId id, int rows, int parts, long bytes, long footerOffset, int footerLength, byte @Nullable [] inline) {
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
        return bytes;
    }

    public boolean isInline() {
        return inlineBytes != null;
    }

    /** The names of its objects in the store: none if it is inline. */
    public List<String> objectNames() {
        List<String> names = new ArrayList<>();
        for (int part = parts == 1 ? 0 : Layout.MANIFEST; part < parts && !isInline(); part++) {
            names.add(Layout.objectName(id, part));
        }
        return names;
    }

    /** How much {@link #writeTo} writes. */
    public int serializedBytes() {
        return HEADER_BYTES + (inlineBytes == null ? 0 : inlineBytes.length);
    }

    public void writeTo(DataOutput out) {
        try {
            out.writeByte(Layout.VERSION);
            out.writeLong(id.bornSlot());
            out.writeLong(id.high());
            out.writeLong(id.low());
            out.writeInt(rows);
            out.writeInt(isInline() ? INLINE : parts);
            out.writeLong(bytes);
            out.writeLong(footerOffset);
            out.writeInt(footerLength);
            if (inlineBytes != null) {
                out.write(inlineBytes);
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
        if (version > Layout.VERSION) {
            throw Layout.newerVersion("A run", version);
        }
        RunId id = new RunId(in.getLong(), in.getLong(), in.getLong());
        int rows = in.getInt();
        int storedParts = in.getInt();
        int parts = storedParts == INLINE ? 1 : storedParts;
        long bytes = in.getLong();
        long footerOffset = in.getLong();
        int footerLength = in.getInt();
        check(version > 0 && id.bornSlot() >= 0, "it has an impossible version or slot");
        check(parts > 0 && parts <= Layout.MAX_PARTS, "it has an impossible number of parts");
        check(rows >= parts && rows <= (long) parts * Layout.PART_ROWS, "its rows do not fit its parts");
        check(footerLength > Footer.TRAILER_BYTES && footerLength <= bytes, "its footer has an impossible length");
        check(footerOffset >= 0 && footerOffset <= bytes - footerLength, "its footer lies outside it");
        byte[] inline = null;
        if (storedParts == INLINE) {
            check(bytes <= in.remaining(), "it ends early");
            inline = new byte[(int) bytes];
            in.get(inline);
        }
        return new RunRef(id, rows, parts, bytes, footerOffset, footerLength, inline);
    }

    /** The footer of the only part or of the manifest, whichever {@code root} is. */
    int footerLength() {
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
                && footerLength == other.footerLength;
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
            run = new Run(this, part -> object);
            inlineRun = run;
        }
        return run;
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
