package dev.ledgerline.core.log;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a folder from a copy that has taken its place, even one with the same log, by its first slot: the file in a
 * directory, and the date in a bucket. A note beside the milestones keeps that for later processes. Thread-safe.
 */
public final class CopyWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CopyWatch.class);

    /** No writer may take longer from storing a file to its commit. */
    private static final Duration LONGEST_WRITE = Duration.ofDays(1);

    private final Store logFolder;
    private final Binding binding;
    private final Platform platform;
    private final AtomicReference<@Nullable String> firstTag = new AtomicReference<>();
    private volatile @Nullable String settledTag;
    private volatile boolean followsAnother;

    CopyWatch(Store logFolder, Binding binding, Platform platform) {
        this.logFolder = logFolder;
        this.binding = binding;
        this.platform = platform;
    }

    /** For a sequencer, as its term begins and now and then. A failure leaves the look to the next call. */
    public void look() {
        try {
            String tag = tag();
            firstTag.compareAndSet(null, tag);
            if (tag != null && !tag.equals(settledTag)) {
                binding.milestoneFolder().ifPresent(notes -> compare(tag, notes));
            }
        } catch (LedgerlineException e) {
            LOG.debug("Could not compare {} with its note: {}", logFolder.location(), e.detail());
        }
    }

    /** A change of the file's owner, permissions or links looks the same. A bucket is not asked. */
    public boolean mayBeReplaced() {
        String first = firstTag.get();
        return followsAnother || (first != null && !logFolder.isRemote() && !first.equals(tag()));
    }

    private void compare(String tag, Store notes) {
        // A whole store that is copied to another place has replaced nothing.
        String prefix = "folder-" + hash(logFolder.location()) + "-";
        String own = prefix + hash(tag);
        List<String> found = notes.list(prefix, "", 100);
        List<String> others = found.stream().filter(name -> !name.equals(own)).toList();
        followsAnother = !others.isEmpty() && !isOld(notes.storedMillis(own));
        if (!found.contains(own)) {
            Envelope.WITNESS.create(notes, own, "");
        } else if (!followsAnother && !others.isEmpty()) {
            notes.delete(others);
        }
        settledTag = followsAnother ? null : tag;
    }

    private boolean isOld(OptionalLong storedMillis) {
        return storedMillis.isPresent() && platform.nowMillis() - storedMillis.getAsLong() > LONGEST_WRITE.toMillis();
    }

    private static String hash(String text) {
        return HexFormat.of().toHexDigits(text.hashCode());
    }

    private @Nullable String tag() {
        String name = SlotName.ofFence(0).objectName();
        if (!logFolder.isRemote()) {
            return logFolder.fileIdentity(name);
        }
        OptionalLong millis = logFolder.storedMillis(name);
        return millis.isEmpty() ? null : Long.toString(millis.getAsLong());
    }
}
