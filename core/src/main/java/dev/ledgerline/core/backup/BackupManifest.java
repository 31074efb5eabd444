package dev.ledgerline.core.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.RunRef;
import java.util.List;

/**
 * A whole backup. It is written last, and all that it names stays until a later generation drops it.
 *
 * @param index the runs of the {@link CopyIndex}, oldest first
 * @param missingFiles how many of the image's entries have no data file in the backup
 * @param overtaken whether a backup of a later version finished first, so that this one does not count as the newest
 * @param generation of the {@link BackupFolder} that holds what it names
 */
record BackupManifest(
        @Tag("i") TableImage image,
        @Tag("x") List<RunRef> index,
        @Tag("m") long missingFiles,
        @Tag("o") boolean overtaken,

        @Tag("g") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long generation) {
    BackupManifest asOvertaken() {
        return new BackupManifest(image, index, missingFiles, true, generation);
    }

    boolean hasDataFiles() {
        return missingFiles < image.files().liveFiles();
    }
}
