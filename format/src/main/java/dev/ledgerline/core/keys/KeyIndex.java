package dev.ledgerline.core.keys;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The keys of one column in one run, as {@link KeyHash} values. Any method may read the store. Thread-safe. */
public final class KeyIndex {
    private final RunKeys keys;
    /** Null if no row has keys. */
    private final Directory.@Nullable Column column;

    KeyIndex(RunKeys keys, Directory.@Nullable Column column) {
        this.keys = keys;
        this.column = column;
    }

    /** Whether any row came with keys, if only with an empty list. */
    public boolean exists() {
        return column != null;
    }

    /** The number of postings, those of dead rows included. */
    public long count() {
        return column == null ? 0 : column.postings();
    }

    /** The rows whose keys are not known. The caller must not change it. */
    public RoaringBitmap rowsWithoutKeys() {
        return column == null ? RoaringBitmap.bitmapOfRange(0, keys.rows) : keys.bitmap(column.rowsWithoutKeys());
    }

    public KeyCursor cursor() {
        return new KeyCursor(keys, column == null ? new Directory.Column(0, 0, Extent.NONE, List.of()) : column);
    }

    /** The rows, dead or alive, that have one of these hashes, which must ascend. */
    public RoaringBitmap rowsWith(long[] hashes) {
        return cursor().rowsWith(hashes);
    }

    int rows() {
        return keys.rows;
    }

    long bytes() {
        return column == null ? 0 : column.bytes();
    }

    /** Visits what looking up these hashes will probably read. */
    void visitReads(long[] hashes, Consumer<Extent> visitor) {
        if (column == null) {
            return;
        }
        if (column.rowsWithoutKeys().length() > 0) {
            visitor.accept(column.rowsWithoutKeys());
        }
        Extent last = Extent.NONE;
        for (long hash : hashes) {
            int group = column.groupOf(hash);
            if (group < column.groups().size()) {
                int page = column.likelyPage(group, hash);
                Extent pages = column.groups().get(group).pages(page - 1, page + 2);
                if (!pages.equals(last)) {
                    visitor.accept(pages);
                }
                last = pages;
            }
        }
    }

    /** Checks that the postings ascend, are as many as stated, and belong to rows that have keys. */
    void verify() {
        long[] hashes = new long[PageShape.MAX_POSTINGS];
        int[] rows = new int[PageShape.MAX_POSTINGS];
        RoaringBitmap withoutKeys = rowsWithoutKeys();
        long postings = 0;
        long lastHash = -1;
        int lastRow = 0;
        for (KeyCursor cursor = cursor(); cursor.nextPage(); postings += cursor.pagePostings()) {
            cursor.decodePage(hashes, rows);
            for (int i = 0; i < cursor.pagePostings(); i++) {
                if (PostingWriter.compare(hashes[i], rows[i], lastHash, lastRow) <= 0) {
                    throw cursor.corrupt("its keys are out of order");
                }
                if (!withoutKeys.isEmpty() && withoutKeys.contains(rows[i])) {
                    throw cursor.corrupt("a key belongs to a row that is said to have none");
                }
                lastHash = hashes[i];
                lastRow = rows[i];
            }
        }
        if (postings != count()) {
            throw keys.corruptDirectory();
        }
    }
}
