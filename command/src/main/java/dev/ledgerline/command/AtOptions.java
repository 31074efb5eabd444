package dev.ledgerline.command;

import dev.ledgerline.api.At;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Mixed into every command that can read an earlier version. */
public final class AtOptions {
    @Option(names = "--version", paramLabel = "N", description = "Read this version, and not the newest.")
    private @Nullable Long version;

    @Option(
            names = "--timestamp",
            paramLabel = "TIME",
            converter = Timestamp.class,
            description =
                    "Read the version that was newest then, such as '2026-12-01 08:00:00' (UTC unless it has an offset).")
    private @Nullable Instant timestamp;

    @Option(names = "--tag", paramLabel = "NAME", description = "Read the version that has this tag.")
    private @Nullable String tag;

    public At at() {
        return new At(version, timestamp, tag);
    }
}
