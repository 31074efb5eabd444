package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.stream.Stream;

/** By which route a version was made. The sequencer says so, whatever the writer calls its commit. The names are stored. */
public enum CommitKind {
    CREATE,
    /** Actions or a handle, or an append through Iceberg. */
    COMMIT,
    /** The results of a merge's tasks. */
    MERGE,
    RESTORE,
    ALTER,
    /** What an import took from a Delta log: files, or new columns. */
    IMPORT,
    RECOVER;

    /** The kind of that name, or else {@link #COMMIT}. */
    @JsonCreator
    static CommitKind named(String name) {
        return Stream.of(values())
                .filter(kind -> kind.toString().equals(name))
                .findAny()
                .orElse(COMMIT);
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
