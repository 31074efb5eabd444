package dev.ledgerline.core.keys;

import dev.ledgerline.api.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges one range of hashes from several indexes. Each round takes what all inputs hold up to the end of the page that
 * ends first, and sorts that. Unlike a heap, this costs a posting the same however many inputs there are. For one thread.
 */
final class PostingMerge {
    /** A writer's arrays and its object's buffer. */
    static final int OUTPUT_BYTES = 2 * ObjectOutput.BUFFER_BYTES;

    /** Its hash and row when decoded, and its place in the round, twice. */
    private static final int BYTES_PER_POSTING = 3 * Long.BYTES + Integer.BYTES;

    private static final int ROUNDS_PER_PAUSE = 128;

    /**
     * Some rows of an index.
     *
     * @param newRows for each row from {@code firstRow} on, its number in the output or -1; null keeps all as they are
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Input(KeyIndex index, int firstRow, int @Nullable [] newRows) {
        /** Passes over a row that is not among these. */
        void renumber(int row, int newRow) {
            if (newRows != null && row >= firstRow && row - firstRow < newRows.length) {
                newRows[row - firstRow] = newRow;
            }
        }
    }

    private final List<Source> sources = new ArrayList<>();
    private final LongSort sorter = new LongSort();
    private final int rowBits;
    private final long endHash;
    private long[] round = {};

    /** Covers the hashes {@code [firstHash, endHash)}, for an output of {@code rows}. */
    PostingMerge(List<Input> inputs, int rows, long firstHash, long endHash) {
        this.rowBits = Bits.width(rows);
        this.endHash = endHash;
        for (Input input : inputs) {
            Source source = new Source(input);
            if (source.cursor.seek(firstHash) && source.load()) {
                sources.add(source);
            }
        }
    }

    /** The most heap that reading an index takes. */
    static long inputBytes(KeyIndex index) {
        long postings = Math.min(index.count(), PageShape.MAX_POSTINGS);
        return postings * (BYTES_PER_POSTING + KeyCursor.BYTES / PageShape.MAX_POSTINGS) + PageShape.PAGE_BYTES / 8;
    }

    void writeTo(PostingWriter out, Runnable pause) {
        for (int rounds = 1; !sources.isEmpty(); rounds++) {
            writeRound(out);
            if (rounds % ROUNDS_PER_PAUSE == 0) {
                pause.run();
            }
        }
    }

    private void writeRound(PostingWriter out) {
        long base = KeyHash.END;
        for (Source source : sources) {
            base = Math.min(base, source.hashes[source.next]);
        }
        long limit = Long.MAX_VALUE - 1;
        for (Source source : sources) {
            limit = Math.min(limit, source.packed(source.end - 1, base));
        }
        int count = 0;
        for (Source source : sources) {
            count = source.take(base, limit, count);
        }
        if (sources.size() > 1) {
            sorter.sort(round, count, limit);
        }
        out.addAll(round, count, rowBits, base, 0);
        sources.removeIf(source -> source.next == source.end && !(source.nextPage() && source.load()));
    }

    private final class Source {
        final Input input;
        final KeyCursor cursor;
        final long[] hashes;
        final int[] rows;
        int next;
        int end;
        boolean isLastPage;

        Source(Input input) {
            this.input = input;
            this.cursor = input.index.cursor();
            this.hashes = new long[(int) Math.min(input.index.count(), PageShape.MAX_POSTINGS)];
            this.rows = new int[hashes.length];
        }

        /** A posting as one number, or the greatest number if its hash is too far above {@code base} for that. */
        long packed(int i, long base) {
            long distance = hashes[i] - base;
            return distance > Long.MAX_VALUE >>> rowBits ? Long.MAX_VALUE : distance << rowBits | rows[i];
        }

        /** Appends its postings up to {@code limit} to the round, and returns the round's new size. */
        int take(long base, long limit, int taken) {
            if (round.length < taken + end - next) {
                round = Arrays.copyOf(round, taken + taken / 4 + end - next);
            }
            long[] into = round;
            int count = taken;
            int i = next;
            for (; i < end && packed(i, base) <= limit; i++) {
                into[count++] = packed(i, base);
            }
            next = i;
            return count;
        }

        boolean nextPage() {
            return !isLastPage && cursor.nextPage();
        }

        /** Reads from the cursor's page on until some postings count, if any do. */
        boolean load() {
            do {
                next = cursor.decodePage(hashes, rows);
                end = cursor.pagePostings();
                isLastPage = hashes[end - 1] >= endHash;
                while (end > next && hashes[end - 1] >= endHash) {
                    end--;
                }
                if (input.newRows != null) {
                    renumber(input.firstRow, input.newRows);
                }
            } while (next == end && nextPage());
            return next < end;
        }

        /** Looks all rows up before it uses any, so that their cache misses overlap. */
        private void renumber(int firstRow, int[] newRows) {
            for (int i = next; i < end; i++) {
                int place = rows[i] - firstRow;
                rows[i] = place >= 0 && place < newRows.length ? newRows[place] : -1;
            }
            int kept = next;
            for (int i = next; i < end; i++) {
                int row = rows[i];
                hashes[kept] = hashes[i];
                rows[kept] = row;
                kept += ~row >>> 31;
            }
            end = kept;
        }
    }
}
