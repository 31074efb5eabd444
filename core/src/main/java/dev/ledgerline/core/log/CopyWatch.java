package dev.ledgerline.core.log;

import dev.ledgerline.core.store.Store;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Tells a directory from a copy that has taken its place, even one with the same log, by the file of its first slot. Thread-safe. */
public final class CopyWatch {
    private final Store logFolder;
    private final AtomicReference<@Nullable String> firstTag = new AtomicReference<>();

    CopyWatch(Store logFolder) {
        this.logFolder = logFolder;
    }

    /** Asks the store only until it has seen the file once. */
    public void begin() {
        if (firstTag.get() == null && !logFolder.isRemote()) {
            firstTag.compareAndSet(null, tag());
        }
    }

    /** Since {@link #begin}. A change of the file's owner, permissions or links looks the same. */
    public boolean mayBeReplaced() {
        String first = firstTag.get();
        return first != null && !first.equals(tag());
    }

    private @Nullable String tag() {
        return logFolder.fileIdentity(SlotName.ofFence(0).objectName());
    }
}
