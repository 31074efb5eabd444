package dev.ledgerline.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.parquet.format.KeyValue;
import org.jspecify.annotations.Nullable;

/**
 * The checksums in a data file. They lie between its pages and its footer, where no Parquet reader looks:
 *
 * <pre>body | a sum for each block of the body | the body's length | the tail's sum | MARK | footer | trailer</pre>
 *
 * The tail is all that follows the body. Damage must not make a file pass for one that never had checksums, so both the
 * mark and a {@link #claim} in the footer say that it has them. Immutable.
 */
final class Checksums {
    static final int BLOCK_BYTES = 64 << 10;

    /** Holds most tails whole, and the claim in a footer of the widest table. */
    static final int FIRST_READ_BYTES = 32 << 10;

    private static final byte[] MARK = {(byte) 0xF5, 'L', 'L', 'S', 'U', 'M', 1, 0};
    private static final int SUM_BYTES = Integer.BYTES;
    private static final int FIXED_BYTES = Long.BYTES + SUM_BYTES + MARK.length;
    private static final String CLAIM_KEY = "ledgerline.checksums";
    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern CLAIM = Pattern.compile("crc32c:(\\p{XDigit}{16}):(\\p{XDigit}{16})");

    private final String name;
    private final long bodyBytes;
    private final byte[] tail;

    private Checksums(String name, long bodyBytes, byte[] tail) {
        this.name = name;
        this.bodyBytes = bodyBytes;
        this.tail = tail;
    }

    /**
     * Reads and tests a file's tail. Null if it has no checksums.
     *
     * @param end the file's last bytes, as far as they are at hand
     */
    static @Nullable Checksums of(FileBytes file, byte[] end) {
        long footerStart = Trailer.footerStart(end, file.size());
        ByteBuffer fixed = markedPart(file, end, footerStart);
        if (fixed == null) {
            if (isClaimed(file, end, footerStart)) {
                throw damaged(file.name(), "its checksums are not where its footer says");
            }
            return null;
        }
        long bodyBytes = fixed.getLong();
        if (bodyBytes >= 0 && bodyBytes < footerStart && footerStart(bodyBytes) == footerStart) {
            byte[] tail = range(file, end, bodyBytes, Math.toIntExact(file.size() - bodyBytes));
            if (sumOfTail(tail, bodyBytes) == fixed.getInt()) {
                return new Checksums(file.name(), bodyBytes, tail);
            }
        }
        throw damaged(file.name(), "its footer does not match its checksum");
    }

    /** The tail that a file gets in place of all that follows its body. */
    static byte[] tailFor(FileBytes file, long bodyBytes, byte[] footer) {
        ByteBuffer tail = ByteBuffer.allocate(Math.toIntExact(size(bodyBytes, footer.length) - bodyBytes))
                .order(LITTLE_ENDIAN);
        byte[] block = new byte[(int) Math.min(BLOCK_BYTES, bodyBytes)];
        for (long position = 0; position < bodyBytes; position += BLOCK_BYTES) {
            int length = (int) Math.min(BLOCK_BYTES, bodyBytes - position);
            file.ranges().read(position, block, 0, length);
            tail.putInt(sum(block, 0, length));
        }
        int sumAt = tail.putLong(bodyBytes).position();
        tail.putInt(0).put(MARK).put(footer).put(Trailer.of(footer.length));
        return tail.putInt(sumAt, sumOfTail(tail.array(), bodyBytes)).array();
    }

    /**
     * An entry of the footer's metadata, always of one length. It gives the file's size and its footer's start, because
     * some programs pass a file's metadata on to the files that they write, and there it must count for nothing.
     */
    static KeyValue claim(long bodyBytes, int footerBytes) {
        return new KeyValue(CLAIM_KEY)
                .setValue("crc32c:" + HEX.toHexDigits(size(bodyBytes, footerBytes)) + ":"
                        + HEX.toHexDigits(footerStart(bodyBytes)));
    }

    long bodyBytes() {
        return bodyBytes;
    }

