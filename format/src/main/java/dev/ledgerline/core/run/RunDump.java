package dev.ledgerline.core.run;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.keys.KeyObjects;
import dev.ledgerline.core.keys.RunKeys;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.run.lookup.KeyZones;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Prints runs and their objects for people, a line at a time. The layout is not for programs to rely on. */
public final class RunDump {
    private static final int ROWS_AT_ONCE = 256;

    private final Consumer<String> lines;
    private final int mostRows;

    /** @param mostRows how many rows to print in full, from the first */
    public RunDump(Consumer<String> lines, int mostRows) {
        this.lines = lines;
        this.mostRows = mostRows;
    }

    /** Prints a whole run, stored or inline. */
    public void run(Run run) {
        lines.accept("run " + run.ref());
        if (run.hasManifest()) {
            manifest(run);
        } else {
            part(run);
        }
        run.keys().describe(lines);
        rows(run);
    }

    /**
     * Prints a part, a manifest or an object of keys, and needs no other object. What was printed before damage is met stays printed.
     *
     * @param name a name for which {@link RunId#ofObject} is not null
     */
    public void object(Store store, String name) {
        RunId id = RunId.ofObject(name);
        // A claim's objects have second copies.
        String suffix = name.substring(name.lastIndexOf('.') + 1).replaceFirst("-copy$", "");
        if (id != null && suffix.matches(KeyObjects.SUFFIX + "\\d{1,7}")) {
            RunKeys.describe(
                    id.keyObjects(store, any -> name),
                    Integer.parseInt(suffix.substring(KeyObjects.SUFFIX.length())),
                    lines);
            return;
        }
        boolean isManifest = suffix.equals(RunFormat.MANIFEST_SUFFIX);
        if (id == null || !(isManifest || suffix.matches("\\d{1,7}"))) {
            throw LedgerlineException.badRequest(name + " is not the name of a run's part or manifest.");
        }
        long size = store.size(name);
        int length = footerLength(store, name, size);
        int part = isManifest ? RunFormat.MANIFEST : Integer.parseInt(suffix);
        RunObject object = StoredObject.named(name, id, part, store);
        Footer footer = object.readFooter(size - length, length);
        RunRef ref =
                new RunRef(id, footer.rows(), isManifest ? footer.zones() : 1, size, size - length, length, null, null);
        Run alone = new Run(ref, any -> object, ref.openKeys(id.keyObjects(store), null));
        lines.accept((isManifest ? "manifest" : "part " + part) + " of run " + id + ": " + footer.rows() + " rows, "
                + size + " bytes, format " + footer.version());
        if (isManifest) {
            manifest(alone);
        } else {
            part(alone);
            rows(alone);
        }
    }

    private static int footerLength(Store store, String name, long size) {
        if (size < Footer.TRAILER_BYTES) {
            throw size < 0 ? CorruptException.missing(name) : CorruptException.shorterThan(name, Footer.TRAILER_BYTES);
        }
        byte[] trailer = new byte[Footer.TRAILER_BYTES];
        store.read(name, size - trailer.length, trailer, 0, trailer.length);
        if (LittleEndian.getInt(trailer, Integer.BYTES) != RunFormat.MAGIC) {
            throw new CorruptException(name, "it does not end as a run's objects do, so it may be cut short");
        }
        return LittleEndian.getInt(trailer, 0);
    }

    private void manifest(Run run) {
        Footer manifest = run.manifest();
        paths(manifest.keys());
        for (int part = 0; part < run.partCount(); part++) {
            long bytes = manifest.sections().offset(part) + manifest.sections().length(part);
            lines.accept("  part " + part + ": " + run.partRows(part) + " rows, " + bytes + " bytes, from "
                    + show(manifest.keys().paths(), part));
        }
        for (StreamId stream : run.streams()) {
            lines.accept("  " + stream + ": " + show(run.bounds(stream)));
        }
    }

    private void part(Run run) {
        Part part = run.part(0);
        paths(part.segments());
        lines.accept("  segments: " + part.segments().zones() + ", blocks: " + part.blockCount()
                + ", distinct partition values: " + part.partitionDictionary().size);
        BlockReader reader = new BlockReader();
        for (List<StreamId> band : Band.divide(part.streams())) {
            Map<Long, Long> lengths = new HashMap<>();
            for (StreamId stream : band) {
                Vector values = stream.kind().newVector();
                for (int block = 0; block < part.blockCount(); block++) {
                    reader.read(part, stream, block, values);
                    part.visitBlock(stream, block, lengths::put);
                }
                lines.accept("  " + stream + ": " + show(part.bounds(stream)));
            }
            lines.accept("  band " + Band.numberOf(band.get(0)) + ": "
                    + lengths.values().stream().mapToLong(Long::longValue).sum() + " bytes");
        }
    }

    private void paths(KeyZones keys) {
        lines.accept("  paths: " + show(keys.paths(), 0) + " to " + show(keys.paths(), keys.zones()));
    }

    private void rows(Run run) {
        int count = Math.min(mostRows, run.rows());
        BlockReader reader = new BlockReader();
        RowBatch batch = new RowBatch();
        for (int first = 0; first < count; first += batch.rows()) {
            int[] rows = IntStream.range(first, Math.min(count, first + ROWS_AT_ONCE))
                    .toArray();
            batch.clear();
            reader.readRows(run, rows, 0, rows.length, batch);
            for (int row = 0; row < rows.length; row++) {
                lines.accept("  row " + rows[row] + ": " + show(batch, row));
            }
        }
        if (count < run.rows()) {
            lines.accept("  rows not shown: " + (run.rows() - count));
        }
    }

    private static String show(RowBatch batch, int row) {
        StringJoiner line = new StringJoiner(" ")
                .add(show(batch.paths(), row))
                .add("size=" + batch.sizes().get(row))
                .add("modificationTime=" + batch.modificationTimes().get(row))
                .add("flags=" + batch.flags().get(row))
                .add("partitionValues=" + show(batch.partitionValues(), row));
        for (StreamId stream : batch.streams()) {
            if (batch.vector(stream).isPresent(row)) {
                line.add(stream + "=" + show(batch.vector(stream), row));
            }
        }
        return line.toString();
    }

    private static String show(Bounds zones) {
        Bounds all = zones.summary();
        if (!all.lowest().isPresent(0)) {
            return "all missing";
        }
        return show(all.lowest(), 0) + " to " + show(all.highest(), 0) + (all.isComplete(0) ? "" : ", some missing");
    }

    /** Users' text is quoted, and loses the power to break a line or steer a terminal. */
    private static String show(Vector vector, int row) {
        if (vector.kind() != Kind.BYTES) {
            return vector.text(row);
        }
        StringBuilder text = new StringBuilder("'");
        vector.text(row).chars().forEach(letter -> {
            boolean needsEscape = Character.isISOControl(letter) || letter == '\'' || letter == '\\';
            text.append(needsEscape ? "\\x%02x".formatted(letter) : String.valueOf((char) letter));
        });
        return text.append('\'').toString();
    }
}
