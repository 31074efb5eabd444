package dev.ledgerline.core.backup;

import java.time.Instant;

/** What tells one backup of a folder from the others. */
record BackupSummary(long number, Subject subject, long missingFiles, boolean overtaken) {
    /** One version of one table. After a store is set back, a table's numbers return, but not with their times. */
    record Subject(String tableId, long version, long timeMillis) {}

    static BackupSummary of(long number, BackupManifest manifest) {
        TableImage image = manifest.image();
        return new BackupSummary(
                number,
                new Subject(image.tableId(), image.version(), image.timeMillis()),
                manifest.missingFiles(),
                manifest.overtaken());
    }

    /** With the option that chooses it. */
    String describe() {
        return "--backup " + number + " (version " + subject.version() + ", committed at "
                + Instant.ofEpochMilli(subject.timeMillis()) + ", of the table with the id " + subject.tableId() + ")";
    }
}
