package dev.ledgerline.server.http;

/** The types of bodies. */
public final class MediaTypes {
    public static final String JSON = "application/json";
    public static final String JSON_LINES = "application/x-ndjson";
    public static final String ARROW = "application/vnd.apache.arrow.stream";
    public static final String COMPACT_ARROW = "application/vnd.ledgerline.plan+arrow";
    public static final String CHANGE_HANDLE = "application/vnd.ledgerline.change";
    public static final String BYTES = "application/octet-stream";

    private MediaTypes() {}
}
