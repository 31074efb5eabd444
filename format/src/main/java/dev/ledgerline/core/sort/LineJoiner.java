package dev.ledgerline.core.sort;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.action.ActionParser;
import dev.ledgerline.core.action.ByteSearch;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.action.KeyStripper;
import org.jspecify.annotations.Nullable;

/** Turns text that was cut anywhere into whole lines. Only a line that spans a cut is copied. Not thread-safe. */
final class LineJoiner {
    /** Parsing a line whole takes nine times its size, so from here on its keys are sorted as they arrive. */
    private static final int LONG_LINE_BYTES = 256 << 10;

    private final Sorter sorter;
    private final JsonBuffer unfinished = new JsonBuffer(0);
    /** Has the unfinished line instead, once that proves long and may have keys. */
    private @Nullable KeyStripper stripper;

    private boolean hadLongLine;

    LineJoiner(Sorter sorter) {
        this.sorter = sorter;
    }

    static void checkLength(long lineBytes, long line) {
        if (lineBytes > ChangeBuilder.MAX_LINE_BYTES) {
            throw ActionParser.refusal(
                    ErrorCode.TOO_LARGE,
                    line,
                    "the line is longer than the limit of 2 MiB, not counting a list of keys. Write one action on each line.");
        }
    }

    void feed(byte[] text, int start, int end) {
        for (long at = start; at < end; at += ChangeBuilder.MAX_LINE_BYTES) {
            feedPiece(text, (int) at, (int) Math.min(end, at + ChangeBuilder.MAX_LINE_BYTES));
        }
    }

    /** No line within a piece is too long. */
    private void feedPiece(byte[] text, int start, int end) {
        int at = start;
        if (unfinished.size() > 0 || stripper != null) {
            at = ByteSearch.firstNewline(text, start, end);
            keep(text, start, at);
            if (at++ == end) {
                return;
            }
            flush();
        }
        int wholeEnd = end;
        while (wholeEnd > at && text[wholeEnd - 1] != '\n') {
            wholeEnd--;
        }
        sorter.parse(text, at, wholeEnd);
        keep(text, wholeEnd, end);
    }

    /** Ends the last line, which needs no newline. */
    void flush() {
        JsonBuffer line = stripper == null ? unfinished : stripper.finish();
        stripper = null;
        sorter.parse(line.array(), 0, line.size());
        unfinished.clear();
    }

    private void keep(byte[] text, int start, int end) {
        int at = start;
        while (stripper == null && at < end) {
            int limit = unfinished.size() < LONG_LINE_BYTES ? LONG_LINE_BYTES : ChangeBuilder.MAX_LINE_BYTES + 1;
            int length = Math.min(end - at, limit - unfinished.size());
            hold(text, at, length);
            at += length;
            if (unfinished.size() == limit && unfinished.toString().contains("\"keys\"")) {
                beginStripping();
            }
            checkLength(unfinished.size(), sorter.nextLine());
        }
        if (stripper != null) {
            stripper.feed(text, at, end);
        }
    }

    private void hold(byte[] text, int start, int length) {
        long size = (long) unfinished.size() + length;
        if (size > unfinished.array().length) {
            sorter.holdText(size * 3 / 2 - unfinished.array().length);
        }
        unfinished.raw(text, start, length);
    }

    private void beginStripping() {
        sorter.holdText(hadLongLine ? 0 : ChangeBuilder.MAX_LINE_BYTES);
        hadLongLine = true;
        stripper = sorter.beginLongLine();
        stripper.feed(unfinished.array(), 0, unfinished.size());
        unfinished.clear();
    }
}
