package dev.ledgerline.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckedFileTest {
    private static final int BLOCK = Checksums.BLOCK_BYTES;

    @TempDir
    private Path folder;

    private final List<Integer> requests = new ArrayList<>();

    @Test
    void everyFlippedBitIsFound() throws IOException {
        byte[] file = finished(parquet(100, footer()));

        for (int bit = 0; bit < file.length * Byte.SIZE; bit++) {
            byte[] damaged = file.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));

            assertDamaged(() -> readAll(damaged));
        }
    }

    @Test
    void aFileWhoseChecksumsWereWipedDoesNotPassForOneWithout() throws IOException {
        byte[] file = finished(parquet(1_000, footer()));
        Arrays.fill(file, 500, (int) Trailer.footerStart(file, file.length), (byte) 0);

        assertDamaged(() -> readAll(file));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, BLOCK - 1, BLOCK, BLOCK + 1, (9 << 20) + 7})
    void aFileOfAnyLengthReadsAsItIsUntilItsLastValueIsDamaged(int bodyBytes) throws IOException {
        byte[] file = finished(parquet(bodyBytes, footer()));
        Path path = Files.write(folder.resolve("file"), file);

        assertThat(readAll(file)).isEqualTo(file);
        CheckedFile.requireWhole(path, "the-file");

        file[bodyBytes - 1] ^= 1;
        Files.write(path, file);
        assertDamaged(() -> readAll(file));
        assertDamaged(() -> CheckedFile.requireWhole(path, "the-file"));
    }

    @Test
    void aRangeCostsOneRequestForItsOwnBlocks() throws IOException {
        byte[] file = finished(parquet(20 * BLOCK, footer()));
        file[2 * BLOCK] ^= 1;
        CheckedFile checked = open(file);
        byte[] range = new byte[BLOCK];

        assertThat(checked.read(5L * BLOCK + 9, range, 0, BLOCK)).isEqualTo(BLOCK);

        assertThat(range).isEqualTo(Arrays.copyOfRange(file, 5 * BLOCK + 9, 6 * BLOCK + 9));
        assertThat(requests).containsExactly(Checksums.FIRST_READ_BYTES, 2 * BLOCK);
        assertDamaged(() -> checked.read(2L * BLOCK + 9, range, 0, 1));
        assertDamaged(() -> checked.read(2L * BLOCK + 9, range, 0, 1));
    }

    @Test
    void theFooterKeepsAllThatItSaid() throws IOException {
        FileMetaData long100k = footer().setCreated_by("w".repeat(100_000));
        long100k.addToKey_value_metadata(new KeyValue("own").setValue("kept"));
        byte[] file = finished(parquet(100, long100k));

        FileMetaData after = footerOf(readAll(file));

        assertThat(after.getKey_value_metadata().remove(1).getKey()).isEqualTo("ledgerline.checksums");
        assertThat(after).isEqualTo(long100k);
    }

    @Test
    void otherFilesReadAsTheyAreEvenWithTheMetadataOfAnOwnOne() throws IOException {
        byte[] own = finished(parquet(100, footer()));
        List<byte[]> others = new ArrayList<>(List.of(new byte[0], new byte[5], new byte[3 * BLOCK]));
        // Among these are one of the same size, and one whose footer starts at the same place.
        for (int bodyBytes = 90; bodyBytes < 140; bodyBytes++) {
            others.add(parquet(bodyBytes, footerOf(own).setCreated_by("another")));
        }

        for (byte[] other : others) {
            assertThat(readAll(other)).isEqualTo(other);
        }
    }

    private static void assertDamaged(ThrowingCallable read) {
        assertThatThrownBy(read)
                .hasMessageContaining("the-file is damaged")
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT));
    }

    private static FileMetaData footer() {
        List<SchemaElement> schema =
                List.of(new SchemaElement("row").setNum_children(1), new SchemaElement("id").setType(Type.INT64));
        return new FileMetaData(1, schema, 0, List.of()).setCreated_by("a writer");
    }

    private static FileMetaData footerOf(byte[] file) throws IOException {
        int start = (int) Trailer.footerStart(file, file.length);
        return Util.readFileMetaData(new ByteArrayInputStream(file, start, file.length - start));
    }

    private static byte[] parquet(int bodyBytes, FileMetaData footer) throws IOException {
        byte[] body = new byte[bodyBytes];
        new Random(bodyBytes).nextBytes(body);
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.write(body);
        Util.writeFileMetaData(footer, file);
        file.write(Trailer.of(file.size() - bodyBytes));
        return file.toByteArray();
    }

    private byte[] finished(byte[] file) throws IOException {
        Path path = Files.write(folder.resolve("written"), file);
        WrittenFile.finish(path);
        return Files.readAllBytes(path);
    }

    private CheckedFile open(byte[] file) {
        return new CheckedFile(new FileBytes("the-file", file.length, (position, into, at, length) -> {
            requests.add(length);
            System.arraycopy(file, (int) position, into, at, length);
        }));
    }

    private byte[] readAll(byte[] file) {
        CheckedFile checked = open(file);
        byte[] all = new byte[file.length];
        for (int at = 0; at < all.length; ) {
            at += checked.read(at, all, at, all.length - at);
        }
        assertThat(checked.read(all.length, new byte[1], 0, 1)).isEqualTo(-1);
        return all;
    }
}
