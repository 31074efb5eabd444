package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Sender;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rules by which a table knows the batch that a stream sends again. */
final class Epochs {
    static final int MAX_APPS = 10_000;

    private Epochs() {}

    static Entry.@Nullable Epoch statedIn(CommitOptions options) {
        return options.app() == null || options.epoch() == null
                ? null
                : new Entry.Epoch(options.app(), options.epoch(), options.fingerprint());
    }

    /** A writer that gives fingerprints repeats only its last batch, so any other old number stands for new rows. */
    static boolean isRepeat(Entry.Epoch epoch, TableState draft) {
        Entry.Epoch last = draft.epochs().get(epoch.app());
        if (last == null || last.number() < epoch.number()) {
            return false;
        }
        boolean isTheLast = last.number() == epoch.number()
                && Objects.requireNonNullElse(last.fingerprint(), CommitOptions.NO_FINGERPRINT)
                        .equals(epoch.fingerprint());
        if (epoch.fingerprint() == null || isTheLast) {
            return true;
        }
        throw Objection.conflict(
                ("This batch %d of %s is no repeat of its last, %d. The writer's checkpoint was set back, or"
                                + " another writer has a copy of it. Go on from the newest checkpoint, or restore"
                                + " the table to a version with an epoch below %1$d ('describe --json').")
                        .formatted(epoch.number(), epoch.app(), last.number()),
                draft);
    }

    /** Under another token, a used epoch may be that of a second writer, whose batches are others. */
    static void requireOwn(Entry.Epoch epoch, Sender sender, TableState draft) {
        Entry.Epoch last = draft.epochs().get(epoch.app());
        if (last != null
                && last.writer() != null
                && !last.writer().equals(Objects.toString(sender.token(), Sender.UNNAMED))) {
            throw Objection.conflict(
                    ("The epoch %d of %s was committed with %s, so this batch %d may be no repeat. Give each writer an app"
                                    + " of its own, and a token that takes another's place the same name.")
                            .formatted(
                                    last.number(),
                                    epoch.app(),
                                    last.writer().equals(Sender.UNNAMED)
                                            ? "a token without a name"
                                            : "the token " + last.writer(),
                                    epoch.number()),
                    draft);
        }
    }

    static void requireRoomFor(@Nullable String app, TableState draft) {
        if (app != null && draft.epochs().size() >= MAX_APPS && !draft.epochs().containsKey(app)) {
            throw LedgerlineException.tooLarge("A table remembers the epochs of at most " + MAX_APPS + " apps.");
        }
    }
}
