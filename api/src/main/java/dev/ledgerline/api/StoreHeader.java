package dev.ledgerline.api;

/** Tells a coordinator that is cut off from its store from one that is stopping, and still finishes what it has. */
public final class StoreHeader {
    /** In a refusal of {@code /health}. */
    public static final String NAME = "Ledgerline-Store";

    public static final String UNREACHABLE = "unreachable";

    private StoreHeader() {}
}
