package dev.ledgerline.parquet;

import static dev.ledgerline.parquet.Checksums.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Some columns of some row groups of a data file, which can be written as a Parquet file of their own. A reader of that
 * file cannot reach a byte that was not tested. Immutable.
 */
public final class Excerpt {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
    private static final int REQUEST_BYTES = 4 << 20;

    /** Fetching so many needless bytes from S3 costs less than another request. */
    private static final int GAP_BYTES = 256 << 10;

    private final String name;
    private final long fileBytes;
    private final @Nullable Checksums checksums;
    private final List<Span> rows = new ArrayList<>();
    private final List<Move> moves = new ArrayList<>();
    private final List<Span> otherColumns = new ArrayList<>();
    private final byte[] footer;
    private long bodyBytes = MAGIC.length;

    /** From {@code start} up to {@code end}. */
    public record Span(long start, long end) {}

    private record Move(Span from, long to) {}

    Excerpt(
            FileBytes file,
            @Nullable Checksums checksums,
            FileMetaData whole,
            List<Integer> groups,
            Predicate<String> columns) {
        this.name = file.name();
        this.fileBytes = file.size();
        this.checksums = checksums;
        BitSet leaves = new BitSet();
        FileMetaData cut = new FileMetaData(
                        whole.getVersion(), cut(whole.getSchema(), columns, leaves), 0, new ArrayList<>())
                .setCreated_by(whole.getCreated_by())
                .setKey_value_metadata(whole.getKey_value_metadata());
        if (whole.isSetColumn_orders()) {
            cut.setColumn_orders(
                    leaves.stream().mapToObj(whole.getColumn_orders()::get).toList());
        }
        long firstRow = 0;
        for (int number = 0, next = 0; next < groups.size(); number++) {
            RowGroup group = whole.getRow_groups().get(number);
            if (groups.get(next) == number) {
                next++;
                rows.add(new Span(firstRow, firstRow + group.getNum_rows()));
                cut.setNum_rows(cut.getNum_rows() + group.getNum_rows()).addToRow_groups(moved(group, leaves));
            }
            firstRow += group.getNum_rows();
        }
        moves.sort(Comparator.comparingLong(move -> move.from.start));
        footer = bytesOf(cut);
    }

    /** Whether the footer has nothing that is unknown here, or that lies outside the file. */
    static boolean canCut(FileMetaData footer, long fileBytes) {
        long leaves =
                footer.getSchema().stream().skip(1).filter(Excerpt::isLeaf).count();
        Predicate<ColumnChunk> isInside = chunk -> chunk.isSetMeta_data()
                && !chunk.isSetFile_path()
                && !chunk.getMeta_data().getPath_in_schema().isEmpty()
                && pagesOf(chunk).start >= 0
                && pagesOf(chunk).start <= pagesOf(chunk).end
                && pagesOf(chunk).end <= fileBytes;
        // Up to 1.2.8, parquet-mr left a dictionary's header out of its chunk's size.
        return leaves > 0
                && !String.valueOf(footer.getCreated_by()).matches("parquet-mr( version 1\\.[0-2]\\..*)?")
                && (!footer.isSetColumn_orders()
                        || (footer.getColumn_ordersSize() == leaves
                                && footer.getColumn_orders().stream().allMatch(ColumnOrder::isSet)))
                && footer.getRow_groups().stream()
                        .allMatch(group -> group.getColumnsSize() == leaves
                                && group.getColumns().stream().allMatch(isInside));
    }

    /** The size of the file that {@link #write} makes. */
    public long bytes() {
        return bodyBytes + footer.length + Trailer.BYTES;
    }

    /** Where its rows lie among the file's, in order. */
    public List<Span> rows() {
        return rows;
    }

    public boolean hasChecksums() {
        return checksums != null;
    }

    /**
     * Fetches and tests its pages, and writes its file.
     *
     * @param sideBySide runs the jobs, and returns when all have ended
     */
    public void write(FileBytes file, Path target, Consumer<List<Runnable>> sideBySide) {
        try (FileChannel out = FileChannel.open(target, CREATE, WRITE)) {
            put(out, ByteBuffer.wrap(MAGIC), 0);
            put(out, ByteBuffer.wrap(footer), bodyBytes);
            put(out, ByteBuffer.wrap(Trailer.of(footer.length)), bodyBytes + footer.length);
            sideBySide.accept(requestsFor(moves.stream().map(Move::from).toList(), GAP_BYTES).stream()
                    .<Runnable>map(request -> () -> copy(tested(file, request), request, out))
                    .toList());
        } catch (IOException | UncheckedIOException e) {
            throw new LedgerlineException(ErrorCode.INTERNAL, "Cannot copy a part of " + name + " to read it: " + e, e);
        }
        if (checksums == null) {
            PageChecksums.requireMatch(target, name);
        }
    }

