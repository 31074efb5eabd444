package dev.ledgerline.rows.source;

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
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.zip.GZIPInputStream;

/** A file of rows as text, which can be read any number of times. */
abstract class TextFile {
    final Path path;
    final TextOptions options;

    /** Where the row being read starts. */
    long line = 1;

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
        if (path.toString().toLowerCase(Locale.ROOT).endsWith(".gz")) {
            bytes = new GZIPInputStream(bytes, 1 << 16);
        }
        return options.encoding() == null
                ? format.createParser(bytes)
                : format.createParser(
                        new InputStreamReader(bytes, options.encoding().newDecoder()));
    }

    private LedgerlineException refusal(String problem) {
        return refusal(line, problem);
    }

    final LedgerlineException refusal(long line, String problem) {
        return LedgerlineException.badRequest(path + ", line " + line + ": " + problem);
    }
}
