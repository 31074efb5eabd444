package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Tag;

/** Both ends belong to it. */
public record VersionRange(@Tag("f") long first, @Tag("l") long last) {
    public boolean contains(long version) {
        return first <= version && version <= last;
    }
}
