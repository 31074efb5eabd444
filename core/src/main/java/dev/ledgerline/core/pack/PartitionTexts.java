package dev.ledgerline.core.pack;

import dev.ledgerline.core.run.BytesVector;
import dev.ledgerline.core.run.EntryCursor;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives entries' partition values as JSON, and decodes each of a part's only once. Not thread-safe. */
final class PartitionTexts {
    private final Map<Integer, String> byId = new HashMap<>();
    private @Nullable BytesVector dictionary;

    String of(EntryCursor file) {
        BytesVector texts = file.partitionDictionary();
        if (texts != dictionary) {
            dictionary = texts;
            byId.clear();
        }
        return byId.computeIfAbsent(
                file.partitionId(),
                id -> texts.length(id) == 0 ? "{}" : new String(texts.get(id), StandardCharsets.UTF_8));
    }
}
