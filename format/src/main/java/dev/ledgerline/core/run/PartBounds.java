package dev.ledgerline.core.run;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.VectorEncoder;
import dev.ledgerline.core.store.Crc32c;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Every stream's bounds in every part of a run that is being written, until its manifest takes them. They grow with parts
 * times columns, so the older ones move to a spill. Not thread-safe.
 */
final class PartBounds implements AutoCloseable {
    private static final int PART_OF_CACHE = 16;

    /** About what a stream's bounds take before they hold anything, which no spill would free. */
    private static final int STREAM_BYTES = 512;

    /** A record's length and checksum. */
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Resources resources;
    private final Loan memory;

    /** Zone i of each is the part {@code heldParts.get(i)}. A stream stays a key once it has been seen. */
    private final SortedMap<Integer, Bounds> held = new TreeMap<>();

    private final List<Integer> heldParts = new ArrayList<>();
    private final List<Spilled> spilled = new ArrayList<>();
    private @Nullable Spill spill;

    PartBounds(Resources resources) {
        this.resources = resources;
        this.memory = resources.cache().newLoan();
    }

    /** Parts may come in any order. */
    void add(int part, int blocks, Map<Integer, Bounds> streams) {
        int zone = heldParts.size();
        heldParts.add(part);
        streams.forEach((code, bounds) ->
                held.computeIfAbsent(code, absent -> empty(code, 0)).cover(zone, bounds, 0, blocks));
        if (heldParts.size() > 1) {
            long bytes = held.values().stream().mapToLong(Bounds::retainedBytes).sum();
            boolean fits =
                    bytes <= resources.cache().capacityBytes() / PART_OF_CACHE + (long) STREAM_BYTES * held.size();
            memory.resize(fits ? bytes : 0);
            if (!fits) {
                spillHeld();
            }
        }
    }

    /** Ascending. */
    int[] streamCodes() {
        return held.keySet().stream().mapToInt(Integer::intValue).toArray();
    }

    /** A stream's bounds, with part i as zone i. Call it once for each of {@link #streamCodes}, in order. */
    Bounds takeNext(int code, int parts) {
        Bounds all = empty(code, parts);
        spilled.forEach(some -> some.copyNext(code, all));
        Bounds latest = Objects.requireNonNull(held.remove(code));
        latest.extendTo(heldParts.size());
        copy(latest, heldParts, all);
        return all;
    }

    @Override
    public void close() {
        memory.close();
        if (spill != null) {
            spill.close();
        }
    }

    private void spillHeld() {
        if (spill == null) {
            spill = resources.disk().newSpill();
        }
        spilled.add(new Spilled(
                (int) resources.platform().randomLong(),
                spill,
                "bounds-" + spilled.size(),
                List.copyOf(heldParts),
                held));
        held.replaceAll((code, bounds) -> empty(code, 0));
        heldParts.clear();
    }

    private static Bounds empty(int code, int zones) {
        return Bounds.empty(StreamId.ofCode(code).kind(), zones);
    }

    private static void copy(Bounds some, List<Integer> parts, Bounds all) {
        for (int zone = 0; zone < parts.size(); zone++) {
            all.cover(parts.get(zone), some, zone, zone + 1);
        }
    }

    /** Some parts' bounds, as one record for each stream in the order of their codes. */
    private static final class Spilled {
        private final Spill spill;
        private final String name;
        private final List<Integer> parts;
        private final BitSet codes = new BitSet();
        /** So that intact bytes of another spill fail their checksums. */
        private final int seed;

        private long offset;

        Spilled(int seed, Spill spill, String name, List<Integer> parts, SortedMap<Integer, Bounds> streams) {
            this.seed = seed;
            this.spill = spill;
            this.name = name;
            this.parts = parts;
            streams.keySet().forEach(codes::set);
            VectorEncoder encoder = new VectorEncoder();
            ByteSink body = new ByteSink(0);
            try (Upload out = spill.upload(name)) {
                streams.forEach((code, bounds) -> {
                    body.size = 0;
                    bounds.extendTo(parts.size());
                    bounds.writeTo(parts.size(), encoder, body);
                    out.write(ByteBuffer.allocate(HEADER_BYTES + body.size)
                            .putInt(body.size)
                            .putInt(Crc32c.of(body.bytes, 0, body.size) ^ code ^ seed)
                            .put(body.bytes, 0, body.size)
                            .flip());
                });
                out.finish();
            }
        }

        /** Does nothing for a stream that came only with later parts. */
        void copyNext(int code, Bounds all) {
            if (!codes.get(code)) {
                return;
            }
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
            spill.read(name, offset, header.array(), 0, HEADER_BYTES);
            int length = header.getInt();
            spill.requireIntact(length >= 0 && length <= RunFormat.MAX_SECTION_BYTES);
            byte[] body = new byte[length + ByteSource.SLACK_BYTES];
            spill.read(name, offset + HEADER_BYTES, body, 0, length);
            spill.requireIntact(header.getInt() == (Crc32c.of(body, 0, length) ^ code ^ seed));
            offset += HEADER_BYTES + length;
            ByteSource in = new ByteSource();
            in.wrap(body, 0, length);
            copy(Bounds.readFrom(in, StreamId.ofCode(code).kind(), parts.size()), parts, all);
        }
    }
}
