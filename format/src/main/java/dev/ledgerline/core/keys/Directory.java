package dev.ledgerline.core.keys;

import dev.ledgerline.api.KeyHash;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What ends an index's last object. It has one entry for every {@link PageShape#GROUP_PAGES} pages, which is enough because
 * hashes are even: a hash's page within its group can be worked out. So those of a whole table stay in memory.
 */
record Directory(int rows, List<Column> columns) {
    /** The directory's length, the magic number and the checksum. */
    static final int TRAILER_BYTES = 3 * Integer.BYTES;
    /** "LLKY" as it lies in an object. */
    static final int MAGIC = 0x594B4C4C;

    private static final int COLUMN_BYTES = 2 * Integer.BYTES + Long.BYTES + Extent.BYTES;
    private static final int GROUP_BYTES = Long.BYTES + Extent.BYTES;

    /** Adjacent pages. */
    record Group(long lastHash, Extent extent) {
        int pages() {
            return (extent.length() + PageShape.PAGE_BYTES - 1) / PageShape.PAGE_BYTES;
        }

        /** Those of the pages {@code [from, to)} that exist. */
        Extent pages(int from, int to) {
            int start = Math.max(0, from) * PageShape.PAGE_BYTES;
            int end = Math.min(extent.length(), to * PageShape.PAGE_BYTES);
            return new Extent(extent.object(), extent.offset() + start, end - start);
        }
    }

    /** @param rowsWithoutKeys a bitmap's section, or {@link Extent#NONE} */
    record Column(int number, long postings, Extent rowsWithoutKeys, List<Group> groups) {
        long bytes() {
            return rowsWithoutKeys.length()
                    + groups.stream().mapToLong(group -> group.extent.length()).sum();
        }

        /** The first group that does not end below {@code hash}, or their number. */
        int groupOf(long hash) {
            int low = 0;
            for (int high = groups.size(); low < high; ) {
                int middle = (low + high) >>> 1;
                if (groups.get(middle).lastHash < hash) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }

        /** Where in its group a hash would lie if they were spread quite evenly. */
        int likelyPage(int group, long hash) {
            long before = group == 0 ? -1 : groups.get(group - 1).lastHash;
            Group pages = groups.get(group);
            return (int)
                    ((hash - before - 1) * pages.extent.length() / (pages.lastHash - before) / PageShape.PAGE_BYTES);
        }
    }

    /** With room for the checksum. */
    static byte[] encode(int rows, List<Column> columns) {
        int groups = columns.stream().mapToInt(column -> column.groups.size()).sum();
        byte[] section =
                new byte[2 * Integer.BYTES + COLUMN_BYTES * columns.size() + GROUP_BYTES * groups + TRAILER_BYTES];
        ByteBuffer out = ByteBuffer.wrap(section).order(ByteOrder.LITTLE_ENDIAN);
        out.putInt(rows).putInt(columns.size());
        for (Column column : columns) {
            column.rowsWithoutKeys.writeTo(out.putInt(column.number).putLong(column.postings));
            out.putInt(column.groups.size());
            column.groups.forEach(group -> group.extent.writeTo(out.putLong(group.lastHash)));
        }
        out.putInt(section.length).putInt(MAGIC);
        return section;
    }

    /** Null if no writer could have produced it. */
    static @Nullable Directory decode(ByteBuffer in, int lastObject) {
        try {
            int rows = in.getInt();
            List<Column> columns = new ArrayList<>();
            for (int left = in.getInt(), before = -1; left > 0; left--) {
                Column column = new Column(in.getInt(), in.getLong(), Extent.readFrom(in), new ArrayList<>());
                for (int groups = in.getInt(); groups > 0; groups--) {
                    column.groups.add(new Group(in.getLong(), Extent.readFrom(in)));
                }
                if (column.number <= before || !isPossible(column, lastObject)) {
                    return null;
                }
                before = column.number;
                columns.add(column);
            }
            return new Directory(rows, columns);
        } catch (BufferUnderflowException endsEarly) {
            return null;
        }
    }

    private static boolean isPossible(Column column, int lastObject) {
        long before = 0;
        for (Group group : column.groups) {
            Extent pages = group.extent;
            if (group.lastHash < before
                    || pages.object() > lastObject
                    || pages.length() <= 0
                    || pages.length() > PageShape.GROUP_PAGES * PageShape.PAGE_BYTES) {
                return false;
            }
            before = group.lastHash;
        }
        return before < KeyHash.END
                && column.postings >= column.groups.size()
                && column.rowsWithoutKeys.object() <= lastObject;
    }
}
