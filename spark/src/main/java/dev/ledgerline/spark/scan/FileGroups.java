package dev.ledgerline.spark.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Serializable;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.roaringbitmap.RoaringBitmap;

/**
 * Some of the 2^20 groups that paths hash into. Immutable.
 *
 * <p>Before MERGE, UPDATE or DELETE rewrite anything, Spark collects on the driver which files hold a matching row.
 * Collecting groups in place of paths bounds that at any file count. The price is that a file which shares its group
 * with a matching one is rewritten unchanged: about one candidate in a million, for each file that matches.
 */
public record FileGroups(RoaringBitmap members) implements Serializable {
    private static final int BITS = 20;
    public static final FileGroups ALL = new FileGroups(RoaringBitmap.bitmapOfRange(0, 1 << BITS));

    public static int groupOf(String path) {
        CRC32C hash = new CRC32C();
        hash.update(path.getBytes(UTF_8));
        return (int) hash.getValue() >>> (Integer.SIZE - BITS);
    }

    FileGroups narrowedTo(IntStream groups) {
        return new FileGroups(RoaringBitmap.and(members, RoaringBitmap.bitmapOfUnordered(groups.toArray())));
    }

    public FileGroups plus(FileGroups other) {
        return new FileGroups(RoaringBitmap.or(members, other.members));
    }

    boolean isEmpty() {
        return members.isEmpty();
    }

    public boolean holds(String path) {
        return members.contains(groupOf(path));
    }
}
