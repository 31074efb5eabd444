package dev.ledgerline.rows.source;

import static org.apache.commons.compress.compressors.CompressorStreamFactory.BZIP2;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.DEFLATE;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.XZ;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.ZSTANDARD;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.FilenameUtils;

/** Unpacks a text file as the end of its name says, through all of its members. */
final class Unpacking {
    private static final String GZIP = "gz";
    private static final Map<String, String> OTHERS =
            Map.of("zst", ZSTANDARD, "zstd", ZSTANDARD, "bz2", BZIP2, "xz", XZ, "deflate", DEFLATE);

    private Unpacking() {}

    /** The file's name once it is unpacked, in lower case. */
    static String plainName(Path file) {
        String name = file.getFileName().toString().toLowerCase(Locale.ROOT);
        return ending(file).equals(GZIP) || OTHERS.containsKey(ending(file))
                ? FilenameUtils.removeExtension(name)
                : name;
    }

    static InputStream open(Path file) throws IOException {
        InputStream bytes = new BufferedInputStream(Files.newInputStream(file), 1 << 16);
        try {
            if (ending(file).equals(GZIP)) {
                // The JDK's reader takes any fault in a later member's header for the end of the file.
                return GzipCompressorInputStream.builder()
                        .setInputStream(bytes)
                        .setOnMemberEnd(member -> skipPadding(bytes))
                        .setDecompressConcatenated(true)
                        .get();
            }
            String format = OTHERS.get(ending(file));
            if (DEFLATE.equals(format)) {
                return new ZlibMembers(bytes);
            }
            return format == null
                    ? bytes
                    : new CompressorStreamFactory(true).createCompressorInputStream(format, bytes);
        } catch (IOException e) {
            bytes.close();
            throw new IOException("It is not compressed as its name says. Unpack it, or correct the name.", e);
        }
    }

    private static String ending(Path file) {
        return FilenameUtils.getExtension(file.getFileName().toString()).toLowerCase(Locale.ROOT);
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
}
