package dev.ledgerline.rows.parquet;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.rows.duck.Scratch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** Reads decimals of over 38 digits exactly. DuckDB gives their bytes once the footer no longer calls them decimals. */
final class WideDecimals {
    private WideDecimals() {}

    /** Copies the file to scratch space, and ends the copy with a footer in which such columns are plain bytes. */
    static Path copyAsBytes(ParquetFile file, Scratch scratch) {
        Path copy = scratch.newPath();
        try {
            FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(RawFooter.bytesOf(file.path())));
            for (SchemaElement element : footer.getSchema()) {
                if (element.getNum_children() == 0
                        && StoredScalar.of(element).form() == StoredScalar.Form.WIDE_DECIMAL) {
                    element.unsetLogicalType();
                    element.unsetConverted_type();
                }
            }
            ByteArrayOutputStream end = new ByteArrayOutputStream();
            Util.writeFileMetaData(footer, end);
            end.write(RawFooter.trailer(end.size()));
            try (OutputStream out = Files.newOutputStream(copy)) {
                Files.copy(file.path(), out);
                end.writeTo(out);
            }
            return copy;
        } catch (IOException e) {
            throw new LedgerlineException(ErrorCode.INTERNAL, "Cannot copy " + file.name() + " to read it: " + e, e);
        }
    }

    /** The number that some bytes in hexadecimal hold, without zeros at the end of its fraction. */
    static String digits(String hex, int scale) {
        return new BigDecimal(new BigInteger(HexFormat.of().parseHex(hex)), scale)
                .stripTrailingZeros()
                .toPlainString();
    }
}
