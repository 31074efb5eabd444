package dev.ledgerline.core.log;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When the store got the {@linkplain SlotCopy copies} of late slots. Reads serve such a slot from then on, so a note keeps
 * that date once the copy is pruned (journal/bugs/late-slot-lengthens-a-retention.md). Thread-safe.
 */
public final class CopyDates {
    public static final String FOLDER = "copied/";

    private static final Logger LOG = LoggerFactory.getLogger(CopyDates.class);
    private static final Pattern NOTE = Pattern.compile(FOLDER + "(\\d{12})-[0-9a-f]{16}-(\\d{1,18})");

    /** A slot has one copy in each term that wrote its number. */
    private static final int LISTED = 64;

    private final Store logFolder;
    private final Binding binding;
    private final Cores cores;

    /** The slots with unpruned copies that this process has confirmed within a second of sending them. */
    private final NavigableSet<Long> prompt = new ConcurrentSkipListSet<>();

    CopyDates(Store logFolder, Binding binding, Cores cores) {
        this.logFolder = logFolder;
        this.binding = binding;
        this.cores = cores;
    }

    /** Whether this is the name of a note on a slot before {@code slot}. */
    public static boolean isNoteBefore(String objectName, long slot) {
        Matcher note = NOTE.matcher(objectName);
        return note.matches() && Long.parseLong(note.group(1)) < slot;
    }

    /** What is known of when this slot's copy was stored. The notes are listed last, since one comes before its copy goes. */
    LongStream of(SlotName slot) {
        long[] stored = binding.milestoneFolder().stream()
                .flatMapToLong(copies -> copies.list(Ordinals.descending(slot.number()) + "-", "", LISTED).stream()
                        .filter(name -> SlotCopy.parse(name)
                                .filter(copy -> copy.slotName().equals(slot))
                                .isPresent())
                        .flatMapToLong(name -> copies.storedMillis(name).stream()))
                .toArray();
        LongStream noted = logFolder.list(prefixOf(slot), "", LISTED).stream()
                .map(NOTE::matcher)
                .filter(Matcher::matches)
                .mapToLong(note -> Long.parseLong(note.group(2)));
        return LongStream.concat(LongStream.of(stored), noted);
    }

    /** Spares {@link #save} its requests for a confirmed slot. Asks the store nothing. */
    public void notePrompt(long slot) {
        prompt.add(slot);
    }

    /** Comes before these copies are pruned. Returns the names of those that must stay, since their dates are not saved. */
    Set<String> save(List<SlotCopy> needless, Store copies) {
        List<SlotCopy> doubtful =
                needless.stream().filter(copy -> !prompt.contains(copy.slot())).toList();
        needless.stream().mapToLong(SlotCopy::slot).max().ifPresent(last -> prompt.headSet(last, true)
                .clear());
        Set<String> unsaved = ConcurrentHashMap.newKeySet();
        cores.forEachBlocking(doubtful.size(), i -> {
            SlotCopy copy = doubtful.get(i);
            try {
                save(copy.slotName(), copies.storedMillis(copy.objectName()));
            } catch (LedgerlineException e) {
                LOG.debug("{} stays for its date: {}", copy.objectName(), e.detail());
                unsaved.add(copy.objectName());
            }
        });
        return unsaved;
    }

    private void save(SlotName slot, OptionalLong copiedMillis) {
        if (copiedMillis.isPresent()
                && copiedMillis.getAsLong()
                        < logFolder.storedMillis(slot.objectName()).orElse(Long.MIN_VALUE)) {
            logFolder.put(prefixOf(slot) + copiedMillis.getAsLong(), ByteBuffer.wrap(Envelope.WITNESS.seal("")));
        }
    }

    private static String prefixOf(SlotName slot) {
        return FOLDER + Ordinals.ascending(slot.number()) + "-" + HexFormat.of().toHexDigits(slot.term()) + "-";
    }
}
