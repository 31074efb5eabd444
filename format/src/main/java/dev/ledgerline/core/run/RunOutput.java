package dev.ledgerline.core.run;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.keys.KeyOutput;
import dev.ledgerline.core.keys.KeyRef;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Limits;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.VectorEncoder;
import dev.ledgerline.core.run.lookup.KeyZones;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A run that is being written: it hands out parts, gathers them and writes the manifest last. Parts get their entries
 * one after another, but may finish on any thread in any order. Closing it unfinished deletes what was written.
 */
public final class RunOutput implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RunOutput.class);

    private final Store store;
    private final RunId id;
    private final int inlineLimitBytes;
    private final ByteSink lastPath = new ByteSink(0);

    private final LongVector partRows = new LongVector();
    private final BytesVector firstPaths = new BytesVector();
    private final Extents sections = new Extents(0);
    private final PartBounds bounds;
    private final KeyOutput keys;
    private ObjectWriter.@Nullable Written lastWritten;
    private long rows;
    private long bytes;

    private int parts;
    private boolean isSettled;

    public RunOutput(Runs target, long bornSlot, int inlineLimitBytes) {
        this.store = target.store();
        this.id = RunId.random(bornSlot, target.resources().platform());
        this.inlineLimitBytes = inlineLimitBytes;
        this.keys = new KeyOutput(id.keyObjects(store), inlineLimitBytes);
        this.bounds = new PartBounds(target.resources());
    }

    public KeyOutput keys() {
        return keys;
    }

    /** Those of the parts that have finished. */
    public synchronized int rows() {
        return (int) rows;
    }

    /** The part before must have all its entries. */
    public PartWriter nextPart(VectorEncoder encoder) {
        int index = parts++;
        ObjectWriter out = new ObjectWriter(store, id, index, index == 0 ? inlineLimitBytes : 0);
        return new PartWriter(this, index, out, lastPath, encoder);
    }

    synchronized void add(int part, Footer footer, ObjectWriter.Written written, Map<Integer, Bounds> streams) {
        rows += footer.rows();
        bytes += written.bytes();
        Limits.checkRun(rows, part + 1);
        lastWritten = written;
        partRows.set(part, footer.rows());
        firstPaths.copy(part, footer.keys().paths(), 0);
        sections.set(part, written.footerOffset, written.footerLength);
        bounds.add(part, footer.zones(), streams);
    }

    /** Call it once every part has finished. Null if there was none. */
    public @Nullable RunRef finish() {
        RunRef ref = null;
        if (parts > 0) {
            ObjectWriter.Written root = parts == 1 ? Objects.requireNonNull(lastWritten) : writeManifest();
            long total = parts == 1 ? bytes : bytes + root.bytes();
            byte[] inline = root.inlineBytes;
            KeyRef index = keys.finish((int) rows, inline == null ? 0 : inlineLimitBytes - inline.length);
            if (inline != null && index != null && index.inline() == null) {
                storeOnlyPart(inline);
                inline = null;
            }
            ref = new RunRef(id, (int) rows, parts, total, root.footerOffset, root.footerLength, inline, index);
        }
        isSettled = true;
        return ref;
    }

    /** A run is inline with its keys or not at all. */
    private void storeOnlyPart(byte[] part) {
        try (Upload upload = store.upload(id.partName(0))) {
            upload.write(ByteBuffer.wrap(part));
            upload.finish();
        }
    }

    private ObjectWriter.Written writeManifest() {
        VectorEncoder encoder = new VectorEncoder();
        int[] starts = new int[parts + 1];
        for (int part = 0; part < parts; part++) {
            starts[part + 1] = starts[part] + (int) partRows.get(part);
        }
        firstPaths.set(parts, lastPath.bytes, 0, lastPath.size);
        int[] codes = bounds.streamCodes();
        try (ObjectWriter out = new ObjectWriter(store, id, RunFormat.MANIFEST, 0)) {
            for (int stream = 0; stream < codes.length; stream++) {
                bounds.takeNext(codes[stream], parts).writeTo(parts, encoder, out.section());
                out.endSection(sections, parts + stream);
            }
            return out.finish(new Footer(starts, new KeyZones(firstPaths), codes, sections, parts), encoder, false);
        }
    }

    @Override
    public void close() {
        bounds.close();
        keys.close();
        if (isSettled || (parts == 0 && keys.objectNames().isEmpty())) {
            return;
        }
        isSettled = true;
        try {
            store.delete(Stream.concat(
                            IntStream.range(RunFormat.MANIFEST, parts).mapToObj(part -> id.partName(part)),
                            keys.objectNames().stream())
                    .toList());
        } catch (LedgerlineException e) {
            LOG.warn("The unfinished run {} is left for cleanup to delete: {}", id, e.detail());
        }
    }
}
