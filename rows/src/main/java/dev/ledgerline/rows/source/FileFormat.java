package dev.ledgerline.rows.source;

import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;

/** What an input file is, by its first bytes and its name. */
enum FileFormat {
    PARQUET,
    JSON,
    CSV;

    /** Reaches a tar archive's signature. */
    private static final int START_BYTES = 262;

    /** How some files start that would otherwise be refused as text in the wrong encoding. */
    private static final Map<String, String> OTHERS = Map.of(
            "PK\\x03\\x04|\\xD0\\xCF\\x11\\xE0|7z\\xBC\\xAF|(?s:.{257})ustar[\\x00 ]",
            "is a workbook or an archive. Save it as CSV, or unpack it.",
            "\\x1F[\\x8B\\x9D]|\\x28\\xB5\\x2F\\xFD|BZh\\d1AY|\\xFD7zXZ|\\x04\\x22\\x4D\\x18|\\xFF\\x06\\x00\\x00sNaP",
            "is compressed. Unpack it, or end its name in .gz, .zst, .bz2 or .xz if it is one of those.",
            "PARE\\P{Print}|PARE.{1,3}\\x00",
            "is encrypted Parquet. Save it without encryption.",
            "ORC\\P{Print}\\P{Print}|Obj\\x01|ARROW1\\x00",
            "is an ORC, Avro or Arrow file. Save it as Parquet.");

    static FileFormat of(Path file) {
        if (!Files.isRegularFile(file)) {
            throw refusal(file, Files.exists(file) ? "is not a regular file." : "does not exist.");
        }
        String name = Unpacking.plainName(file);
        String start;
        try (InputStream stored = Files.newInputStream(file)) {
            if (startOf(stored).startsWith("PAR1")) {
                return PARQUET;
            }
            try (InputStream unpacked = Unpacking.open(file)) {
                start = startOf(unpacked);
            }
        } catch (IOException e) {
            throw LedgerlineException.badRequest("Cannot read " + file + ": " + e.getMessage());
        }
        OTHERS.forEach((signature, problem) -> {
            if (Pattern.compile(signature).matcher(start).lookingAt()) {
                throw refusal(file, problem);
            }
        });
        if (start.startsWith("PAR1") || name.matches(".*\\.(snappy|lz4|br|lzo)")) {
            throw refusal(file, "is compressed in a way that cannot be read here. Unpack it.");
        }
        if (name.endsWith(".parquet")) {
            return PARQUET;
        }
        return name.matches(".*\\.(json|jsonl|ndjson)") || start.startsWith("{\"") ? JSON : CSV;
    }

    private static String startOf(InputStream bytes) throws IOException {
        return new String(bytes.readNBytes(START_BYTES), StandardCharsets.ISO_8859_1);
    }

    private static LedgerlineException refusal(Path file, String problem) {
        return LedgerlineException.badRequest(file + " " + problem);
    }
}
