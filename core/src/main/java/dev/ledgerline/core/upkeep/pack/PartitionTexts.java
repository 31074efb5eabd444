package dev.ledgerline.core.upkeep.pack;

import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.codec.BytesVector;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells entries' partitions apart, and decodes each of a part's only once. Not thread-safe. */
final class PartitionTexts {
    private static final int LONGEST_KEY_BYTES = 64;
    private static final int MOST_REMEMBERED = 4096;

    private final Map<Integer, String> keysById = new HashMap<>();
    private @Nullable BytesVector dictionary;

    /** The partition values as JSON. */
    static String of(EntryCursor file) {
        byte[] text = file.partitionDictionary().get(file.partitionId());
        return text.length == 0 ? "{}" : new String(text, StandardCharsets.UTF_8);
    }

    /** That text, or a digest of it if it is long. */
    String keyOf(EntryCursor file) {
        BytesVector texts = file.partitionDictionary();
        if (texts != dictionary || keysById.size() == MOST_REMEMBERED) {
            dictionary = texts;
            keysById.clear();
        }
        return keysById.computeIfAbsent(
                file.partitionId(), id -> texts.length(id) <= LONGEST_KEY_BYTES ? of(file) : digest(texts.get(id)));
    }

    private static String digest(byte[] text) {
        try {
            return Base64.getEncoder()
                    .encodeToString(MessageDigest.getInstance("SHA-256").digest(text));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
