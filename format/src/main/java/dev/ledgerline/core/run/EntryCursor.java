package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.codec.Checks.check;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.MalformedException;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.ShortBytes;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Steps through a run's entries without allocating. What it returns is valid until it moves. Not thread-safe. */
public final class EntryCursor {
    /** Stays in a core's own cache between being read and being decoded. */
    private static final int LONGEST_READ_BYTES = 60 << 10;

    private static final int SHORT_DICTIONARY_BYTES = 4 << 10;

    private Run run;
    private @Nullable ChosenRows chosenRows;
    private final SectionReader sections;
    private final ByteSink pathBefore = new ByteSink(0);

    private @Nullable OpenPart open;
    private @Nullable BytesVector dictionary;

    /** One that is longer than what the cursor's owner has allowed for is left to the cache. */
    private @Nullable WeakReference<BytesVector> longDictionary;

    private final int mostDictionaryBytes;
    private ByteSource page = new ByteSource();
    /** Zero while no page is open. */
    private int pageEndRow;

    private int row = -1;
    private byte[] path = new byte[96];
    private int pathLength;
    private long size;
    private long modificationTime;
    private int partitionAndFlags;

    private record OpenPart(Part part, PageIndex pages) {}

    EntryCursor(Run run, @Nullable ChosenRows chosenRows, int readAheadBytes) {
        this.run = run;
        this.chosenRows = chosenRows;
        this.sections = new SectionReader(readAheadBytes);
        this.mostDictionaryBytes = SHORT_DICTIONARY_BYTES + readAheadBytes / 2;
    }

    /** Starts over on these rows of any run, as {@link Run#entries(RoaringBitmap)} would, but keeps its buffers. */
    public EntryCursor restart(Run other, RoaringBitmap rows) {
        run = other;
        longDictionary = null;
        chosenRows = chosenRows == null ? new ChosenRows(rows) : chosenRows.restart(rows);
        open = null;
        row = -1;
        pageEndRow = 0;
        return this;
    }

    /** Moves to the next row, if there is one. */
    public boolean advance() {
        int target = chosenRows != null ? chosenRows.take() : row + 1 < run.rows() ? row + 1 : ChosenRows.NONE;
        if (target == ChosenRows.NONE) {
            return false;
        }
        moveTo(target);
        return true;
    }

    /** Moves onto a row, in either direction. Chosen rows up to it are passed for good. */
    public void seek(int target) {
        moveTo(target);
        if (chosenRows != null) {
            chosenRows.passThrough(target);
        }
    }

    public int row() {
        return row;
    }

    /** The path is at the front of this array. */
    public byte[] pathBytes() {
        return path;
    }

    public int pathLength() {
        return pathLength;
    }

    public String path() {
        return new String(path, 0, pathLength, UTF_8);
    }

    /** Orders this row's path against another. */
    public int comparePath(byte[] other, int offset, int length) {
        return ShortBytes.compare(path, 0, pathLength, other, offset, length);
    }

    public long size() {
        return size;
    }

    public long modificationTime() {
        return modificationTime;
    }

    /** See {@link RowBatch#DATA_CHANGE} and its neighbours. */
    public int flags() {
        return partitionAndFlags & RowBatch.ALL_FLAGS;
    }

    /** The partition values of this row's part, as text. It is mostly the same object until the cursor leaves the part. */
    public BytesVector partitionDictionary() {
        BytesVector texts = dictionary != null || longDictionary == null ? dictionary : longDictionary.get();
        if (texts == null) {
            texts = part().partitionDictionary();
            if (chosenRows != null || texts.retainedBytes() <= mostDictionaryBytes) {
                dictionary = texts;
            } else {
                longDictionary = new WeakReference<>(texts);
            }
        }
        return texts;
    }

    /** This row's place in {@link #partitionDictionary()}. */
    public int partitionId() {
        int id = partitionAndFlags >>> RunFormat.FLAG_BITS;
        if (!partitionDictionary().isPresent(id)) {
            throw part().object.corrupt("a row's partition values are not in its dictionary");
        }
        return id;
    }

    /**
     * Moves to the first row of a page whose path is not below {@code key}, or else to the page's last row. If it is
     * inside that page already it goes on from there, so keys must ascend.
     *
     * @return the order of that row's path against the key
     */
    int seekInPage(int pageFirstRow, byte[] key, int offset, int length) {
        moveTo(Math.max(row, pageFirstRow));
        int order = comparePath(key, offset, length);
        while (order < 0 && row + 1 < pageEndRow) {
            moveTo(row + 1);
            order = comparePath(key, offset, length);
        }
        return order;
    }

    private Part part() {
        return open != null ? open.part() : run.part(run.partOf(row));
    }

    private void moveTo(int target) {
        try {
            if (target < row || target >= pageEndRow) {
                enterPageOf(target);
            }
            decodeThrough(target);
        } catch (MalformedException e) {
            pageEndRow = 0;
            throw part().object.corrupt(e);
        }
    }

    /** Moves onto the page's first row, which must be above the row that it left behind. */
    private void enterPageOf(int target) {
        pathBefore.size = 0;
        pathBefore.write(path, 0, target > row && pageEndRow > 0 ? pathLength : 0);
        openPageOf(target);
        decodeAnyRow();
        check(comparePath(pathBefore.bytes, 0, pathBefore.size) > 0, "pages are out of order");
    }

