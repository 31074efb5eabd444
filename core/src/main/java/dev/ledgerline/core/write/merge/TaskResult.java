package dev.ledgerline.core.write.merge;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.snapshot.Findings;
import dev.ledgerline.core.sort.Change;
import org.jspecify.annotations.Nullable;

/**
 * The actions of one task, or of all of a merge's.
 *
 * @param findings for one task, they cover only its removes
 */
public record TaskResult(
        @Tag("c") Change change, @Tag("f") @Nullable Findings findings) {

    static TaskResult of(Change change) {
        return new TaskResult(change, null);
    }
}
