package dev.ledgerline.core.run.lookup;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.ShortBytes;
import java.util.Arrays;

/**
 * Finds a path's page within a segment. Between each two pages stands the shortest start of the second one's first
 * path that is above the first one's last. What all of these share is kept once, which leaves a few bytes a page.
 */
public final class PageKeys implements Retained {
    /** The shared start, and then the rest of each separator. */
    private final byte[] text;
    /** Where the shared start and each separator end. */
    private final int[] ends;

    private PageKeys(byte[] text, int[] ends) {
        this.text = text;
        this.ends = ends;
    }

    /** From one or more ascending separators. */
    public static PageKeys of(BytesVector separators) {
        byte[] data = separators.data;
        int last = separators.size - 1;
        int shared = ShortBytes.sharedPrefix(
                data, separators.start(0), separators.length(0), data, separators.start(last), separators.length(last));
        ByteSink text = new ByteSink(shared);
        int[] ends = new int[separators.size + 1];
        text.write(data, separators.start(0), shared);
        ends[0] = text.size;
        for (int i = 0; i <= last; i++) {
            text.write(data, separators.start(i) + shared, separators.length(i) - shared);
            ends[i + 1] = text.size;
        }
        return new PageKeys(Arrays.copyOf(text.bytes, text.size), ends);
    }

    /** The only page of the segment that can hold the path. */
    public int pageOf(byte[] path, int offset, int length) {
        int shared = ends[0];
        int order = ShortBytes.compare(path, offset, Math.min(length, shared), text, 0, shared);
        int low = 0;
        int high = ends.length - 1;
        if (order != 0) {
            return order < 0 ? low : high;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            int start = ends[middle];
            if (ShortBytes.compare(text, start, ends[middle + 1] - start, path, offset + shared, length - shared)
                    <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public long retainedBytes() {
        return 56 + text.length + 4L * ends.length;
    }

    public void writeTo(ByteSink out) {
        for (int i = 0; i < ends.length; i++) {
            out.writeVarint(i == 0 ? ends[0] : ends[i] - ends[i - 1]);
        }
        out.write(text, 0, text.length);
    }

    public static PageKeys readFrom(ByteSource in, int pages) {
        int[] ends = new int[pages];
        int end = 0;
        for (int i = 0; i < pages; i++) {
            end += in.readCount(RunFormat.MAX_PATH_BYTES);
            ends[i] = end;
        }
        int start = in.skip(end);
        return new PageKeys(Arrays.copyOfRange(in.bytes, start, start + end), ends);
    }
}