    /** For one who reads its columns in the file itself: tests all but the pages of other columns in its groups. */
    public void requireSoundIn(FileBytes file) {
        List<Span> reachable = new ArrayList<>();
        long start = 0;
        for (Span other : otherColumns.stream()
                .sorted(Comparator.comparingLong(Span::start))
                .toList()) {
            reachable.add(new Span(start, other.start));
            start = Math.max(start, other.end);
        }
        reachable.add(new Span(start, fileBytes));
        requestsFor(reachable, 0).parallelStream().forEach(request -> tested(file, request));
    }

    private byte[] tested(FileBytes file, Span request) {
        byte[] bytes = file.read(request.start, (int) (request.end - request.start));
        if (checksums != null) {
            checksums.requireMatch(request.start, bytes, bytes.length);
        }
        return bytes;
    }

    private void copy(byte[] bytes, Span request, FileChannel out) {
        for (Move move : moves) {
            long start = Math.max(request.start, move.from.start);
            long end = Math.min(request.end, move.from.end);
            if (start < end) {
                ByteBuffer part = ByteBuffer.wrap(bytes, (int) (start - request.start), (int) (end - start));
                put(out, part, move.to + start - move.from.start);
            }
        }
    }

    /** Whole blocks of the body around spans that are in order, with neighbours joined. */
    private List<Span> requestsFor(List<Span> spans, int gapBytes) {
        long limit = checksums == null ? fileBytes : checksums.bodyBytes();
        List<Span> joined = new ArrayList<>();
        for (Span span : spans) {
            if (span.start >= span.end) {
                continue;
            }
            long start = span.start / BLOCK_BYTES * BLOCK_BYTES;
            long end = Math.min(limit, (span.end + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES);
            Span last = joined.isEmpty() ? null : joined.get(joined.size() - 1);
            if (last != null && start <= last.end + gapBytes) {
                joined.set(joined.size() - 1, new Span(last.start, Math.max(end, last.end)));
            } else {
                joined.add(new Span(start, end));
            }
        }
        List<Span> requests = new ArrayList<>();
        for (Span span : joined) {
            for (long start = span.start; start < span.end; start += REQUEST_BYTES) {
                requests.add(new Span(start, Math.min(span.end, start + REQUEST_BYTES)));
            }
        }
        return requests;
    }

    private RowGroup moved(RowGroup group, BitSet leaves) {
        RowGroup moved = new RowGroup(new ArrayList<>(), 0, group.getNum_rows());
        for (int leaf = 0; leaf < group.getColumnsSize(); leaf++) {
            Span pages = pagesOf(group.getColumns().get(leaf));
            if (!leaves.get(leaf)) {
                otherColumns.add(pages);
                continue;
            }
            ColumnMetaData chunk = group.getColumns().get(leaf).getMeta_data().deepCopy();
            if (chunk.getDictionary_page_offset() > 0) {
                chunk.setDictionary_page_offset(chunk.getDictionary_page_offset() - pages.start + bodyBytes);
            }
            chunk.setData_page_offset(chunk.getData_page_offset() - pages.start + bodyBytes);
            chunk.unsetIndex_page_offset();
            chunk.unsetBloom_filter_offset();
            chunk.unsetBloom_filter_length();
            moved.setTotal_byte_size(moved.getTotal_byte_size() + chunk.getTotal_uncompressed_size())
                    .addToColumns(new ColumnChunk(0).setMeta_data(chunk));
            moves.add(new Move(pages, bodyBytes));
            bodyBytes += pages.end - pages.start;
        }
        return moved;
    }

    /** Notes the places of the leaves that stay. If no column is wanted the first stays, since a file needs one. */
    private static List<SchemaElement> cut(List<SchemaElement> schema, Predicate<String> columns, BitSet leaves) {
        SchemaElement root = schema.get(0).deepCopy().setNum_children(0);
        List<SchemaElement> kept = new ArrayList<>(List.of(root));
        for (int start = 1, end = 1, leaf = 0; start < schema.size(); start = end) {
            int firstLeaf = leaf;
            for (int open = 1; open > 0 && end < schema.size(); end++) {
                open += schema.get(end).getNum_children() - 1;
                leaf += isLeaf(schema.get(end)) ? 1 : 0;
            }
            if (columns.test(schema.get(start).getName())) {
                kept.addAll(schema.subList(start, end));
                root.setNum_children(root.getNum_children() + 1);
                leaves.set(firstLeaf, leaf);
            }
        }
        return kept.size() > 1 ? kept : cut(schema, schema.get(1).getName()::equals, leaves);
    }

    private static boolean isLeaf(SchemaElement element) {
        return element.isSetType() && element.getNum_children() == 0;
    }

    private static Span pagesOf(ColumnChunk chunk) {
        long start = StoredChunk.startOf(chunk.getMeta_data());
        return new Span(start, start + chunk.getMeta_data().getTotal_compressed_size());
    }

    private static byte[] bytesOf(FileMetaData footer) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            Util.writeFileMetaData(footer, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static void put(FileChannel out, ByteBuffer bytes, long position) {
        try {
            for (long at = position; bytes.hasRemaining(); ) {
                at += out.write(bytes, at);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
