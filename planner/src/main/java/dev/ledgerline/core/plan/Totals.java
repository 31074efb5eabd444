package dev.ledgerline.core.plan;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.Summary;
import dev.ledgerline.api.Summary.ListedFile;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StoredChecksums;
import dev.ledgerline.core.run.StoredVectors;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Vector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gathers a {@link Summary} in bounded memory. Thread-safe. */
final class Totals {
    static final long UNCOUNTED = -1;

    private static final int ITEM_BYTES = 256;
    /** A text is held as it is, parsed, and in the reply. */
    private static final int BYTES_PER_CHARACTER = 6;

    private final ImportedFiles imported;
    private final boolean byPartition;
    private final StoredVectors vectors = new StoredVectors();
    private final Map<String, Long> rowsByPartition = new HashMap<>();
    private final Set<ListedFile> uncounted = new HashSet<>();
    private final Map<StreamId, Outermost> outermost = new HashMap<>();
    /** Negative once the lists have been given up. */
    private long roomBytes;

    private long files;
    private long bytes;
    private long largestBytes;

    private record Outermost(Vector bound, ListedFile file, String partition, long rows) {}

    Totals(ImportedFiles imported, boolean byPartition, long roomBytes) {
        this.imported = imported;
        this.byPartition = byPartition;
        this.roomBytes = roomBytes;
    }

    /** Of two numbers that are not negative. It stays at the greatest, since commits may state any. */
    static long sum(long one, long other) {
        return one + other < 0 ? Long.MAX_VALUE : one + other;
    }

    static boolean isFurtherOut(StreamId bound, int order) {
        return bound.role() == StreamId.Role.MIN ? order < 0 : order > 0;
    }

    synchronized void addFiles(int count, long theirBytes, long theirLargest) {
        files += count;
        bytes = sum(bytes, theirBytes);
        largestBytes = Math.max(largestBytes, theirLargest);
    }

    synchronized void addRows(BytesVector partitions, long[] rows) {
        for (int id = 0; id < rows.length && roomBytes >= 0; id++) {
            if (rows[id] > 0) {
                String partition = keyOf(partitions, id);
                if (!rowsByPartition.containsKey(partition)) {
                    charge(partition.length());
                }
                rowsByPartition.merge(partition, rows[id], Totals::sum);
            }
        }
    }

    synchronized void addUncounted(Run run, EntryCursor entry) {
        if (uncounted.size() == Summary.MOST_UNCOUNTED) {
            roomBytes = -1;
        } else if (roomBytes >= 0) {
            charge(entry.pathLength() + entry.partitionDictionary().length(entry.partitionId()));
            ListedFile file = fileAt(run, entry);
            if (file.deletionVector() != null) {
                charge(file.deletionVector().sizeInBytes());
            }
            uncounted.add(file);
        }
    }

    synchronized boolean isOutermost(StreamId bound, Vector values, int row) {
        Outermost known = outermost.get(bound);
        return known == null || isFurtherOut(bound, values.compare(row, known.bound(), 0));
    }

    /** The file has been added like any other, with {@code rows}. */
    synchronized void offerOutermost(StreamId bound, Vector values, int row, Run run, EntryCursor entry, long rows) {
        if (isOutermost(bound, values, row)) {
            Vector value = bound.kind().newVector();
            value.copy(0, values, row);
            outermost.put(
                    bound,
                    new Outermost(
                            value, fileAt(run, entry), keyOf(entry.partitionDictionary(), entry.partitionId()), rows));
        }
    }

    synchronized Summary finish(long version) {
        if (roomBytes < 0 || rowsByPartition.values().stream().reduce(0L, Totals::sum) == Long.MAX_VALUE) {
            return new Summary(version, files, bytes, largestBytes, false, List.of(), List.of(), List.of());
        }
        Set<ListedFile> extremes = new HashSet<>();
        for (Outermost found : outermost.values()) {
            if (extremes.add(found.file()) && !uncounted.remove(found.file())) {
                rowsByPartition.merge(found.partition(), -found.rows(), Long::sum);
            }
        }
        List<Summary.Count> counted = rowsByPartition.entrySet().stream()
                .filter(rows -> rows.getValue() > 0)
                .map(rows -> new Summary.Count(valuesIn(rows.getKey()), rows.getValue()))
                .toList();
        return new Summary(
                version, files, bytes, largestBytes, true, counted, List.copyOf(uncounted), List.copyOf(extremes));
    }

    private void charge(int characters) {
        roomBytes -= ITEM_BYTES + (long) BYTES_PER_CHARACTER * characters;
    }

    private String keyOf(BytesVector partitions, int id) {
        return byPartition ? textOf(partitions, id) : "";
    }

    private ListedFile fileAt(Run run, EntryCursor entry) {
        return new ListedFile(
                entry.path(),
                entry.size(),
                entry.modificationTime(),
                valuesIn(textOf(entry.partitionDictionary(), entry.partitionId())),
                (entry.flags() & RowBatch.EXTERNAL) == 0 ? null : imported.rootOf(entry.path()),
                vectors.read(run, entry.row(), entry.flags()),
                new StoredChecksums().read(run, entry.row()));
    }

    private static String textOf(BytesVector partitions, int id) {
        return new String(partitions.data(), partitions.start(id), partitions.length(id), StandardCharsets.UTF_8);
    }

    private static Map<String, @Nullable String> valuesIn(String json) {
        try {
            Map<String, @Nullable String> values = new LinkedHashMap<>();
            Json.mapper()
                    .readTree(json)
                    .properties()
                    .forEach(column -> values.put(
                            column.getKey(),
                            column.getValue().isNull()
                                    ? null
                                    : column.getValue().asText()));
            return values;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
