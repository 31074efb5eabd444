package dev.ledgerline.core.backup;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.RunRef;
import java.util.List;

/**
 * A whole backup. It is written last, and all that it names stays for good.
 *
 * @param index the runs of the {@link CopyIndex}, oldest first
 * @param missingFiles how many of the image's entries have no data file in the backup
 */
record Manifest(
        @Tag("i") TableImage image,
        @Tag("x") List<RunRef> index,
        @Tag("m") long missingFiles) {
    boolean hasDataFiles() {
        return missingFiles < image.files().liveFiles();
    }
}
