package dev.ledgerline.core.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.core.envelope.Tag;
import org.jspecify.annotations.Nullable;

/**
 * A keyed write as it was sent. The digest of its parsed actions depends on the columns that they were read by, and this
 * does not.
 *
 * @param text a checksum of its body. Null if that was not read to the end
 * @param paths a digest of the paths that it adds and removes. Null if it could not be parsed
 * @param schemaId that of the columns that it was read by, or {@link #ANY_SCHEMA}
 * @param isUndated whether it stated neither a position nor its age, so that its key must be kept for good
 */
public record Sent(
        @Tag("t") @Nullable Long text,
        @Tag("p") @Nullable Long paths,
        @Tag("s") int schemaId,

        @Tag("u") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean isUndated) {

    /** For a request that means the same whatever the columns are. */
    public static final int ANY_SCHEMA = -1;

    public boolean hasTextOf(@Nullable Sent first) {
        return first != null && text != null && text.equals(first.text);
    }

    /** For a write with another text and digest than the first: whether no change of columns can be the reason. */
    public boolean surelyDiffersFrom(@Nullable Sent first) {
        if (first == null) {
            return schemaId == ANY_SCHEMA && paths != null;
        }
        return first.paths != null && (schemaId == first.schemaId || (paths != null && !paths.equals(first.paths)));
    }
}
