package dev.ledgerline.core.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Hashes;
import dev.ledgerline.core.run.codec.Limits;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.ShortBytes;
import dev.ledgerline.core.run.codec.ValueDictionary;
import dev.ledgerline.core.run.codec.VectorEncoder;
import dev.ledgerline.core.run.lookup.KeyFilter;
import dev.ledgerline.core.run.lookup.KeyZones;
import dev.ledgerline.core.run.lookup.PageKeys;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes one part's entries: the pages a segment at a time, and at the end their filters and indexes, which so lie
 * side by side. Not thread-safe.
 */
public final class EntryWriter {
    private static final int FULL_DICTIONARY_BYTES = 512 << 10;

    private final ObjectWriter out;
    private final ValueDictionary partitions = new ValueDictionary();
    private final PageIndex pageIndex = new PageIndex(1);
    private final BytesVector segmentPaths = new BytesVector();
    private final List<KeyFilter> filters = new ArrayList<>();
    private final List<PageKeys> pageKeys = new ArrayList<>();

    // The open segment.
    private final ByteSink pages = new ByteSink(512);
    private final LongVector pageEnds = new LongVector();
    private final LongVector hashes = new LongVector();
    private final BytesVector separators = new BytesVector();

    private final ByteSink lastPath;
    private long lastModificationTime;
    private int rows;

    /** @param lastPath the last path of the part before, or nothing; it is kept up to date */
    EntryWriter(ObjectWriter out, ByteSink lastPath) {
        this.out = out;
        this.lastPath = lastPath;
    }

    public int rows() {
        return rows;
    }

    public boolean isFull() {
        return rows == RunFormat.PART_ROWS || partitions.values().dataBytes > FULL_DICTIONARY_BYTES;
    }

    /** Starts a row; {@link #endRow} follows. */
    public void beginRow(byte[] path, int offset, int length) {
        int prefix = ShortBytes.sharedPrefix(lastPath.bytes, 0, lastPath.size, path, offset, length);
        if (prefix == length
                || (prefix < lastPath.size
                        && Byte.compareUnsigned(path[offset + prefix], lastPath.bytes[prefix]) < 0)) {
            throw new IllegalArgumentException("Paths must ascend, but '" + new String(path, offset, length, UTF_8)
                    + "' follows '" + new String(lastPath.bytes, 0, lastPath.size, UTF_8) + "'");
        }
        int suffix = 0;
        if (rows % RunFormat.PAGE_ROWS == 0) {
            beginPage(path, offset, length, prefix + 1);
            prefix = 0;
        } else {
            suffix = sharedSuffix(path, offset + length, Math.min(length, lastPath.size) - prefix);
        }
        pages.writeVarint(prefix);
        pages.writeVarint(suffix);
        pages.writeVarint(length - prefix - suffix);
        pages.write(path, offset + prefix, length - prefix - suffix);
        hashes.set(hashes.size, Hashes.of(path, offset, length));
        lastPath.size = 0;
        lastPath.write(path, offset, length);
    }

    public void endRow(long size, long modificationTime, int flags, BytesVector partitionTexts, int text) {
        Limits.checkEntry(lastPath.size, partitionTexts.lengths[text]);
        int partition = partitions.idOf(partitionTexts.data, partitionTexts.starts[text], partitionTexts.lengths[text]);
        pages.writeVarint(size);
        pages.writeZigzag(modificationTime - lastModificationTime);
        pages.writeVarint(partition << RunFormat.FLAG_BITS | (flags & RowBatch.ALL_FLAGS));
        lastModificationTime = modificationTime;
        if (++rows % RunFormat.SEGMENT_ROWS == 0) {
            endSegment();
        }
    }

    /** Writes what is left and the leading sections, and returns the segments' key ranges. */
    KeyZones finish(Extents sections, VectorEncoder encoder) {
        if (hashes.size > 0) {
            endSegment();
        }
        out.writeSection(sections, PartSections.PAGE_INDEX, pageIndex::writeTo);
        new PartitionDictionary(partitions.values()).writeTo(encoder, out.section());
        out.endSection(sections, PartSections.PARTITION_DICTIONARY);
        for (int segment = 0; segment < filters.size(); segment++) {
            out.writeSection(sections, PartSections.filter(segment), filters.get(segment)::writeTo);
        }
        for (int segment = 0; segment < pageKeys.size(); segment++) {
            out.writeSection(sections, PartSections.pageKeys(segment, filters.size()), pageKeys.get(segment)::writeTo);
        }
        segmentPaths.set(segmentPaths.size, lastPath.bytes, 0, lastPath.size);
        return new KeyZones(segmentPaths);
    }

    private int sharedSuffix(byte[] path, int end, int most) {
        byte[] last = lastPath.bytes;
        int shared = 0;
        while (shared + Long.BYTES <= most) {
            long difference = LittleEndian.getLong(path, end - shared - Long.BYTES)
                    ^ LittleEndian.getLong(last, lastPath.size - shared - Long.BYTES);
            if (difference != 0) {
                return shared + Long.numberOfLeadingZeros(difference) / Byte.SIZE;
            }
            shared += Long.BYTES;
        }
        while (shared < most && path[end - shared - 1] == last[lastPath.size - shared - 1]) {
            shared++;
        }
        return shared;
    }

    private void beginPage(byte[] path, int offset, int length, int separatorLength) {
        if (hashes.size == 0) {
            segmentPaths.set(segmentPaths.size, path, offset, length);
        } else {
            pageEnds.set(pageEnds.size, pages.size);
            separators.set(separators.size, path, offset, separatorLength);
        }
        lastModificationTime = 0;
    }

    private void endSegment() {
        pageEnds.set(pageEnds.size, pages.size);
        int start = 0;
        for (int page = 0; page < pageEnds.size; page++) {
            int end = (int) pageEnds.get(page);
            out.section().write(pages.bytes, start, end - start);
            pageIndex.add(out.offset(), out.endSection());
            start = end;
        }
        filters.add(KeyFilter.of(hashes.values, hashes.size));
        // Only the last segment can have a single page, which needs no keys.
        if (separators.size > 0) {
            pageKeys.add(PageKeys.of(separators));
        }
        pages.size = 0;
        pageEnds.clear();
        hashes.clear();
        separators.clear();
    }
}
