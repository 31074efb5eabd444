package dev.ledgerline.core.table;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Sent;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A commit whose JSON Lines are arriving. If they cannot be read by the columns that the table has now, it may still be a
 * repeat, so it then goes on for the sake of their checksum. One thread at a time may use it.
 */
public final class CommitUpload implements AutoCloseable {
    private final TableResolver resolver;
    private final Commits commits;
    private final Repeats repeats;
    private final CommitOptions options;
    private final TextChecksum text = new TextChecksum();

    private int schemaId = Sent.ANY_SCHEMA;
    private @Nullable ChangeBuilder builder;
    private @Nullable Change change;
    private @Nullable Long paths;
    private @Nullable LedgerlineException refusal;
    private boolean mayBeRepeat;
    private @Nullable CommitResult skipped;

    CommitUpload(TableResolver resolver, Commits commits, Repeats repeats, TableState head, CommitOptions options) {
        this.resolver = resolver;
        this.commits = commits;
        this.repeats = repeats;
        this.options = options;
        try {
            Repeats.Reading reading = repeats.readingFor(head, options);
            schemaId = reading.schemaId();
            builder = commits.newChange(head, reading.schema());
        } catch (LedgerlineException e) {
            refusal = Commits.requireObjection(e, options);
        }
    }

    /** Takes the next bytes, cut anywhere, of which more will follow. A new commit is refused at its first bad line. */
    public void feed(byte[] lines, int length) {
        read(lines, length, false);
        if (refusal != null && !mayBeRepeat) {
            if (!repeats.mayBeRepeat(options)) {
                // This returns only if its epoch has landed this moment.
                skipped = resolver.serving(on -> on.commits()
                        .object(Objects.requireNonNull(refusal), options, commits.sent(null, null, schemaId)));
            }
            mayBeRepeat = true;
        }
    }

    /** Takes the last bytes, and returns the answer once that is durable. */
    public CommitResult commit(byte[] lines, int length) {
        read(lines, length, true);
        Sent sent = commits.sent(text.value(), paths, schemaId);
        if (refusal != null) {
            return skipped != null
                    ? skipped
                    : resolver.serving(on -> on.commits().object(Objects.requireNonNull(refusal), options, sent));
        }
        return resolver.serving(on -> on.commits().commit(Objects.requireNonNull(change), options, sent));
    }

    private void read(byte[] lines, int length, boolean areLast) {
        text.update(lines, length);
        if (builder == null) {
            return;
        }
        try {
            builder.feed(lines, 0, length);
            if (areLast) {
                change = builder.finish();
                paths = builder.pathDigest();
            }
        } catch (LedgerlineException e) {
            close();
            refusal = Commits.requireObjection(e, options);
        }
    }

    @Override
    public void close() {
        if (builder != null) {
            builder.close();
            builder = null;
        }
    }
}
