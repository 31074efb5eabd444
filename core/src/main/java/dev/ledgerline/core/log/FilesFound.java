package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.snapshot.LiveSample;

/** Which of a commit's adds had their files, by a look or by its writer's word. */
public enum FilesFound {
    @Tag("a")
    ALL,

    /** All but the placeholders. */
    @Tag("r")
    REAL;

    public boolean includes(long size) {
        return this == ALL || !LiveSample.isPlaceholder(size);
    }
}
