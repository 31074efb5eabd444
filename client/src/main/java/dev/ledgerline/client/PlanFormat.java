package dev.ledgerline.client;

/** The encodings in which a coordinator sends plans. */
public enum PlanFormat {
    JSON_LINES("application/x-ndjson"),
    ARROW("application/vnd.apache.arrow.stream"),
    /** An Arrow stream whose paths are templates and digits. {@link Plan} reads it. */
    COMPACT_ARROW("application/vnd.ledgerline.plan+arrow");

    private final String mediaType;

    PlanFormat(String mediaType) {
        this.mediaType = mediaType;
    }

    public String mediaType() {
        return mediaType;
    }
}
