package dev.ledgerline.rows.source;

import static org.apache.commons.io.ByteOrderMark.UTF_16BE;
import static org.apache.commons.io.ByteOrderMark.UTF_16LE;
import static org.apache.commons.io.ByteOrderMark.UTF_32BE;
import static org.apache.commons.io.ByteOrderMark.UTF_32LE;
import static org.apache.commons.io.ByteOrderMark.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.io.BufferedInputStream;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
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
        } catch (CharConversionException | CharacterCodingException e) {
            throw LedgerlineException.badRequest("%s is not %s text. Name its encoding, as in --encoding windows-1252."
                    .formatted(path, options.encoding() == null ? "UTF-8" : options.encoding()));
        } catch (JsonProcessingException e) {
            String problem = Json.problemOf(e).lines().findFirst().orElse("");
            boolean encoding = problem.startsWith("Invalid UTF-8");
            throw refusal(problem + (encoding ? ". Name the encoding, as in --encoding windows-1252." : "."));
        } catch (IOException e) {
            throw LedgerlineException.badRequest("Cannot read " + path + ": " + e.getMessage());
        }
    }

    abstract void readRows(Cells cells) throws IOException;

    /** What stands between the fields of a row. */
    abstract char separator();

    final JsonParser open(JsonFactory format) throws IOException {
        InputStream bytes = new BufferedInputStream(Files.newInputStream(path), 1 << 16);
        try {
            if (path.toString().toLowerCase(Locale.ROOT).endsWith(".gz")) {
                // The JDK's reader takes any fault in a later member's header for the end of the file.
                InputStream members = bytes;
                bytes = GzipCompressorInputStream.builder()
                        .setInputStream(members)
                        .setOnMemberEnd(member -> skipPadding(members))
                        .setDecompressConcatenated(true)
                        .get();
            }
            Charset encoding = options.encoding();
            return encoding == null ? format.createParser(bytes) : format.createParser(decode(bytes, encoding));
        } catch (IOException | BadValue e) {
            bytes.close();
            throw e;
        }
    }

    /** Block devices and archives fill a file's last block with zeros. */
    private static void skipPadding(InputStream members) throws IOException {
        members.mark(1);
        int next = members.read();
        if (next != 0) {
            members.reset();
            return;
        }
        while (next == 0) {
            next = members.read();
        }
        if (next > 0) {
            throw new IOException("Unexpected data after the zeros that follow a .gz stream.");
        }
    }

    private static Reader decode(InputStream bytes, Charset encoding) throws IOException {
        BOMInputStream text = BOMInputStream.builder()
                .setInputStream(bytes)
                .setByteOrderMarks(UTF_8, UTF_16LE, UTF_16BE, UTF_32LE, UTF_32BE)
                .get();
        String marked = text.getBOMCharsetName();
        if (marked != null && !marked.startsWith(encoding.name())) {
            throw new BadValue(
                    "the byte order mark says %s, not %s. Leave --encoding out.".formatted(marked, encoding));
        }
        return new InputStreamReader(text, (marked == null ? encoding : Charset.forName(marked)).newDecoder());
    }

    private LedgerlineException refusal(String problem) {
        return refusal(line, problem);
    }

    final LedgerlineException refusal(long line, String problem) {
        return LedgerlineException.badRequest(path + ", line " + line + ": " + problem);
    }
}
