package dev.ledgerline.core.sort;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.action.ActionDigest;
import dev.ledgerline.core.action.ActionParser;
import dev.ledgerline.core.action.ActionRows;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.action.ByteSearch;
import dev.ledgerline.core.run.RowBatch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Parses one slice of lines at a time, on any core, into rows that wait there until the sort takes them. */
final class SliceParser {
    static final int LEAST_LINES = 16;

    /** The JSON parser holds a string as characters, twice over, and again if it is the text of statistics. */
    private static final int BYTES_PER_BYTE_OF_A_LINE = 6;

    private final ActionSchema schema;

    private final int sliceBytes;
    private final int sliceLines;

    private @Nullable ActionParser parser;
    private int start;
    private int claimedBytes;
    private int[] lineEnds = new int[LEAST_LINES];
    private int lineCount;
    private long firstLine;
    private int longestLineBytes;
    private int mostLines;
    private int mostTextBytes;

    private long digest;
    private long pathDigest;
    private @Nullable LedgerlineException refusal;

    SliceParser(ActionSchema schema, int sliceBytes) {
        this.schema = schema;

        this.sliceBytes = sliceBytes;
        // Short lines need a limit too: one add with every statistic makes each row before it as wide as the table.
        this.sliceLines =
                Math.max(LEAST_LINES, sliceBytes / (5 * (schema.streams().size() + 8)));
    }

    /** The most that a lane holds while no line is longer than a slice. */
    long fullBytes() {
        return SortBuffer.footprint(sliceLines, schema.streams(), 2L * sliceBytes);
    }

    /** Takes the next slice of whole lines, and returns where it ends. */
    int claim(byte[] text, int from, int end, long line) {
        start = from;
        firstLine = line;
        lineCount = 0;
        longestLineBytes = 0;
        int at = from;
        while (at < end && at - from < sliceBytes && lineCount < sliceLines) {
            int lineEnd = ByteSearch.firstNewline(text, at, end);

            longestLineBytes = Math.max(longestLineBytes, lineEnd - at);
            if (lineCount == lineEnds.length) {
                lineEnds = Arrays.copyOf(lineEnds, 2 * lineCount);
            }
            lineEnds[lineCount++] = lineEnd;
            at = lineEnd + 1;
        }
        claimedBytes = at - from;
        mostLines = Math.max(mostLines, lineCount);
        mostTextBytes = Math.max(mostTextBytes, Math.min(at - from, 2 * sliceBytes));
        return at;
    }

    int lineCount() {
        return lineCount;
    }

    /** The heap held while parsing the claimed slice. */
    long bytes() {
        return SortBuffer.footprint(mostLines, schema.streams(), mostTextBytes)
                + (long) BYTES_PER_BYTE_OF_A_LINE * longestLineBytes;
    }

    /** The most that the claimed slice's rows take in empty buffers. */
    long copyBytes() {
        return SortBuffer.footprint(lineCount, schema.streams(), claimedBytes) + 2 * SortBuffer.EMPTY_BYTES;
    }

    /** Lets go of what earlier slices left. The claim stays. */
    void shrink() {
        parser = null;
        mostLines = lineCount;
        mostTextBytes = Math.min(claimedBytes, 2 * sliceBytes);
    }

    /** Whether the last slice had a line so long that its memory should not be kept for the next. */
    boolean hadLongLine() {
        return longestLineBytes > sliceBytes;
    }

    /** Ends the claim, once its rows have been taken, and lets go of everything. */
    void reset() {
        lineCount = 0;
        claimedBytes = 0;
        longestLineBytes = 0;
        shrink();
    }

    /** Keeps a refusal for {@link #check}, so that the first bad line is reported however the cores raced. */
    void parse(byte[] text) {
        adds().clear();
        removes().clear();
        try {
            for (int i = 0; i < lineCount; i++) {
                parser().parseLine(text, i == 0 ? start : lineEnds[i - 1] + 1, lineEnds[i], firstLine + i);
            }
            digest = ActionDigest.ofAdds(adds().batch())
                    + ActionDigest.ofRemoves(removes().batch());
            pathDigest = ActionDigest.ofPaths(adds().batch(), removes().batch());
        } catch (LedgerlineException e) {
            refusal = e;
        }
    }

    void check() {
        if (refusal != null) {
            throw refusal;
        }
    }

    ActionRows adds() {
        return parser().adds();
    }

    ActionRows removes() {
        return parser().removes();
    }

    long digest() {
        return digest;
    }

    long pathDigest() {
        return pathDigest;
    }

    boolean changesData() {
        return changesData(adds().batch()) || changesData(removes().batch());
    }

    private ActionParser parser() {
        if (parser == null) {
            parser = new ActionParser(schema);
        }
        return parser;
    }

    private static boolean changesData(RowBatch rows) {
        for (int row = 0; row < rows.rows(); row++) {
            if ((rows.flags().get(row) & RowBatch.DATA_CHANGE) != 0) {
                return true;
            }
        }
        return false;
    }
}
