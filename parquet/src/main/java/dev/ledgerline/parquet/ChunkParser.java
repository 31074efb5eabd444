package dev.ledgerline.parquet;

import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TField;

/**
 * Reads one column chunk of a footer. The generated reader would insist on fields that some writers leave out, and does
 * not know the count of NaNs yet.
 */
final class ChunkParser {
    private final Thrift thrift;
    private final ColumnMetaData chunk = new ColumnMetaData();
    private long nans = -1;
    private long present = -1;
    private @Nullable String obstacle;

    ChunkParser(Thrift thrift) throws TException {
        this.thrift = thrift;
        thrift.fields(field -> {
            if (field.id == 3) {
                thrift.fields(this::metadata);
            } else {
                thrift.skip(field);
            }
        });
    }

    /** Without its path, its encodings and its indexes. */
    ColumnMetaData chunk() {
        return chunk;
    }

    /** Negative if unknown. */
    long nans() {
        return nans;
    }

    /** Whether its counts of levels show no value. pyarrow counts no null in a chunk of only empty lists. */
    boolean holdsNoValue() {
        return present == 0;
    }

    /** An encoding of the chunk that DuckDB cannot decode. */
    @Nullable
    String obstacle() {
        return obstacle;
    }

    private void metadata(TField field) throws TException {
        switch (field.id) {
            case 1 -> chunk.setType(Type.findByValue(thrift.readI32()));
            case 2 -> thrift.elements(index -> encoding(Encoding.findByValue(thrift.readI32())));
            case 4 -> chunk.setCodec(CompressionCodec.findByValue(thrift.readI32()));
            case 5 -> chunk.setNum_values(thrift.readI64());
            case 6 -> chunk.setTotal_uncompressed_size(thrift.readI64());
            case 7 -> chunk.setTotal_compressed_size(thrift.readI64());
            case 9 -> chunk.setData_page_offset(thrift.readI64());
            case 11 -> chunk.setDictionary_page_offset(thrift.readI64());
            case 12 -> {
                chunk.setStatistics(new Statistics());
                thrift.fields(this::statistic);
            }
            case 16 -> thrift.fields(this::sizeStatistic);
            default -> thrift.skip(field);
        }
    }

    /** The last count of definition levels is that of the values. */
    private void sizeStatistic(TField field) throws TException {
        if (field.id == 3) {
            thrift.elements(level -> present = thrift.readI64());
        } else {
            thrift.skip(field);
        }
    }

    private void statistic(TField field) throws TException {
        Statistics statistics = chunk.getStatistics();
        switch (field.id) {
            case 1 -> statistics.setMax(thrift.readBinary());
            case 2 -> statistics.setMin(thrift.readBinary());
            case 3 -> statistics.setNull_count(thrift.readI64());
            case 5 -> statistics.setMax_value(thrift.readBinary());
            case 6 -> statistics.setMin_value(thrift.readBinary());
            case 9 -> nans = thrift.readI64();
            default -> thrift.skip(field);
        }
    }

    private void encoding(@Nullable Encoding encoding) {
        if (encoding == null) {
            obstacle = "an encoding newer than this release";
        } else if (encoding == Encoding.BYTE_STREAM_SPLIT && chunk.getType() == Type.FIXED_LEN_BYTE_ARRAY) {
            obstacle = "the encoding " + encoding;
        }
    }
}
