package dev.ledgerline.rows.source;

import dev.ledgerline.rows.source.CsvOptions.Quotes;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits text into rows and cells, by its quotes alone. Unlike the usual libraries, it tells which cells were quoted,
 * and takes a backslash for an escape only inside quotes.
 */
final class CsvReader implements Closeable {
    private static final int END = -1;
    private static final char BYTE_ORDER_MARK = '\uFEFF';

    /** Keeps a quote that is never closed from filling the heap. */
    private static final int LONGEST_CELL = 64 << 20;

    private static final String IF_TEXT = " If quotation marks are only text in this file, pass --quotes none.";

    private final Reader text;
    private final char separator;
    private final Quotes quotes;
    private final boolean trims;
    private final char[] buffer = new char[1 << 16];
    private final StringBuilder cell = new StringBuilder();
    private final List<@Nullable String> cells = new ArrayList<>();
    private final BitSet quoted = new BitSet();
    private int position;
    private int limit;
    private long line;
    private long nextLine = 1;
    private boolean startsWithMark;
    private boolean spansLines;

    /** @param trims whether spaces beside a separator are no part of a cell */
    CsvReader(Reader text, char separator, Quotes quotes, boolean trims) {
        this.text = text;
        this.separator = separator;
        this.quotes = quotes;
        this.trims = trims;
    }

    /** Moves to the next row, if there is one. A blank line is a row of one cell. */
    boolean next() throws IOException {
        cells.clear();
        quoted.clear();
        startsWithMark = skip(BYTE_ORDER_MARK);
        if (peek() == END) {
            return false;
        }
        line = nextLine;
        do {
            cells.add(cell());
        } while (skip(separator));
        spansLines = nextLine > line;
        skip('\r');
        skip('\n');
        nextLine++;
        return true;
    }

    /** The row's cells, until the next is read. One that has neither text nor quotes is null. */
    List<@Nullable String> cells() {
        return cells;
    }

    /** The positions of the cells that stood in quotes. */
    BitSet quoted() {
        return quoted;
    }

    /** Where the row starts. */
    long line() {
        return line;
    }

    boolean spansLines() {
        return spansLines;
    }

    /** Whether a byte order mark stood before the row, as where files were joined. */
    boolean startsWithMark() {
        return startsWithMark;
    }

    private @Nullable String cell() throws IOException {
        if (trims) {
            skipSpaces();
        }
        if (quotes != Quotes.NONE && skip('"')) {
            quoted.set(cells.size());
            return quotedCell();
        }
        String bare = trims ? bareCell().trim() : bareCell();
        return bare.isEmpty() ? null : bare;
    }

    private String bareCell() throws IOException {
        cell.setLength(0);
        while (peek() != END) {
            int start = position;
            int end = start;
            while (end < limit && !endsCell(buffer[end])) {
                end++;
            }
            position = end;
            if (end < limit && cell.isEmpty()) {
                return new String(buffer, start, end - start);
            }
            cell.append(buffer, start, end - start);
            requireRoom();
            if (end < limit) {
                break;
            }
        }
        return cell.toString();
    }

    private String quotedCell() throws IOException {
        cell.setLength(0);
        while (peek() != END) {
            char letter = buffer[position++];
            if (letter == '"' && !skip('"')) {
                return closeCell();
            }
            if (letter == '\\' && quotes == Quotes.BACKSLASH && (peek() == '"' || peek() == '\\')) {
                letter = buffer[position++];
            } else if (letter == '\n' || (letter == '\r' && peek() != '\n')) {
                nextLine++;
            }
            cell.append(letter);
            requireRoom();
        }
        throw misquoted("opens a quotation mark that never closes. Is the file cut short?");
    }

    private String closeCell() throws IOException {
        skipSpaces();
        if (peek() != END && !endsCell(buffer[position])) {
            throw misquoted("has text after its closing quotation mark. A mark inside quotes must be doubled.");
        }
        return cell.toString();
    }

    private void requireRoom() {
        if (cell.length() > LONGEST_CELL) {
            throw misquoted("is longer than " + LONGEST_CELL + " characters. Is a closing quotation mark missing?");
        }
    }

    private BadValue misquoted(String problem) {
        String start = cell.toString();
        boolean mayEscape = quotes != Quotes.BACKSLASH && (start.endsWith("\\") || start.contains("\\\""));
        return BadValue.of(
                start.lines().findFirst().orElse(""),
                problem
                        + (mayEscape
                                ? " If a backslash escapes the mark, as in Spark's files, pass --quotes backslash."
                                : IF_TEXT));
    }

    private boolean endsCell(char letter) {
        return letter == separator || letter == '\n' || letter == '\r';
    }

    private void skipSpaces() throws IOException {
        while (peek() == ' ' || (peek() == '\t' && separator != '\t')) {
            position++;
        }
    }

    private boolean skip(char expected) throws IOException {
        boolean isNext = peek() == expected;
        if (isNext) {
            position++;
        }
        return isNext;
    }

    private int peek() throws IOException {
        if (position == limit) {
            position = 0;
            limit = Math.max(0, text.read(buffer));
        }
        return position < limit ? buffer[position] : END;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}
