package dev.ledgerline.core.disk;

/** The folders of a local directory. No file moves between them, so each may be a link or a mount. */
public enum LocalFolder {
    /** Spills, and caches that end with the process. */
    SCRATCH("ledgerline-files"),
    PATHS("ledgerline-paths"),
    INDEXES("ledgerline-indexes");

    final String fileName;

    LocalFolder(String fileName) {
        this.fileName = fileName;
    }
}
