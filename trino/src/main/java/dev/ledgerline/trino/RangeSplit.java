package dev.ledgerline.trino;

import dev.ledgerline.api.Split;
import dev.ledgerline.client.DataFile;
import io.airlift.slice.SizeOf;
import io.trino.spi.connector.ConnectorSplit;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A range of a plan's paths, which the worker lists for itself. Where files are large, several splits share a range, and
 * each reads its share of the pieces.
 *
 * @param share from 0 to below {@code shares}
 */
public record RangeSplit(@Nullable String where, Split paths, int share, int shares, List<MissedZero> missed)
        implements ConnectorSplit {
    static final long PIECE_BYTES = 64 << 20;
    static final RangeSplit WHOLE = new RangeSplit(null, new Split(null, null), 0, 1, List.of());

    private static final int OWN_BYTES = SizeOf.instanceSize(RangeSplit.class) + SizeOf.instanceSize(Split.class);

    /** Goes by the file alone, so the shares are disjoint and whole in whatever order they are listed. */
    Stream<FilePiece> piecesOf(DataFile file) {
        return LongStream.range(0, Math.max(1, Math.ceilDiv(file.size(), PIECE_BYTES)))
                .filter(piece -> Math.floorMod(file.path().hashCode() + piece, shares) == share)
                .mapToObj(piece -> new FilePiece(file, piece * PIECE_BYTES, PIECE_BYTES));
    }

    /** Without the condition and the zeros, which all splits of a scan share. */
    @Override
    public long getRetainedSizeInBytes() {
        return OWN_BYTES + SizeOf.estimatedSizeOf(paths.from()) + SizeOf.estimatedSizeOf(paths.to());
    }
}
