package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.codec.Checks.check;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.VectorEncoder;
import dev.ledgerline.core.run.lookup.KeyZones;
import java.util.Arrays;
import java.util.List;

/**
 * The table of contents at the end of a part or of a manifest.
 *
 * <p>A part's zones are its blocks, its key zones are its segments, and its leading sections index the entries. A
 * manifest's zones and key zones are the parts, and its leading sections are the parts' footers. In both, one section
 * for each stream follows the leading ones. A part also lists its strips of tiles.
 */
public final class Footer implements Retained {
    /** Footer length, magic number and checksum. */
    static final int TRAILER_BYTES = 12;

    private static final int LAST_VERSION_WITHOUT_TILES = 2;

    /** Each zone's first row, and then the number of rows. */
    private final int[] zoneStarts;

    private final int version;
    private final KeyZones keys;
    private final int[] streamCodes;
    private final Extents sections;
    private final int leadingSections;
    private final Strips strips;

    /** Whose footer it is. Every format version starts this way. */
    record Identity(int version, RunId run, int part) {
        void writeTo(ByteSink out) {
            out.writeByte(version);
            out.writeVarint(run.bornSlot());
            out.writeLong(run.high());
            out.writeLong(run.low());
            out.writeZigzag(part);
        }

        static Identity readFrom(ByteSource in) {
            return new Identity(
                    in.readByte(), new RunId(in.readVarint(), in.readLong(), in.readLong()), (int) in.readZigzag());
        }
    }

    Footer(int[] zoneStarts, KeyZones keys, int[] streamCodes, Extents sections, int leadingSections) {
        this(RunFormat.VERSION, zoneStarts, keys, streamCodes, sections, leadingSections, Strips.NONE);
    }

    Footer(
            int version,
            int[] zoneStarts,
            KeyZones keys,
            int[] streamCodes,
            Extents sections,
            int leadingSections,
            Strips strips) {
        this.strips = strips;
        this.version = version;
        this.zoneStarts = zoneStarts;
        this.keys = keys;
        this.streamCodes = streamCodes;
        this.sections = sections;
        this.leadingSections = leadingSections;
    }

    int version() {
        return version;
    }

    /** Whether the writer marked suspect rows. If not, any row may be one. */
    boolean hasMarks() {
        return version > 1;
    }

    /** If not, each stream has a section for each block. */
    public boolean hasTiles() {
        return version > LAST_VERSION_WITHOUT_TILES;
    }

    Strips strips() {
        return strips;
    }

    boolean mayHaveSuspects() {
        return !hasMarks() || sectionOf(StreamId.SUSPECTS) >= 0;
    }

    int rows() {
        return zoneStarts[zones()];
    }

    int zones() {
        return zoneStarts.length - 1;
    }

    int zoneStart(int zone) {
        return zoneStarts[zone];
    }

    int zoneRows(int zone) {
        return zoneStarts[zone + 1] - zoneStarts[zone];
    }

    int zoneOf(int row) {
        int position = Arrays.binarySearch(zoneStarts, row);
        return position >= 0 ? position : -position - 2;
    }

    KeyZones keys() {
        return keys;
    }

    Extents sections() {
        return sections;
    }

    /** The number of a stream's section, or -1 if no row has a value for it. */
    int sectionOf(StreamId stream) {
        int position = Arrays.binarySearch(streamCodes, stream.code());
        return position < 0 ? -1 : leadingSections + position;
    }

    /** Enough to read the entries. In a wide table, the rest is nearly all of it. */
    Footer withoutStreams() {
        return new Footer(
                version, zoneStarts, keys, new int[0], sections.first(leadingSections), leadingSections, Strips.NONE);
    }

    public int[] streamCodes() {
        return streamCodes;
    }

    List<StreamId> streams() {
        return Arrays.stream(streamCodes)
                .filter(StreamId::isKnown)
                .mapToObj(StreamId::ofCode)
                .toList();
    }

    @Override
    public long retainedBytes() {
        return 96
                + 4L * (zoneStarts.length + streamCodes.length)
                + keys.retainedBytes()
                + sections.retainedBytes()
                + strips.retainedBytes();
    }

    void writeTo(VectorEncoder encoder, ByteSink out) {
        writeAscending(zoneStarts, out);
        encoder.writeAll(keys.paths(), keys.paths().size, out);
        writeAscending(streamCodes, out);
        sections.writeTo(leadingSections + streamCodes.length, out);
        if (hasTiles()) {
            strips.writeTo(out);
        }
    }

    static Footer readFrom(ByteSource in, int version, boolean isManifest) {
        int[] zoneStarts =
                readAscending(in, RunFormat.MAX_PARTS + 1, isManifest ? RunFormat.PART_ROWS : RunFormat.BLOCK_ROWS);
        int zones = zoneStarts.length - 1;
        check(zones > 0 && zoneStarts[0] == 0, "there are no rows");
        check(isManifest || zoneStarts[zones] <= RunFormat.PART_ROWS, "a part has too many rows");
        int keyZones = isManifest ? zones : RunFormat.groups(zoneStarts[zones], RunFormat.SEGMENT_ROWS);
        KeyZones keys = KeyZones.readFrom(in, keyZones);
        int[] streamCodes = readAscending(in, in.remaining(), Integer.MAX_VALUE);
        int leading = isManifest ? zones : PartSections.leading(keyZones);
        Extents sections = Extents.readFrom(in, leading + streamCodes.length);
        Strips strips = version > LAST_VERSION_WITHOUT_TILES ? Strips.readFrom(in) : Strips.NONE;
        return new Footer(version, zoneStarts, keys, streamCodes, sections, leading, strips);
    }

    static void writeAscending(int[] numbers, ByteSink out) {
        out.writeVarint(numbers.length);
        for (int i = 0; i < numbers.length; i++) {
            out.writeVarint(i == 0 ? numbers[0] : numbers[i] - numbers[i - 1]);
        }
    }

    static int[] readAscending(ByteSource in, int mostNumbers, int longestStep) {
        int[] numbers = new int[in.readCount(Math.min(mostNumbers, in.remaining()))];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = (i == 0 ? 0 : numbers[i - 1]) + in.readCount(longestStep);
            check(i == 0 || numbers[i] > numbers[i - 1], "a list does not ascend");
        }
        return numbers;
    }
}
