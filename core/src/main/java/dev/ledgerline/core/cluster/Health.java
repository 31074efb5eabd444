package dev.ledgerline.core.cluster;

/** What a ping shows of a peer. Only {@link #STUCK} concerns one table, and the others hold for its whole process. */
public enum Health {
    SOUND,
    /** It answers that the store keeps the table's log waiting. */
    STUCK,
    /** It answers that it hears nothing from the store. */
    STORELESS,
    /** No coordinator answers. */
    SILENT
}
