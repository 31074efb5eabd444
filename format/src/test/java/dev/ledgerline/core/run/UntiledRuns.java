package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.run.codec.VectorEncoder;
import dev.ledgerline.core.run.lookup.KeyZones;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a run of one part as version 2 did: a section for each stream and block. It marks no suspect rows. */
final class UntiledRuns {
    private UntiledRuns() {}

    static Run write(RunFixture fixture, List<Row> rows, int blockRows) {
        RowBatch batch = Row.batchOf(rows);
        RunId id = RunId.random(7, fixture.resources.platform());
        VectorEncoder encoder = new VectorEncoder();
        int[] starts = IntStream.rangeClosed(0, RunFormat.groups(rows.size(), blockRows))
                .map(block -> Math.min(rows.size(), block * blockRows))
                .toArray();
        try (ObjectWriter out = new ObjectWriter(fixture.store, id, 0, 0)) {
            EntryWriter entries = new EntryWriter(out, new ByteSink(0));
            for (int row = 0; row < batch.rows(); row++) {
                entries.beginRow(
                        batch.paths().data,
                        batch.paths().start(row),
                        batch.paths().length(row));
                entries.endRow(
                        batch.sizes().get(row),
                        batch.modificationTimes().get(row),
                        (int) batch.flags().get(row),
                        batch.partitionValues(),
                        row);
            }
            Extents sections = new Extents(0);
            KeyZones keys = entries.finish(sections, encoder);
            int leading = PartSections.leading(keys.zones());
            for (int i = 0; i < batch.streams().size(); i++) {
                writeStream(batch.vector(batch.streams().get(i)), starts, out, sections, leading + i);
            }
            int[] codes = batch.streams().stream().mapToInt(StreamId::code).toArray();
            ObjectWriter.Written written =
                    out.finish(new Footer(2, starts, keys, codes, sections, leading, Strips.NONE), encoder, false);
            return fixture.runs.open(new RunRef(
                    id, rows.size(), 1, written.bytes(), written.footerOffset, written.footerLength, null, null));
        }
    }

    private static void writeStream(Vector values, int[] starts, ObjectWriter out, Extents sections, int section) {
        int blocks = starts.length - 1;
        VectorEncoder encoder = new VectorEncoder();
        Bounds bounds = Bounds.empty(values.kind(), blocks);
        Extents extents = new Extents(blocks);
        for (int block = 0; block < blocks; block++) {
            int present = encoder.select(values, null, starts[block], starts[block + 1]);
            if (present > 0) {
                encoder.write(values, out.section());
                bounds.widen(block, values, encoder.extremes(values), present == starts[block + 1] - starts[block]);
                out.endSection(extents, block);
            }
        }
        if (blocks == 1) {
            sections.set(section, extents.offset(0), extents.length(0));
        } else {
            bounds.writeTo(blocks, encoder, out.section());
            extents.writeTo(blocks, out.section());
            out.endSection(sections, section);
        }
    }
}
