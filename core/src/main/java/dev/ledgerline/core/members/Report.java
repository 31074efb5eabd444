package dev.ledgerline.core.members;

/** What a member says of itself when it is greeted. */
public record Report(boolean isReady) {}
