package dev.ledgerline.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FooterOrdersTest {
    /** Thrift's field number and type of an order, which is a struct. */
    private static final int FIRST_ORDER = 0x1C;

    @ParameterizedTest(name = "order {0}")
    @CsvSource({"0, false", "1, true", "2, true", "9, false"})
    void boundsAreBelievedOnlyIfTheFooterStatesAKnownOrder(int order, boolean isBelieved, @TempDir Path folder)
            throws IOException {
        FileMetaData footer = new FileMetaData(1, List.of(new SchemaElement("row")), 0, List.of())
                .setCreated_by("parquet-mr version 1.15.2");
        if (order > 0) {
            footer.setColumn_orders(List.of(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Util.writeFileMetaData(footer, bytes);
        int beforeThreeEnds = bytes.size() - 4;
        bytes.write(Trailer.of(bytes.size()));
        byte[] whole = bytes.toByteArray();
        if (order > 0) {
            assertThat(whole[beforeThreeEnds]).isEqualTo((byte) FIRST_ORDER);
            whole[beforeThreeEnds] += (byte) ((order - 1) << 4);
        }
        Path file = Files.write(folder.resolve("file"), whole);

        assertThat(ParquetFile.open(List.of(file)).get(0).layout().origin().hasReliableStatistics())
                .isEqualTo(isBelieved);
    }
}
