package dev.ledgerline.bench.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * A set of files, as their number and a sum over their paths and sizes that does not depend on order.
 *
 * @param falseFiles the numbers of further files that a plan by key had, although they do not hold the key
 */
public record Fingerprint(
        long files,
        long sum,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> falseFiles) {
    public static final Fingerprint EMPTY = new Fingerprint(0, 0);

    public Fingerprint {
        falseFiles = List.copyOf(Objects.requireNonNullElse(falseFiles, List.of()));
    }

    public Fingerprint(long files, long sum) {
        this(files, sum, List.of());
    }

    public Fingerprint withFalseFiles(List<Long> numbers) {
        return new Fingerprint(files, sum, numbers);
    }

    public Fingerprint plus(Fingerprint other) {
        return new Fingerprint(files + other.files, sum + other.sum);
    }

    /** Gathers a fingerprint on one thread. */
    public static final class Builder {
        private final CRC32C checksum = new CRC32C();
        private final byte[] spelled = new byte[FileNames.MAX_PATH_BYTES];
        private long files;
        private long sum;

        public void add(byte[] path, int offset, int length, long sizeBytes) {
            checksum.reset();
            checksum.update(path, offset, length);
            sum += Hashes.of(checksum.getValue(), sizeBytes);
            files++;
        }

        public void add(String path, long sizeBytes) {
            byte[] bytes = path.getBytes(StandardCharsets.UTF_8);
            add(bytes, 0, bytes.length, sizeBytes);
        }

        public void add(Shipments table, long number) {
            add(spelled, 0, table.names().spell(number, spelled), table.sizeBytes(number));
        }

        public Fingerprint build() {
            return new Fingerprint(files, sum);
        }
    }
}
