package dev.ledgerline.rows.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Scratch;
import dev.ledgerline.s3.S3Server;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void aLinkInTheSourceStopsNoRewriteOfAFileThatHasItsSpare(@TempDir Path folder) throws IOException {
        Store directory = Stores.open(folder.toString());
        Path source = Files.createDirectory(folder.resolve("source"));
        Files.createSymbolicLink(source.resolve("a"), Files.writeString(folder.resolve("elsewhere"), "else"));
        Store spares = directory.under("t").under(SpareRoot.folderFor(source.toString()));
        spares.put("a", ByteBuffer.wrap("rows".getBytes(UTF_8)));
        List<DataFile> planned = List.of(new DataFile("a", 4, 0, Map.of(), null, true, source.toString()));
        TableFolder files = new TableFolder(directory.under("t").location());

        try (Engine engine = Engine.open()) {
            assertThat(files.copyToRewrite(planned, engine.scratch()).get(0).path())
                    .hasContent("rows");
            spares.delete(List.of("a"));
            assertThatThrownBy(() -> files.copyToRewrite(planned, engine.scratch()))
                    .hasMessageContaining("symbolic link");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"day/a", "day"})
    void noLinkIsFollowedThoughItComesAndGoes(String swapped, @TempDir Path folder) throws Exception {
        Store directory = Stores.open(folder.toString());
        directory.put("t/day/a", ByteBuffer.wrap("ours".getBytes(UTF_8)));
        directory.put("other/day/a", ByteBuffer.wrap("else".getBytes(UTF_8)));
        Path place = folder.resolve("t").resolve(swapped);
        Path link = Files.createSymbolicLink(
                folder.resolve("link"), folder.resolve("other").resolve(swapped));
        Path aside = folder.resolve("aside");
        TableFolder files = new TableFolder(directory.under("t").location());
        FutureTask<Void> swaps = new FutureTask<>(() -> {
            for (int round = 0; round < 5_000; round++) {
                Files.move(place, aside, ATOMIC_MOVE);
                Files.move(link, place, ATOMIC_MOVE);
                Files.move(place, link, ATOMIC_MOVE);
                Files.move(aside, place, ATOMIC_MOVE);
            }
            return null;
        });
        new Thread(swaps).start();

        try (Scratch scratch = new Scratch()) {
            List<LocalFile> fetched = new ArrayList<>();
            while (!swaps.isDone() || fetched.isEmpty()) {
                var unusedRefusal = catchThrowable(
                        () -> fetched.addAll(files.copyToRewrite(List.of(DataFile.of("day/a", 4)), scratch)));
            }
            swaps.get();
            Files.move(place, aside);
            Files.move(link, place);

            assertThat(fetched).allSatisfy(file -> assertThat(file.path()).hasContent("ours"));
        }
    }
}
