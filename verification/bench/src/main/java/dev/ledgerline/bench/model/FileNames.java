package dev.ledgerline.bench.model;

import static dev.ledgerline.bench.model.Spelling.ascii;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;

/**
 * Paths. The first half of a file's UUID is its number, encrypted, so paths are as scattered as random ones, yet a
 * path gives back its number and sorting needs only eight bytes a file.
 */
public final class FileNames {
    public static final int MAX_PATH_BYTES = 256;

    private static final int UUID_LENGTH = 36;
    private static final byte[] HEX_DIGITS = ascii("0123456789abcdef");
    private static final byte[] DATE_KEY = ascii("event_date=");
    private static final int DEPOTS = 500;
    private static final int DAYS_PER_DEPOT = 1 << 10;
    private static final int DIGEST_WORDS = 8;
    private static final byte[] DEPOT_KEY = ascii("depot=D");
    private static final byte[] FOLDERS = ascii(
            "warehouse/logistics/production/europe-west/ingest/carrier-feeds/normalized/shipment-events/revision-0042/");
    private static final byte[] PART = ascii("part-");
    private static final byte[] EXTENSION = ascii(".parquet");

    private final Layout layout;
    private final Arrivals arrivals;
    private final long key;
    private final Permutation cipher;

    FileNames(Layout layout, Arrivals arrivals, long key) {
        this.layout = layout;
        this.arrivals = arrivals;
        this.key = key;
        // A version 4 UUID has 60 free bits in its first half.
        this.cipher = new Permutation(1L << 60, key);
    }

    /** Paths sort by this small number first, and then by {@link #sortKey}. */
    public int folder(long number) {
        return switch (layout) {
            case DATED, LONG -> (int) day(number);
            case NESTED -> depot(FileNumbers.position(number)) * DAYS_PER_DEPOT + (int) day(number);
            case FLAT -> 0;
            case HASHED -> (int) Hashes.below(Hashes.of(key + 1, number), 256);
        };
    }

    int depot(long position) {
        double fraction = Hashes.fraction(Hashes.of(key + 3, position));
        return (int) (fraction * fraction * fraction * DEPOTS);
    }

    public long sortKey(long number) {
        return cipher.apply(number);
    }

    public long numberOfSortKey(long sortKey) {
        return cipher.invert(sortKey);
    }

    /** The number of the file with this path. */
    public long numberOf(String path) {
        int at = path.length() - EXTENSION.length - UUID_LENGTH - (layout == Layout.LONG ? 1 + 8 * DIGEST_WORDS : 0);
        long sortKey = (Long.parseLong(path, at, at + 8, 16) << 28)
                | (Long.parseLong(path, at + 9, at + 13, 16) << 12)
                | Long.parseLong(path, at + 15, at + 18, 16);
        return numberOfSortKey(sortKey);
    }

    public String path(long number) {
        byte[] bytes = new byte[MAX_PATH_BYTES];
        return new String(bytes, 0, spell(number, bytes), StandardCharsets.US_ASCII);
    }

    /** Spells the path at the start of {@code into}, and returns its length. */
    public int spell(long number, byte[] into) {
        int at = layout == Layout.LONG ? put(FOLDERS, into, 0) : 0;
        if (layout == Layout.NESTED) {
            at = spellHex(depot(FileNumbers.position(number)), 3, into, put(DEPOT_KEY, into, at));
            into[at++] = '/';
        }
        if (layout != Layout.FLAT && layout != Layout.HASHED) {
            at = spellDate(day(number), into, put(DATE_KEY, into, at));
            into[at++] = '/';
        }
        if (layout == Layout.HASHED) {
            at = spellHex(folder(number), 2, into, at);
            into[at++] = '/';
        } else {
            at = put(PART, into, at);
        }
        at = spellUuid(number, into, at);
        return put(EXTENSION, into, layout == Layout.LONG ? spellDigest(number, into, at) : at);
    }

    private long day(long number) {
        return arrivals.day(FileNumbers.position(number));
    }

    private int spellDigest(long number, byte[] into, int start) {
        long seed = Hashes.of(key + 4, number);
        int at = spellGroup(seed, 8, into, start);
        for (int word = 1; word < DIGEST_WORDS; word++) {
            at = spellHex(Hashes.of(seed, word), 8, into, at);
        }
        return at;
    }

    private int spellUuid(long number, byte[] into, int start) {
        long first = sortKey(number);
        long second = Hashes.of(key + 2, number);
        int at = spellHex(first >>> 28, 8, into, start);
        at = spellGroup(first >>> 12, 4, into, at);
        at = spellGroup(0x4000 | (first & 0xFFF), 4, into, at);
        at = spellGroup(0x8000 | ((second >>> 48) & 0x3FFF), 4, into, at);
        return spellGroup(second, 12, into, at);
    }

    private static int spellGroup(long value, int digits, byte[] into, int at) {
        into[at] = '-';
        return spellHex(value, digits, into, at + 1);
    }

    private static int spellHex(long value, int digits, byte[] into, int at) {
        for (int digit = 0; digit < digits; digit++) {
            into[at + digit] = HEX_DIGITS[(int) (value >>> (4 * (digits - 1 - digit))) & 15];
        }
        return at + digits;
    }

    static int spellDate(long day, byte[] into, int at) {
        LocalDate date = LocalDate.ofEpochDay(day);
        int digits = date.getYear() * 1_000_000 + date.getMonthValue() * 1_000 + date.getDayOfMonth();
        for (int place = 9; place >= 0; place--) {
            into[at + place] = (byte) (place == 4 || place == 7 ? '-' : '0' + digits % 10);
            digits /= 10;
        }
        return at + 10;
    }

    private static int put(byte[] text, byte[] into, int at) {
        System.arraycopy(text, 0, into, at, text.length);
        return at + text.length;
    }
}
