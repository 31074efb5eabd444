package dev.ledgerline.api;

import org.jspecify.annotations.Nullable;

/**
 * What a coordinator knows of a writer from its token.
 *
 * @param token the token's name, for the history
 * @param onlyAppends whether it may do nothing but add paths that are new to the table
 */
public record Sender(@Nullable String token, boolean onlyAppends) {
    /** As on a coordinator without tokens. */
    public static final Sender UNKNOWN = new Sender(null, false);
}
