package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.StreamMark;
import dev.ledgerline.core.log.state.TableState;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rules for an append by a writer without Ledgerline's code. Such a writer may send the same files under a new key.
 *
 * @param baseVersion the newest that the writer had seen
 * @param objection why it cannot be committed. The sequencer still decides, since another copy may have landed or be on
 *     its way
 */
public record StockAppend(
        long baseVersion,
        @Nullable Progress progress,
        @Nullable String objection) {
    /**
     * Ends the refusal of a request of which no copy has landed or ever will. One under another key may have committed the
     * same files, or may still do so, so nothing but vacuum's claim makes their deletion safe.
     */
    public static final String FINAL = "This request will never land. Do not delete its files, which another append may"
            + " have committed: vacuum takes those that no version lists.";

    /** Every load of the table carries all marks. */
    static final int MAX_MARKS = 1_000;

    private static final int MAX_MARKS_LENGTH = 256 << 10;

    /** The epoch of a stream that has no {@link Progress#batch}. */
    private static final long UNNUMBERED = -1;

    /**
     * How far a stream has got with this append.
     *
     * @param batch its number, if the stream writes new files when it repeats one. Otherwise the files show a repeat
     * @param hasOtherRows whether the request also has an append that is no part of the batch
     */
    public record Progress(String app, @Nullable Long batch, Map<String, String> summary, boolean hasOtherRows) {
        public Progress(String app, @Nullable Long batch, Map<String, String> summary) {
            this(app, batch, summary, false);
        }
    }

    public static boolean isAllowedBy(TableInfo table) {
        return "true".equals(table.properties().get(TableProperties.ICEBERG_APPENDS));
    }

    public StockAppend objecting(String reason) {
        return new StockAppend(baseVersion, null, reason);
    }

    /** Whether the table has its rows already. */
    boolean isRepeat(TableState draft, long files, long liveFiles) {
        return (files > 0 && liveFiles == files) || (progress != null && !progress.hasOtherRows && hasBatch(draft));
    }

    private boolean hasBatch(TableState draft) {
        Entry.Epoch last = progress == null ? null : draft.epochs().get(progress.app);
        return progress != null && last != null && progress.batch != null && progress.batch <= last.number();
    }

    void requireAdmissible(TableState draft, long liveFiles) {
        if (objection != null) {
            throw LedgerlineException.conflict(objection, draft.version());
        }
        if (hasBatch(draft)) {
            throw LedgerlineException.badRequest(
                    "The table has this transaction's epoch already, so its appends without an epoch may be repeats or new."
                            + " Nothing was written. Give them the epoch too, or send them alone.");
        }
        // A batch's number shows that it is new, whatever its writer had read.
        Entry.Epoch last = progress == null || progress.batch != null
                ? null
                : draft.epochs().get(progress.app);
        if (last != null && last.mark() != null && last.mark().version() > baseVersion) {
            throw LedgerlineException.conflict(
                    "The stream %s committed version %d after this writer had read version %d. Nothing was written."
                            .formatted(last.app(), last.mark().version(), baseVersion),
                    draft.version());
        }
        if (liveFiles > 0) {
            throw LedgerlineException.conflict(
                    "The table has " + liveFiles
                            + " of these files already, from an earlier append. Nothing was written now.",
                    draft.version());
        }
    }

    Entry.@Nullable Epoch epoch(long version, long timeMillis) {
        return progress == null
                ? null
                : new Entry.Epoch(
                        progress.app,
                        Objects.requireNonNullElse(progress.batch, UNNUMBERED),
                        null,
                        new StreamMark(version, timeMillis, new TreeMap<>(progress.summary)));
    }

    /**
     * The epochs that stay beside {@code next}, or null if all do. A mark gives way only if its stream has been silent for
     * the table's retention. A batch's number outlasts its mark, since nothing else would show a repeat.
     */
    static @Nullable Map<String, Entry.Epoch> makeRoomFor(Entry.@Nullable Epoch next, TableState draft) {
        if (next == null || next.mark() == null || fits(next.app(), next.mark(), draft.epochs())) {
            return null;
        }
        long oldestMillis =
                next.mark().timeMillis() - draft.definition().retention().toMillis();
        Map<String, Entry.Epoch> kept = new TreeMap<>(draft.epochs());
        for (Entry.Epoch epoch : draft.epochs().values()) {
            if (epoch.mark() == null || epoch.mark().timeMillis() >= oldestMillis) {
                continue;
            }
            if (epoch.number() == UNNUMBERED) {
                kept.remove(epoch.app());
            } else if (kept.size() < Epochs.MAX_APPS) {
                kept.put(epoch.app(), new Entry.Epoch(epoch.app(), epoch.number(), null).by(epoch.writer()));
            }
        }
        if (!fits(next.app(), next.mark(), kept)) {
            throw LedgerlineException.tooLarge(
                    ("A table remembers how far at most %d Iceberg streams have got, in %d KiB."
                                    + " Nothing was written. Resume a stream from its checkpoint instead of starting a new one.")
                            .formatted(MAX_MARKS, MAX_MARKS_LENGTH >> 10));
        }
        return kept;
    }

    private static boolean fits(String app, StreamMark mark, Map<String, Entry.Epoch> epochs) {
        int count = 1;
        long length = mark.length();
        for (Entry.Epoch other : epochs.values()) {
            if (other.mark() != null && !other.app().equals(app)) {
                count++;
                length += other.mark().length();
            }
        }
        return count <= MAX_MARKS && length <= MAX_MARKS_LENGTH;
    }
}
