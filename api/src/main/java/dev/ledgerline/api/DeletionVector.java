package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a data file that are no longer in the table, in the form of Delta Lake's inline vectors.
 *
 * @param storageType always {@value #INLINE}
 * @param pathOrInlineDv the {@link #bytes} as {@link Z85} text
 * @param cardinality how many rows are deleted
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record DeletionVector(String storageType, String pathOrInlineDv, int sizeInBytes, long cardinality)
        implements Serializable {
    /** A client that applies vectors, and keeps them when it writes, lists {@link #FEATURE} in this header. */
    public static final String HEADER = "Ledgerline-Features";

    public static final String FEATURE = "deletion-vectors";
    public static final String INLINE = "i";

    /** Room for about 32,000 scattered rows, or 16,000 ranges. */
    public static final int MAX_BYTES = 64 << 10;

    public static DeletionVector of(byte[] bytes, long cardinality) {
        return new DeletionVector(INLINE, Z85.encode(bytes), bytes.length, cardinality);
    }

    /** The magic number D1 D3 39 64, and the rows' positions, from 0, as a portable Roaring bitmap of 64 bits. */
    public byte[] bytes() {
        return Arrays.copyOf(Z85.decode(pathOrInlineDv), sizeInBytes);
    }

    public String toJson() {
        return new String(Json.toBytes(this), StandardCharsets.UTF_8);
    }

    public static @Nullable DeletionVector parse(@Nullable String json) {
        return json == null ? null : Json.readRequest(json.getBytes(StandardCharsets.UTF_8), DeletionVector.class);
    }

    /** For a reader that would take deleted rows for live ones. */
    public static LedgerlineException unknownToReader() {
        return LedgerlineException.badRequest(
                "The table uses deletion vectors, and this reader does not say that it applies them."
                        + " Upgrade it, or skip the rows in each file's deletionVector and send '" + HEADER + ": "
                        + FEATURE
                        + "' (--deletion-vectors on the command line, withDeletionVectors() in Java).");
    }
}
