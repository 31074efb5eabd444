package dev.ledgerline.core.keys;

import dev.ledgerline.core.store.CorruptException;
import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;

/**
 * Moves forward through a column's postings, in the order of hash and then row, dead rows included. It begins before the
 * first. A far seek costs one small read, and short steps read ever further ahead. Not thread-safe.
 */
public final class KeyCursor {
    private static final int MOST_PAGES_AHEAD = 8;

    /** The most heap that a cursor holds. */
    public static final int BYTES = (MOST_PAGES_AHEAD + 2) * PageShape.PAGE_BYTES;

    /** A guess that is further off than this is due to keys that many files hold, so the search goes on by halves. */
    private static final int STEPS_FROM_GUESS = 2;

    private final RunKeys keys;
    private final Directory.Column column;
    private final Window window;
    private final PageDecoder page = new PageDecoder();
    private int group;
    private int pageNumber = -1;
    private int pagesAhead = 1;
    private long pagesRead;

    KeyCursor(RunKeys keys, Directory.Column column) {
        this.keys = keys;
        this.column = column;
        this.window = keys.newWindow();
    }

    /** Moves to the next posting, if there is one. */
    public boolean next() {
        return !isAtEnd() && (page.next() || nextPage());
    }

    /** Moves to the first posting from here on whose hash is not below {@code hash}, if there is one. */
    public boolean seek(long hash) {
        if (isAtEnd() || (Math.max(0, hash) > page.shape().lastHash() && !findPage(Math.max(0, hash)))) {
            return false;
        }
        page.skipTo(hash);
        return true;
    }

    public long hash() {
        return page.hash();
    }

    public int row() {
        return checked(page.row());
    }

    /** Passes these hashes, which must ascend, and returns the rows that have one of them. */
    public RoaringBitmap rowsWith(long[] hashes) {
        RoaringBitmap rows = new RoaringBitmap();
        for (int i = 0; i < hashes.length && seek(hashes[i]); ) {
            if (hash() == hashes[i]) {
                rows.add(row());
                next();
            } else {
                int found = Arrays.binarySearch(hashes, i + 1, hashes.length, hash());
                i = found < 0 ? -found - 1 : found;
            }
        }
        return rows;
    }

    public long pagesRead() {
        return pagesRead;
    }

    /** The postings of the current page, into arrays of {@link PageShape#MAX_POSTINGS}. Returns the cursor's place in them. */
    int decodePage(long[] hashes, int[] rows) {
        if (pagePostings() > column.postings()) {
            throw corrupt("its directory misstates the number of keys");
        }
        int position = page.decode(hashes, rows);
        int greatest = 0;
        for (int i = 0; i < pagePostings(); i++) {
            greatest = Math.max(greatest, rows[i]);
        }
        checked(greatest);
        return position;
    }

    int pagePostings() {
        return page.shape().postings();
    }

    /** Moves to the first posting of the next page, if there is one. */
    boolean nextPage() {
        if (!isAtEnd() && pageNumber + 1 == column.groups().get(group).pages()) {
            group++;
            pageNumber = -1;
        }
        if (!isAtEnd()) {
            open(pageNumber + 1);
        }
        return !isAtEnd();
    }

    CorruptException corrupt(String problem) {
        return keys.objects.corrupt(column.groups().get(group).extent(), problem);
    }

    private boolean isAtEnd() {
        return group == column.groups().size();
    }

    private int checked(int row) {
        if (row >= keys.rows) {
            throw corrupt("a key belongs to a row that the run lacks");
        }
        return row;
    }

    /** Opens the first page that does not end below {@code hash}. */
    private boolean findPage(long hash) {
        int found = column.groupOf(hash);
        pageNumber = found == group ? pageNumber : -1;
        pagesAhead = found > group + 1 ? 1 : pagesAhead;
        group = found;
        if (isAtEnd()) {
            return false;
        }
        int low = pageNumber + 1;
        int high = column.groups().get(group).pages() - 1;
        int guess = Math.max(low, column.likelyPage(group, hash));
        for (int step = 0; ; step++) {
            open(guess);
            boolean isBelow = page.shape().lastHash() < hash;
            if (!isBelow && (guess == low || page.shape().firstHash() < hash)) {
                return true;
            }
            low = isBelow ? guess + 1 : low;
            high = isBelow ? high : guess;
            guess = step >= STEPS_FROM_GUESS ? (low + high) >>> 1 : isBelow ? guess + 1 : guess - 1;
        }
    }

    private void open(int number) {
        Directory.Group pages = column.groups().get(group);
        Extent section = pages.pages(number, number + 1);
        if (!window.holds(section)) {
            boolean isNext = number == pageNumber + 1;
            pagesAhead = isNext ? Math.min(MOST_PAGES_AHEAD, 2 * pagesAhead) : 1;
            window.fill(pages.pages(isNext ? number : number - 1, number + 1 + pagesAhead));
        }
        pageNumber = number;
        pagesRead++;
        int start = window.open(section);
        if (start + section.length() > window.bytes.length - Long.BYTES
                || !page.open(window.bytes, start, section.length())
                || page.shape().lastHash() > pages.lastHash()
                || (number == pages.pages() - 1 && page.shape().lastHash() != pages.lastHash())) {
            throw corrupt("the page of keys at offset " + section.offset() + " is malformed");
        }
    }
}
