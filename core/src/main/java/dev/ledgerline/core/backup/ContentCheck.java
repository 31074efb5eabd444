package dev.ledgerline.core.backup;

/** Tests the checksums that a data file carries within itself, while it is being read. Thread-safe. */
public interface ContentCheck {
    ContentCheck NONE = (name, size, modificationTime, bytes) -> bytes;

    /** Reads exactly the bytes that it is asked for. */
    interface Ranges {
        void read(long position, byte[] into, int at, int length);
    }

    /**
     * The same bytes, for one thread. This or a read throws {@code corrupt} if they are damaged, or if the name shows that
     * an entry of this size and time was made for another file.
     */
    Ranges checked(String name, long size, long modificationTime, Ranges bytes);
}