    /** Holds only what {@link #requireMatch} needs. */
    Checksums ofBody() {
        return new Checksums(name, bodyBytes, Arrays.copyOf(tail, (int) (footerStart(bodyBytes) - bodyBytes)));
    }

    /** It covers the blocks' sums, and so stands for the whole file. */
    int storedSum() {
        return ByteBuffer.wrap(tail)
                .order(LITTLE_ENDIAN)
                .getInt((int) (footerStart(bodyBytes) - bodyBytes) - MARK.length - SUM_BYTES);
    }

    /** Tested already. Do not change it. */
    byte[] tail() {
        return tail;
    }

    /** Tests whole blocks of the body, of which the first starts at {@code position}. */
    void requireMatch(long position, byte[] blocks, int length) {
        ByteBuffer sums = ByteBuffer.wrap(tail).order(LITTLE_ENDIAN);
        for (int at = 0; at < length; at += BLOCK_BYTES) {
            int bytes = Math.min(BLOCK_BYTES, length - at);
            if (sum(blocks, at, bytes) != sums.getInt((int) ((position + at) / BLOCK_BYTES) * SUM_BYTES)) {
                throw damaged(
                        name, "the " + bytes + " bytes at offset " + (position + at) + " do not match their checksum");
            }
        }
    }

    /** What precedes a footer that starts there, if it ends with the mark. */
    private static @Nullable ByteBuffer markedPart(FileBytes file, byte[] end, long footerStart) {
        if (footerStart < FIXED_BYTES || footerStart > file.size()) {
            return null;
        }
        byte[] fixed = range(file, end, footerStart - FIXED_BYTES, FIXED_BYTES);
        return Arrays.equals(fixed, FIXED_BYTES - MARK.length, FIXED_BYTES, MARK, 0, MARK.length)
                ? ByteBuffer.wrap(fixed).order(LITTLE_ENDIAN)
                : null;
    }

    /** Searches the raw bytes, since the trailer that leads to the footer may be what is damaged. */
    private static boolean isClaimed(FileBytes file, byte[] end, long footerStart) {
        String text = new String(end, ISO_8859_1);
        int key = text.lastIndexOf(CLAIM_KEY);
        Matcher claim = CLAIM.matcher(text);
        if (key < 0 || !claim.find(key) || HexFormat.fromHexDigitsToLong(claim.group(1)) != file.size()) {
            return false;
        }
        long claimed = HexFormat.fromHexDigitsToLong(claim.group(2));
        return claimed == footerStart || markedPart(file, end, claimed) != null;
    }

    private static byte[] range(FileBytes file, byte[] end, long position, int length) {
        long at = position - (file.size() - end.length);
        return at >= 0 ? Arrays.copyOfRange(end, (int) at, (int) at + length) : file.read(position, length);
    }

    private static long footerStart(long bodyBytes) {
        return bodyBytes + (bodyBytes + BLOCK_BYTES - 1) / BLOCK_BYTES * SUM_BYTES + FIXED_BYTES;
    }

    private static long size(long bodyBytes, int footerBytes) {
        return footerStart(bodyBytes) + footerBytes + Trailer.BYTES;
    }

    /** Leaves out the place of this sum itself. */
    private static int sumOfTail(byte[] tail, long bodyBytes) {
        int mark = (int) (footerStart(bodyBytes) - bodyBytes) - MARK.length;
        CRC32C sum = new CRC32C();
        sum.update(tail, 0, mark - SUM_BYTES);
        sum.update(tail, mark, tail.length - mark);
        return (int) sum.getValue();
    }

    private static int sum(byte[] bytes, int at, int length) {
        CRC32C sum = new CRC32C();
        sum.update(bytes, at, length);
        return (int) sum.getValue();
    }

    static LedgerlineException damaged(String name, String problem) {
        return new LedgerlineException(ErrorCode.CORRUPT, name + " is damaged: " + problem + ". " + CheckedFile.REMEDY);
    }
}