    private void openPageOf(int target) {
        pageEndRow = 0;
        OpenPart current = open;
        if (current == null || !current.part().contains(target)) {
            Part part = run.part(run.partOf(target));
            // A merge has a cursor open for each of up to thousands of runs.
            current = new OpenPart(chosenRows == null ? part.entriesOnly() : part, part.pageIndex());
            open = current;
            dictionary = null;
            longDictionary = null;
        }
        Part part = current.part();
        PageIndex pages = current.pages();
        int number = (target - part.firstRow()) / RunFormat.PAGE_ROWS;
        if (chosenRows != null && !sections.holds(part.object, pages.offset(number), pages.length(number))) {
            int last = lastPageToRead(current, number, chosenRows);
            sections.fill(part.object, pages.offset(number), pages.bytesThrough(number, last));
        }
        page = sections.open(part.object, pages.offset(number), pages.length(number), pages.bytesAfter(number));
        row = part.firstRow() + number * RunFormat.PAGE_ROWS - 1;
        pageEndRow = part.firstRow() + Math.min(part.rows(), (number + 1) * RunFormat.PAGE_ROWS);
        pathLength = 0;
        modificationTime = 0;
    }

    /** One read goes on through the segment for as long as wanted pages follow at short distances. */
    private static int lastPageToRead(OpenPart open, int first, ChosenRows rows) {
        Part part = open.part();
        int pageBytes = Math.max(1, open.pages().length(first));
        int stride = 1 + SectionReader.SHORT_STEP_BYTES / pageBytes;
        int furthest = Math.min(first + LONGEST_READ_BYTES / pageBytes - 1, first | (RunFormat.SEGMENT_PAGES - 1));
        int last = first;
        while (last < furthest) {
            int endRow = Math.min(part.rows(), (Math.min(furthest, last + stride) + 1) * RunFormat.PAGE_ROWS);
            int wanted = (rows.lastBelow(part.firstRow() + endRow) - part.firstRow()) / RunFormat.PAGE_ROWS;
            if (wanted <= last || open.pages().bytesThrough(first, wanted) > 2 * LONGEST_READ_BYTES) {
                break;
            }
            last = wanted;
        }
        return last;
    }

    private void decodeThrough(int target) {
        while (row < target) {
            int before = row;
            decodeUsualRows(target);
            if (row == before) {
                decodeAnyRow();
            }
        }
    }

    /**
     * The hot loop of every plan. It goes on while paths keep their length and differ in about the same place, as
     * those with a UUID do, and leaves any other row, and any fault, to {@link #decodeAnyRow}. The next row takes over
     * at most a word from each end of what is new in such a path, so only the last one is copied in full.
     */
    private void decodeUsualRows(int target) {
        byte[] bytes = page.bytes;
        byte[] text = path;
        int limit = page.limit;
        int at = page.position;
        int rowsLeft = target - row;
        int newAt = 0;
        int newStart = pathLength;
        int newEnd = 0;
        long sizeBytes = 0;
        int flags = 0;
        long time = modificationTime;
        for (; rowsLeft > 0; rowsLeft--) {
            int counts = LittleEndian.getInt(bytes, at);
            int start = counts & 0xFF;
            int end = start + (counts >>> 16 & 0xFF);
            int sizeAt = at + 3 + (counts >>> 16 & 0xFF);
            boolean fits = (counts & 0x808080) == 0 && end + (counts >>> 8 & 0xFF) == pathLength && sizeAt < limit;
            boolean covers = end - start >= Long.BYTES && start < newStart + Long.BYTES && end >= newEnd - Long.BYTES;
            if (!fits || !covers || counts >>> 24 <= (text[start] & 0xFF)) {
                break;
            }
            long sizeWord = LittleEndian.getLong(bytes, sizeAt);
            int timeAt = sizeAt + ByteSource.varintLength(sizeWord);
            if (timeAt > sizeAt + Long.BYTES || timeAt >= limit) {
                break;
            }
            long timeWord = LittleEndian.getLong(bytes, timeAt);
            int timeLength = ByteSource.varintLength(timeWord);
            int flagsByte = (byte) (timeWord >>> (timeLength * Byte.SIZE));
            if (timeLength >= Long.BYTES || flagsByte < 0 || timeAt + timeLength >= limit) {
                break;
            }
            newAt = at + 3;
            newStart = start;
            newEnd = end;
            LittleEndian.putLong(text, end - Long.BYTES, LittleEndian.getLong(bytes, sizeAt - Long.BYTES));
            LittleEndian.putLong(text, start, LittleEndian.getLong(bytes, newAt));
            sizeBytes = sizeWord;
            time += ByteSource.fromZigzag(ByteSource.varintIn(timeWord));
            flags = flagsByte;
            at = timeAt + timeLength + 1;
        }
        if (newEnd > 0) {
            System.arraycopy(bytes, newAt, text, newStart, newEnd - newStart);
            size = ByteSource.varintIn(sizeBytes);
            modificationTime = time;
            partitionAndFlags = flags;
            page.position = at;
            row = target - rowsLeft;
        }
    }

    private void decodeAnyRow() {
        decodePath();
        size = page.readVarint();
        modificationTime += page.readZigzag();
        partitionAndFlags = page.readCount(Integer.MAX_VALUE);
        row++;
    }

    /** The start and the end that a path shares with the one before are in place already, or need one move. */
    private void decodePath() {
        int prefix = page.readCount(pathLength);
        int suffix = page.readCount(pathLength - prefix);
        int middle = page.readCount(RunFormat.MAX_PATH_BYTES - prefix - suffix);
        int length = prefix + middle + suffix;
        int replaced = prefix < pathLength ? path[prefix] & 0xFF : -1;
        if (length != pathLength) {
            if (length > path.length) {
                path = Arrays.copyOf(path, length + length / 4);
            }
            System.arraycopy(path, pathLength - suffix, path, length - suffix, suffix);
            pathLength = length;
        }
        ShortBytes.copy(page.bytes, page.skip(middle), path, prefix, middle);
        check(length > prefix && (path[prefix] & 0xFF) > replaced, "paths are out of order");
    }
}
