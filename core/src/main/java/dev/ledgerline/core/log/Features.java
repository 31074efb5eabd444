package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import java.util.List;
import java.util.Set;

/**
 * What a release must know, beyond the format's version, to use a table. One that names an unknown feature for readers
 * cannot be made, so no state ever follows it.
 *
 * @param readers without these a reader would answer wrongly
 * @param writers without these a reader is right, but a writer would break or lose something
 */
public record Features(
        @Tag("r") List<String> readers, @Tag("w") List<String> writers) {
    /** Those that this release knows. Format 3 began with none. */
    private static final Set<String> KNOWN = Set.of();

    public static final Features NONE = new Features(List.of(), List.of());

    public Features {
        require(readers, "read");
    }

    public boolean isWritable() {
        return KNOWN.containsAll(writers);
    }

    public void requireWritable() {
        require(writers, "write");
    }

    private static void require(List<String> features, String use) {
        List<String> unknown =
                features.stream().filter(name -> !KNOWN.contains(name)).toList();
        if (!unknown.isEmpty()) {
            throw Envelope.needsUpgrade("This release cannot " + use
                    + " the table, because it does not know the feature " + String.join(" or ", unknown));
        }
    }
}
