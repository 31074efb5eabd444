package dev.ledgerline.parquet;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a file under another footer, for the declarations that DuckDB misreads. It would round a decimal of over 38
 * digits, which the copy declares as bytes, and it would unwrap the elements of an old list of structs with one field.
 * It knows neither BSON nor maps without values, and would take times of day for ones with a zone.
 * It does not read a chunk that is said to hold only nulls, so the copy has no statistics where that may be false.
 */
final class AmendedCopy {
    private AmendedCopy() {}

    /** A schema that DuckDB reads the same pages rightly by. Mostly it equals the given one. */
    static List<SchemaElement> amend(List<SchemaElement> schema) {
        List<SchemaElement> amended = new ArrayList<>(schema.subList(0, 1));
        for (int i = 1; i < schema.size(); i++) {
            SchemaElement element = schema.get(i).deepCopy();
            amended.add(element);
            StoredScalar.Form form =
                    element.getNum_children() == 0 ? StoredScalar.of(element).form() : null;
            if (form == StoredScalar.Form.WIDE_DECIMAL || isBytesOfUnknownKind(element, form)) {
                element.unsetLogicalType();
                element.unsetConverted_type();
            } else if (form == StoredScalar.Form.TIME_OF_DAY && element.isSetLogicalType()) {
                element.getLogicalType().getTIME().setIsAdjustedToUTC(false);
            } else if (StoredSchema.isMap(element)
                    && element.getRepetition_type() != FieldRepetitionType.REPEATED
                    && schema.get(i + 1).getNum_children() == 1) {
                element.setConverted_type(ConvertedType.LIST).unsetLogicalType();
            } else if (StoredSchema.isList(schema.get(i - 1))
                    && element.getNum_children() == 1
                    && !StoredSchema.wrapsElement(element)
                    && !element.isSetConverted_type()) {
                // A required group changes no value's levels.
                element.setName("list");
                amended.add(new SchemaElement("element")
                        .setRepetition_type(FieldRepetitionType.REQUIRED)
                        .setNum_children(1));
            }
        }
        return amended;
    }

    private static boolean isBytesOfUnknownKind(SchemaElement element, StoredScalar.@Nullable Form form) {
        LogicalType logical = element.isSetLogicalType() ? element.getLogicalType() : new LogicalType();
        return element.getConverted_type() == ConvertedType.BSON
                || logical.isSetBSON()
                || (form == StoredScalar.Form.UNSUPPORTED && logical.isSetTIMESTAMP());
    }

    /** Copies the file, and ends the copy with a second footer that has the amended schema. */
    static Path of(ParquetFile file, Path copy) {
        try (OutputStream out = Files.newOutputStream(copy)) {
            byte[] stored = FileBytes.reading(file.path(), file.name(), Trailer::footerOf);
            FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(stored));
            footer.getRow_groups().stream()
                    .flatMap(group -> group.getColumns().stream())
                    .filter(chunk -> file.layout().doubtsNulls() && chunk.isSetMeta_data())
                    .forEach(chunk -> chunk.getMeta_data().unsetStatistics());
            if (footer.isSetColumn_orders()
                    && !footer.getColumn_orders().stream().allMatch(ColumnOrder::isSet)) {
                footer.unsetColumn_orders(); // One that is newer than this reader cannot be written.
            }
            ByteArrayOutputStream amended = new ByteArrayOutputStream();
            Util.writeFileMetaData(footer.setSchema(amend(file.layout().schema())), amended);
            Files.copy(file.path(), out);
            amended.writeTo(out);
            out.write(Trailer.of(amended.size()));
            return copy;
        } catch (IOException e) {
            throw new LedgerlineException(ErrorCode.INTERNAL, "Cannot copy " + file.name() + " to read it: " + e, e);
        }
    }
}
