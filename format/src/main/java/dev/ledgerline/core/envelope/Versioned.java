package dev.ledgerline.core.envelope;

/** A body that chooses its {@link Envelope}'s format, so that a release which would misread it refuses it. */
public interface Versioned {
    /** The oldest format that it may be sealed in. */
    int format();
}
