package dev.ledgerline.core.run.codec;

/** Something decoded that the cache may keep. */
public interface Retained {
    long retainedBytes();
}
