package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;

/** The row groups of a data file, as its tested footer describes them. Immutable. */
public final class RowGroups {
    private static final int LEAST_FIRST_READ_BYTES = 64 << 10;
    private static final int MOST_FIRST_READ_BYTES = 1 << 20;
    private static final int BYTES_FOR_EACH_OF_A_FOOTER = 128;
    private static final Set<DataType> WHOLE =
            Set.of(Primitive.BYTE, Primitive.SHORT, Primitive.INTEGER, Primitive.LONG);

    private final FileBytes file;
    private final @Nullable Checksums checksums;
    private final FileMetaData footer;
    private final Origin origin;

    /** By their paths in lower case. */
    private final Map<List<String>, List<StoredChunk>> chunks;

    private RowGroups(
            FileBytes file,
            @Nullable Checksums checksums,
            FileMetaData footer,
            Origin origin,
            Map<List<String>, List<StoredChunk>> chunks) {
        this.file = file;
        this.checksums = checksums;
        this.footer = footer;
        this.origin = origin;
        this.chunks = chunks;
    }

    /**
     * Mostly takes one request. Empty for a file so unusual that it must be read whole.
     *
     * @param modificationTime that of the file's entry
     */
    public static Optional<RowGroups> of(FileBytes file, long modificationTime) {
        long likelyBytes = Math.max(LEAST_FIRST_READ_BYTES, file.size() / BYTES_FOR_EACH_OF_A_FOOTER);
        byte[] end = file.tail((int) Math.min(MOST_FIRST_READ_BYTES, likelyBytes));
        Checksums checksums = Checksums.of(file, end);
        FileIdentity.require(file.name(), file.size(), modificationTime, () -> Optional.ofNullable(checksums));
        FileBytes atHand = file.endingWith(checksums == null ? end : checksums.tail());
        if (Trailer.footerStart(end, file.size()) < 0) {
            return Optional.empty();
        }
        byte[] stored = Trailer.footerOf(atHand);
        Map<List<String>, List<StoredChunk>> chunks = new HashMap<>();
        try {
            ParquetFile.Layout layout = FooterParser.parse(
                            Trailer.fileOf(file.name(), stored),
                            FooterParser.Limits.NONE,
                            column -> true,
                            chunk -> chunks.computeIfAbsent(
                                            lowerCase(chunk.metadata().getPath_in_schema()), path -> new ArrayList<>())
                                    .add(chunk))
                    .layout();
            FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(stored));
            return layout.needsCopy() || !Excerpt.canCut(footer, file.size())
                    ? Optional.empty()
                    : Optional.of(new RowGroups(
                            file, checksums == null ? null : checksums.ofBody(), footer, layout.origin(), chunks));
        } catch (TException | IOException malformed) {
            return Optional.empty();
        }
    }

    public int count() {
        return footer.getRow_groupsSize();
    }

    /** A bound of a group's text. Null if it is in any doubt. */
    public byte @Nullable [] textBound(int group, List<String> path, boolean isMaximum) {
        StoredChunk chunk = believed(group, path, Primitive.STRING);
        return chunk == null ? null : chunk.orderedBound(isMaximum);
    }

    /** The same for any type that a table keeps as whole numbers. Floats have none: writers leave NaN out. */
    public @Nullable BigInteger wholeBound(int group, List<String> path, DataType type, boolean isMaximum) {
        boolean isWhole = !Set.of(Primitive.FLOAT, Primitive.DOUBLE, Primitive.STRING, Primitive.BINARY)
                .contains(type);
        StoredChunk chunk = isWhole ? believed(group, path, type) : null;
        byte[] bound = chunk == null ? null : chunk.orderedBound(isMaximum);
        return chunk == null || bound == null ? null : chunk.whole(bound);
    }

    /**
     * Some groups of some columns.
     *
     * @param groups ascending
     * @param columns chooses by the names in the file
     */
    public Excerpt excerpt(List<Integer> groups, Predicate<String> columns) {
        return new Excerpt(file, checksums, footer, groups, columns);
    }

    /** What the pages of those columns take in one group. */
    public long bytesOf(int group, Predicate<String> columns) {
        return footer.getRow_groups().get(group).getColumns().stream()
                .filter(chunk ->
                        columns.test(chunk.getMeta_data().getPath_in_schema().get(0)))
                .mapToLong(chunk -> chunk.getMeta_data().getTotal_compressed_size())
                .sum();
    }

    private @Nullable StoredChunk believed(int group, List<String> path, DataType type) {
        List<StoredChunk> ofLeaf = chunks.getOrDefault(lowerCase(path), List.of());
        if (ofLeaf.size() != count() || !origin.hasReliableStatistics()) {
            return null;
        }
        StoredChunk chunk = ofLeaf.get(group);
        StoredScalar leaf = chunk.leaf();
        boolean countsAlike = leaf.type().equals(type)
                || (WHOLE.contains(leaf.type()) && WHOLE.contains(type))
                || (leaf.type() instanceof DataType.Decimal stored
                        && type instanceof DataType.Decimal wanted
                        && stored.scale() == wanted.scale());
        boolean isPlain = leaf.form() == StoredScalar.Form.PLAIN && !leaf.isInLegacyCalendar(origin);
        return countsAlike && isPlain && chunk.levels() < 2 ? chunk : null;
    }

    private static List<String> lowerCase(List<String> path) {
        return path.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
    }
}
