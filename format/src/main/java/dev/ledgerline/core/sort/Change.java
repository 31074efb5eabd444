package dev.ledgerline.core.sort;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.Crc32c;
import java.io.ByteArrayOutputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The actions of a commit or of a task's result, as durable or inline runs. Immutable.
 *
 * @param dataChange whether any action changes the table's rows, rather than rearranging them
 * @param digest of the actions' meaning, whatever their order and spelling; the digests of changes add up
 */
public record Change(List<RunRef> adds, List<RunRef> removes, boolean dataChange, long digest) {
    public static final Change EMPTY = new Change(List.of(), List.of(), false, 0);

    /** "LLC" and the version of the handle's layout. */
    private static final int HANDLE_MAGIC = 0x4C4C4301;

    public Change {
        adds = List.copyOf(adds);
        removes = List.copyOf(removes);
    }

    /** All the changes as one. Whether they name a path twice is for the caller to check. */
    public static Change concat(List<Change> changes) {
        List<RunRef> adds = new ArrayList<>();
        List<RunRef> removes = new ArrayList<>();
        boolean dataChange = false;
        long digest = 0;
        for (Change change : changes) {
            adds.addAll(change.adds);
            removes.addAll(change.removes);
            dataChange |= change.dataChange;
            digest += change.digest;
        }
        return new Change(adds, removes, dataChange, digest);
    }

    /** Those of adds, and then those of removes. */
    public Stream<RunRef> runs() {
        return Stream.concat(adds.stream(), removes.stream());
    }

    /** The bytes of the runs that travel in the log. */
    public long inlineBytes() {
        return runs().filter(RunRef::isInline).mapToLong(RunRef::bytes).sum();
    }

    public List<RunId> inlineIds() {
        return runs().filter(RunRef::isInline).map(RunRef::id).toList();
    }

    public long addCount() {
        return rows(adds);
    }

    public long removeCount() {
        return rows(removes);
    }

    /** How much {@link #writeTo} writes. */
    public int serializedBytes() {
        return 1
                + Long.BYTES
                + 2 * Integer.BYTES
                + runs().mapToInt(RunRef::serializedBytes).sum();
    }

    public void writeTo(DataOutput out) {
        try {
            out.writeBoolean(dataChange);
            out.writeLong(digest);
            writeRuns(adds, out);
            writeRuns(removes, out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads what {@link #writeTo} wrote, from a big-endian buffer. */
    public static Change readFrom(ByteBuffer in) {
        boolean dataChange = in.get() != 0;
        long digest = in.getLong();
        return new Change(readRuns(in), readRuns(in), dataChange, digest);
    }

    /** The handle that a client with access to the store sends in place of its actions. */
    public byte[] toBytes() {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        writeTo(new DataOutputStream(body));
        ByteBuffer handle = ByteBuffer.allocate(body.size() + 2 * Integer.BYTES);
        handle.putInt(HANDLE_MAGIC).put(body.toByteArray());
        return handle.putInt(checksum(handle.array())).array();
    }

    /** Reads a handle, or refuses it as a bad request. */
    public static Change fromBytes(byte[] handle) {
        int end = handle.length - Integer.BYTES;
        ByteBuffer in = ByteBuffer.wrap(handle);
        String refusal = "The body is not a whole change handle of this version of Ledgerline. Nothing was written.";
        if (end < Integer.BYTES || in.getInt() != HANDLE_MAGIC || in.getInt(end) != checksum(handle)) {
            throw LedgerlineException.badRequest(refusal);
        }
        try {
            return readFrom(in.limit(end));
        } catch (RuntimeException e) {
            throw new LedgerlineException(ErrorCode.BAD_REQUEST, refusal, e);
        }
    }

    private static int checksum(byte[] handle) {
        return Crc32c.of(handle, 0, handle.length - Integer.BYTES);
    }

    private static long rows(List<RunRef> runs) {
        long rows = 0;
        for (RunRef run : runs) {
            rows += run.rows();
        }
        return rows;
    }

    private static void writeRuns(List<RunRef> runs, DataOutput out) throws IOException {
        out.writeInt(runs.size());
        for (RunRef run : runs) {
            run.writeTo(out);
        }
    }

    private static List<RunRef> readRuns(ByteBuffer in) {
        List<RunRef> runs = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            runs.add(RunRef.readFrom(in));
        }
        return runs;
    }
}
