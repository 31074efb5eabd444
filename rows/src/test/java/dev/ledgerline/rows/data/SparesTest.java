package dev.ledgerline.rows.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.s3.S3Server;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparesTest {
    @ParameterizedTest(name = "Delta on S3: {0}, table on S3: {1}")
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void anImportedFileIsReadWheneverDeltaDeletesIt(boolean deltaOnS3, boolean tableOnS3, @TempDir Path folder) {
        Store bucket = Stores.open(S3Server.shared().newLocation());
        Store directory = Stores.open(folder.toString());
        Store delta = (deltaOnS3 ? bucket : directory).under("delta");
        Store table = (tableOnS3 ? bucket : directory).under("t");
        for (Store holder : List.of(delta, table.under(SpareRoot.folderFor(delta.location())))) {
            holder.put("a", ByteBuffer.wrap("rows".getBytes(UTF_8)));
        }
        DataFile planned = new DataFile("a", 4, 0, Map.of(), null, true, delta.location());
        TableFolder files = new TableFolder(table.location());

        try (Engine engine = Engine.open()) {
            LocalFile before =
                    files.fetchUnchecked(List.of(planned), engine.scratch()).get(0);
            delta.delete(List.of("a"));
            LocalFile after =
                    files.fetchUnchecked(List.of(planned), engine.scratch()).get(0);

            assertThat(before.path()).hasContent("rows");
            assertThat(after.path()).hasContent("rows");
            assertThat(files.storedSize(planned)).isEqualTo(4);
        }
    }
}
