package dev.ledgerline.core.upkeep.pack;

import dev.ledgerline.api.Lease;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.upkeep.job.JobKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A worker's part of packing. It commits by itself, like any writer, so the result only guides the next jobs. */
public final class PackJob {
    public static final JobKind<Input, Result> KIND = new JobKind<>(Lease.PACKING, Input.class, Result.class);

    private PackJob() {}

    /**
     * A file to pack.
     *
     * @param partition its partition values as JSON
     * @param external whether it lies under the table's imported root
     * @param deletionVector as JSON
     */
    public record SmallFile(
            @Tag("p") String path,
            @Tag("s") long size,
            @Tag("t") long modificationTime,
            @Tag("v") String partition,
            @Tag("x") boolean external,
            @Tag("d") @Nullable String deletionVector,
            @Tag("c") @Nullable Long crc32c) {}

    /**
     * What one commit is to replace.
     *
     * @param files live at {@code readVersion}, and in each partition in the order of their arrival
     * @param fileBytes how many of their bytes go into one new file
     * @param longMerges the open merges that are not worth waiting for
     */
    public record Input(
            @Tag("v") long readVersion,
            @Tag("f") List<SmallFile> files,
            @Tag("b") long fileBytes,
            @Tag("m") List<String> longMerges) {}

    /**
     * The paths that were left as they are.
     *
     * @param contested because other writers were using them
     * @param unfit because they cannot be read, or would make no fewer files
     * @param problem what was wrong with one that cannot be read
     */
    public record Result(
            @Tag("c") List<String> contested,
            @Tag("u") List<String> unfit,
            @Tag("p") @Nullable String problem) {}
}
