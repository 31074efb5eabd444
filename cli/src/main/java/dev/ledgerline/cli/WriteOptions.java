package dev.ledgerline.cli;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.command.AuthorOption;
import picocli.CommandLine.Mixin;

/** What every command that makes a version may state. */
final class WriteOptions {
    @Mixin
    private KeyOption key = new KeyOption();

    @Mixin
    private AuthorOption author = new AuthorOption();

    CommitOptions options() {
        return CommitOptions.NONE.withIdempotencyKey(key.value()).withAuthor(author.name());
    }
}
