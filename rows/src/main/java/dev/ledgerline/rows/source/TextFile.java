package dev.ledgerline.rows.source;

import static org.apache.commons.io.ByteOrderMark.UTF_16BE;
import static org.apache.commons.io.ByteOrderMark.UTF_16LE;
import static org.apache.commons.io.ByteOrderMark.UTF_32BE;
import static org.apache.commons.io.ByteOrderMark.UTF_32LE;
import static org.apache.commons.io.ByteOrderMark.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.commons.io.input.BOMInputStream;

/** A file of rows as text, which can be read any number of times. */
abstract class TextFile {
    final Path path;
    final TextOptions options;

    /** Where the row being read starts. */
    long line = 1;

    /** How many rows with text the last reading passed over as titles. */
    int titleRows;

    /** How many empty rows and repeats of the header it passed over. Blank lines count only where they could be rows. */
    long skippedRows;

    TextFile(Path path, TextOptions options) {
        this.path = path;
        this.options = options;
    }

    /** Passes every row on. A fault is refused with the file's name and the line. */
    final void read(Cells cells) {
        try {
            readRows(cells);
        } catch (BadValue e) {
            throw refusal(String.valueOf(e.getMessage()));
        } catch (CharacterCodingException e) {
            throw LedgerlineException.badRequest("%s is not %s text. Name its encoding, as in --encoding windows-1252."
                    .formatted(path, options.encoding() == null ? "UTF-8" : options.encoding()));
        } catch (JsonProcessingException e) {
            throw refusal(Json.problemOf(e).lines().findFirst().orElse("") + ".");
        } catch (IOException e) {
            throw LedgerlineException.badRequest("Cannot read " + path + ": " + e.getMessage());
        }
    }

    abstract void readRows(Cells cells) throws IOException;

    /** What stands between the fields of a row. */
    abstract char separator();

    /** The file's characters, after any byte order mark. */
    final Reader text() throws IOException {
        BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(Unpacking.open(path))
                .setByteOrderMarks(UTF_8, UTF_16LE, UTF_16BE, UTF_32LE, UTF_32BE)
                .get();
        try {
            Charset named = options.encoding();
            String marked = bytes.getBOMCharsetName();
            if (marked != null && named != null && !marked.startsWith(named.name())) {
                throw new BadValue(
                        "the byte order mark says %s, not %s. Leave --encoding out.".formatted(marked, named));
            }
            Charset encoding = marked == null
                    ? Objects.requireNonNullElse(named, StandardCharsets.UTF_8)
                    : Charset.forName(marked);
            return new InputStreamReader(bytes, encoding.newDecoder());
        } catch (IOException | BadValue e) {
            bytes.close();
            throw e;
        }
    }

    private LedgerlineException refusal(String problem) {
        return refusal(line, problem);
    }

    final LedgerlineException refusal(long line, String problem) {
        return LedgerlineException.badRequest(path + ", line " + line + ": " + problem);
    }
}
