package dev.ledgerline.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The key by which a command's write is known when the command is run again. */
final class KeyOption {
    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description = "Running the command again with this key changes nothing more.")
    private @Nullable String key;

    @Nullable
    String value() {
        return key;
    }
}
