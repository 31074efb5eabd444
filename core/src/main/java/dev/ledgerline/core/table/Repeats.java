package dev.ledgerline.core.table;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.cluster.Recovery;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Features;
import dev.ledgerline.core.log.LastingKeys;
import dev.ledgerline.core.log.Outcome;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.Sent;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.write.commit.CommitRequest;
import dev.ledgerline.core.write.commit.KeySearch;
import dev.ledgerline.core.write.commit.ReadCheck;
import dev.ledgerline.core.write.commit.WriteOutcome;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a commit's first copy, so that a repeat in another spelling is read by the same columns. It decides nothing:
 * the sequencer does. Thread-safe.
 */
final class Repeats {
    private final TableLog table;
    private final Storage storage;
    private final Recovery recovery;

    Repeats(TableLog table, Recovery recovery) {
        this.table = table;
        this.storage = table.storage();
        this.recovery = recovery;
    }

    /** The commit that had the client's key, if there is one. */
    @Nullable
    Receipt find(TableState head, CommitOptions options) {
        return options.idempotencyKey() == null
                ? null
                : mending(head, state -> new KeySearch(storage, CommitRequest.keyOf(options, storage.platform()))
                        .findIn(state.layout()));
    }

    /** For a request that has no sequencer, since the store refuses a takeover. Throws that, unless a copy has landed. */
    CommitResult answerDespite(StoreException failure, CommitRequest request) {
        if (failure.isUnanswered() || request.options().idempotencyKey() == null) {
            throw failure;
        }
        return recovery.around(() -> WriteOutcome.ofLandedCopy(table, request, table.current()))
                .orElseThrow(() -> failure);
    }

    /** @param schemaId as in {@link Sent} */
    record Reading(ActionSchema schema, int schemaId) {}

    /** How actions are to be read: by the columns that they state, or those of the first copy's version, or the newest. */
    Reading readingFor(TableState head, CommitOptions options) {
        Receipt earlier = find(head, options);
        TableDefinition columns = null;
        if (statesOtherColumns(head, options)) {
            long version = Objects.requireNonNull(options.schemaVersion());
            columns = definitionAt(head, version);
            if (columns == null && earlier == null) {
                ReadCheck.requireSameColumns(head, version);
            }
        } else if (earlier != null) {
            columns = definitionAt(head, earlier.version());
        }
        columns = Objects.requireNonNullElse(columns, head.definition());
        return new Reading(
                asStated(schemaFor(earlier, columns, head.features()), options.schemaVersion()),
                earlier != null && earlier.outcome().sent() == null && hadOneSchema(head, earlier)
                        ? Sent.ANY_SCHEMA
                        : columns.schemaId());
    }

    /**
     * Skips the fields that the first copy's release skipped. Not every receipt of formats 1 to 3 tells its format, but a
     * field that landed has left its feature.
     */
    private static ActionSchema schemaFor(@Nullable Receipt earlier, TableDefinition columns, Features features) {
        if (earlier == null) {
            return ActionSchema.of(columns);
        }
        Outcome outcome = earlier.outcome();
        if (outcome instanceof Outcome.Unstated) {
            return ActionSchema.ofRepeatWithoutKeys(columns);
        } else if (outcome.sent() != null || features.hasChecksums()) {
            return ActionSchema.ofRepeat(columns);
        }
        return outcome instanceof Outcome.Committed && !features.hasKeys()
                ? ActionSchema.ofRepeatWithoutKeys(columns)
                : ActionSchema.ofRepeatWithoutChecksums(columns);
    }

    /** For a receipt of an earlier format, which does not tell by which columns its commit was read. */
    private boolean hadOneSchema(TableState head, Receipt earlier) {
        TableDefinition oldest = head.hasChangedColumnsSince(0) || earlier.version() <= head.oldestVersion()
                ? null
                : definitionAt(head, head.oldestVersion());
        return oldest != null && oldest.schemaId() == head.definition().schemaId();
    }

    static ActionSchema asStated(ActionSchema schema, @Nullable Long schemaVersion) {
        return schemaVersion == null ? schema.forUnstatedVersion() : schema;
    }

    static boolean statesOtherColumns(TableState state, CommitOptions options) {
        return options.schemaVersion() != null && state.hasChangedColumnsSince(options.schemaVersion());
    }

    /** By its key, or by its epoch. */
    boolean mayBeRepeat(CommitOptions options) {
        TableState head = table.current();
        Entry.Epoch last = options.app() == null ? null : head.epochs().get(options.app());
        Long epoch = options.epoch();
        return (last != null && epoch != null && epoch <= last.number())
                || find(head, options) != null
                // These are found only by the whole text.
                || (Objects.requireNonNull(table.pin()).isUndated()
                        && head.layout().keys().stream().anyMatch(LastingKeys::include));
    }

    /** Whether the table still has the key of every write that was sent after {@code version} was made. */
    boolean keepsKeysSince(long version) {
        return recovery.around(() -> {
            TableState head = table.current();
            long forgottenSlot = head.layout().forgottenSlot();
            return forgottenSlot == 0
                    || (version > 0
                            && version >= table.versions().kept(head).oldestVersion()
                            && version <= head.version()
                            && forgottenSlot
                                    <= table.versions().slotOf(head, version).number());
        });
    }

    /** Null if that version is gone. */
    private @Nullable TableDefinition definitionAt(TableState head, long version) {
        try {
            return version < head.oldestVersion()
                    ? null
                    : mending(head, state -> table.at(state, version, TableState::definition));
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.VERSION_EXPIRED) {
                throw e;
            }
            return null;
        }
    }

    /** Runs {@code read} on {@code head}, and again on the newest state if it meets damage that can be avoided. */
    private <T> @Nullable T mending(TableState head, Function<TableState, @Nullable T> read) {
        return recovery.around(head, table::current, state -> Optional.ofNullable(read.apply(state)))
                .orElse(null);
    }
}
