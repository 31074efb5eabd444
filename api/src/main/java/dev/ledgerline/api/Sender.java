package dev.ledgerline.api;

import org.jspecify.annotations.Nullable;

/**
 * What a coordinator knows of a writer from its token and its request.
 *
 * @param token the token's name, or {@link #UNNAMED}. Null if the writer needed no token
 * @param onlyAppends whether it may do nothing but add paths that are new to the table
 * @param knowsVectors whether it applies deletion vectors to the files that it reads
 * @param sawFiles whether it, or the coordinator that received its commit, has just found every added file in the store
 */
public record Sender(@Nullable String token, boolean onlyAppends, boolean knowsVectors, boolean sawFiles) {
    /** With the value {@code true}, a writer says that it {@link #sawFiles}. */
    public static final String FILES_SEEN_HEADER = "Ledgerline-Files-Seen";

    /** Stands for the name of a token that has none. All such tokens count as one writer. */
    public static final String UNNAMED = "";

    /** As on a coordinator without tokens. */
    public static final Sender UNKNOWN = new Sender(null, false, false);

    public Sender(@Nullable String token, boolean onlyAppends, boolean knowsVectors) {
        this(token, onlyAppends, knowsVectors, false);
    }

    public Sender knowingVectors(boolean knowsVectors) {
        return new Sender(token, onlyAppends, knowsVectors, sawFiles);
    }

    public Sender havingSeenFiles(boolean sawFiles) {
        return new Sender(token, onlyAppends, knowsVectors, sawFiles);
    }
}
