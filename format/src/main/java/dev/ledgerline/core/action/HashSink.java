package dev.ledgerline.core.action;

/** Takes the keys of one add. It hears at least once of each column that has a list, even an empty one. */
public interface HashSink {
    /** Each hash has five bytes. The array is reused. */
    void accept(int leaf, byte[] hashes, int length);
}
