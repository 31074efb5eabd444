package dev.ledgerline.core.run;

import org.jspecify.annotations.Nullable;

/**
 * Some scattered entries of a run that plans keep asking for: those of popular keys, and those that lack a statistic and
 * so are in every plan on its column. Each would cost the opening of a part and the reading of a page. Thread-safe,
 * since what it holds is immutable and a race only loses some of it.
 */
final class RecentEntries {
    private static final int SLOTS_PER_PART = 16;
    private static final int LONGEST_PATH_BYTES = 160;
    private static final int LARGEST_DICTIONARY_BYTES = 512;

    /** An entry that is read once should seldom displace one that is read all the time. */
    private static final int READS_PER_ADMISSION = 8;

    static final int MOST_BYTES_PER_PART = SLOTS_PER_PART * (68 + LONGEST_PATH_BYTES) + LARGEST_DICTIONARY_BYTES;

    @SuppressWarnings("ArrayRecordComponent")
    record Entry(int row, byte[] path, long size, long modificationTime, int partitionAndFlags) {}

    private record Dictionary(BytesVector texts) {}

    private final @Nullable Entry[] entries;
    private final @Nullable Dictionary[] dictionaries;
    private int misses;

    RecentEntries(int parts) {
        this.entries = new Entry[parts * SLOTS_PER_PART];
        this.dictionaries = new Dictionary[parts];
    }

    @Nullable
    Entry find(int row) {
        Entry entry = entries[slotOf(row)];
        return entry != null && entry.row == row ? entry : null;
    }

    boolean admits(int pathLength) {
        return pathLength <= LONGEST_PATH_BYTES && Hashes.fold(++misses) % READS_PER_ADMISSION == 0;
    }

    void add(Entry entry) {
        entries[slotOf(entry.row)] = entry;
    }

    @Nullable
    BytesVector dictionaryOf(int part) {
        Dictionary dictionary = dictionaries[part];
        return dictionary == null ? null : dictionary.texts;
    }

    void addDictionary(int part, BytesVector texts) {
        if (texts.retainedBytes() <= LARGEST_DICTIONARY_BYTES) {
            dictionaries[part] = new Dictionary(texts);
        }
    }

    private int slotOf(int row) {
        return (int) (((Hashes.fold(row) >>> Integer.SIZE) * entries.length) >>> Integer.SIZE);
    }
}
