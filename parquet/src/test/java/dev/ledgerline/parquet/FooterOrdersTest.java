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
import org.junit.jupiter.params.provider.ValueSource;

class FooterOrdersTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void boundsAreBelievedOnlyIfTheFooterStatesTheirOrder(boolean statesIt, @TempDir Path folder) throws IOException {
        FileMetaData footer = new FileMetaData(1, List.of(new SchemaElement("row")), 0, List.of())
                .setCreated_by("parquet-mr version 1.15.2");
        if (statesIt) {
            footer.setColumn_orders(List.of(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Util.writeFileMetaData(footer, bytes);
        bytes.write(Trailer.of(bytes.size()));
        Path file = Files.write(folder.resolve("file"), bytes.toByteArray());

        assertThat(ParquetFile.open(List.of(file)).get(0).layout().origin().hasReliableStatistics())
                .isEqualTo(statesIt);
    }
}
