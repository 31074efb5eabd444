package dev.ledgerline.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a commit states besides its actions.
 *
 * @param version the commit becomes exactly this version or gets a conflict; null takes the next free one
 * @param idempotencyKey a repeat with this key answers with the version that the commit already has
 * @param readVersion the version that the writer read, for a safe read-modify-write
 * @param where the rows that the writer read at {@code readVersion}; null is all of them
 * @param serializable whether plain appends after {@code readVersion} conflict too
 * @param app names a streaming writer, together with {@code epoch}
 * @param epoch one at or below the app's last changes nothing, and is answered as {@linkplain CommitResult skipped}
 * @param fingerprint tells this batch from another of the same {@code epoch}. With it, only a repeat of the app's last
 *     batch is skipped, and any other epoch at or below the last is a conflict
 * @param refuseRemoved whether adding a path that was removed, and that vacuum has not yet deleted, is a conflict
 * @param storedAfter a position that the writer had before it stored any of the added files. Vacuum cannot have taken
 *     them before that, so the sequencer need not look for them
 * @param besideMerges for a packer: the ids of the open merges that it knows to have planned none of its files. Any other
 *     open merge, and any hold, is then a conflict. Null heeds neither
 * @param schemaVersion the version by whose columns the actions were written. Null is the newest
 * @param byRow whether the write holds good if rows that it read, and left alone, have been deleted since. Other commits'
 *     deletion vectors then conflict only in the rows that it deletes too, and in the files that it removes
 * @param mergeKey the columns by which a merge matched rows, so that a feed of changed rows can tell its updates
 * @param sender set by the coordinator that receives the commit. A client does not send it
 */
public record CommitOptions(
        @Nullable Long version,
        @Nullable String idempotencyKey,
        @Nullable Long readVersion,
        @Nullable String where,
        boolean serializable,
        @Nullable String operation,
        @Nullable String author,
        @Nullable String app,
        @Nullable Long epoch,
        @Nullable String fingerprint,
        boolean refuseRemoved,
        @Nullable Position storedAfter,
        @Nullable List<String> besideMerges,
        @Nullable Long schemaVersion,
        boolean byRow,
        @Nullable List<String> mergeKey,
        Sender sender) {

    /** The fingerprint of an epoch that was committed without one. */
    public static final String NO_FINGERPRINT = "none";

    public static final CommitOptions NONE = new CommitOptions(
            null,
            null,
            null,
            null,
            false,
            null,
            null,
            null,
            null,
            null,
            false,
            null,
            null,
            null,
            false,
            null,
            Sender.UNKNOWN);

    public CommitOptions withVersion(long version) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withIdempotencyKey(@Nullable String idempotencyKey) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withReadVersion(long readVersion) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withWhere(@Nullable String where) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withSerializable(boolean serializable) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withOperation(@Nullable String operation) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withAuthor(@Nullable String author) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withEpoch(String app, long epoch) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withFingerprint(@Nullable String fingerprint) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withBesideMerges(List<String> besideMerges) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withRefuseRemoved(boolean refuseRemoved) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withStoredAfter(@Nullable Position storedAfter) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withSender(Sender sender) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withSchemaVersion(long schemaVersion) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withByRow(boolean byRow) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }

    public CommitOptions withMergeKey(@Nullable List<String> mergeKey) {
        return new CommitOptions(
                version,
                idempotencyKey,
                readVersion,
                where,
                serializable,
                operation,
                author,
                app,
                epoch,
                fingerprint,
                refuseRemoved,
                storedAfter,
                besideMerges,
                schemaVersion,
                byRow,
                mergeKey,
                sender);
    }
}
