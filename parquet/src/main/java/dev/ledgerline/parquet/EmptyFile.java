package dev.ledgerline.parquet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalInt;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/** Writes a Parquet file with one column of integers and no rows. */
public final class EmptyFile {
    private EmptyFile() {}

    public static byte[] withColumn(String name, OptionalInt fieldId) {
        SchemaElement column =
                new SchemaElement(name).setType(Type.INT32).setRepetition_type(FieldRepetitionType.OPTIONAL);
        fieldId.ifPresent(column::setField_id);
        List<SchemaElement> schema = List.of(new SchemaElement("table").setNum_children(1), column);
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.writeBytes("PAR1".getBytes(StandardCharsets.US_ASCII));
        int footerStart = file.size();
        try {
            Util.writeFileMetaData(new FileMetaData(1, schema, 0, List.of()), file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        file.writeBytes(Trailer.of(file.size() - footerStart));
        return file.toByteArray();
    }
}
