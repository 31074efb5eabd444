package dev.ledgerline.server;

import dev.ledgerline.core.tenure.ReadProof;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How to run one coordinator.
 *
 * @param store a directory or {@code s3://bucket/prefix}
 * @param localDir holds caches and spills, and may be wiped while the coordinator is down
 * @param listen {@code HOST:PORT}; port 0 picks a free one
 * @param advertisedUrl where other coordinators reach this one; by default, where it listens
 * @param spillCapBytes bounds everything under {@code localDir}
 * @param heapBytes how much of the Java heap this coordinator may fill
 * @param tokenFile lines of {@code read|write|admin TOKEN}; required unless {@code listen} is a loopback address
 * @param plainHttp whether it may take tokens without {@code tls} beyond loopback
 */
public record CoordinatorConfig(
        String store,
        Path localDir,
        String listen,
        @Nullable String advertisedUrl,
        long spillCapBytes,
        long heapBytes,
        @Nullable Path tokenFile,
        @Nullable Tls tls,
        boolean plainHttp,
        ReadProof proof) {

    /** A certificate chain and its private key, both as PEM files. */
    public record Tls(Path certificate, Path key) {}

    /** A free loopback port, a spill cap of 20 GiB and the whole heap. */
    public static CoordinatorConfig of(String store, Path localDir) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return new CoordinatorConfig(
                store, localDir, "127.0.0.1:0", null, 20L << 30, heapBytes, null, null, false, ReadProof.STORE);
    }

    public CoordinatorConfig withListen(String listen) {
        return new CoordinatorConfig(
                store, localDir, listen, advertisedUrl, spillCapBytes, heapBytes, tokenFile, tls, plainHttp, proof);
    }

    public CoordinatorConfig withAdvertisedUrl(@Nullable String advertisedUrl) {
        return new CoordinatorConfig(
                store, localDir, listen, advertisedUrl, spillCapBytes, heapBytes, tokenFile, tls, plainHttp, proof);
    }

    public CoordinatorConfig withSpillCapBytes(long spillCapBytes) {
        return new CoordinatorConfig(
                store, localDir, listen, advertisedUrl, spillCapBytes, heapBytes, tokenFile, tls, plainHttp, proof);
    }

    public CoordinatorConfig withHeapBytes(long heapBytes) {
        return new CoordinatorConfig(
                store, localDir, listen, advertisedUrl, spillCapBytes, heapBytes, tokenFile, tls, plainHttp, proof);
    }

    public CoordinatorConfig withTokenFile(@Nullable Path tokenFile) {
        return new CoordinatorConfig(
                store, localDir, listen, advertisedUrl, spillCapBytes, heapBytes, tokenFile, tls, plainHttp, proof);
    }

    public CoordinatorConfig withTls(@Nullable Tls tls) {
        return new CoordinatorConfig(
                store, localDir, listen, advertisedUrl, spillCapBytes, heapBytes, tokenFile, tls, plainHttp, proof);
    }

    public CoordinatorConfig withPlainHttp(boolean plainHttp) {
        return new CoordinatorConfig(
                store, localDir, listen, advertisedUrl, spillCapBytes, heapBytes, tokenFile, tls, plainHttp, proof);
    }

    public CoordinatorConfig withProof(ReadProof proof) {
        return new CoordinatorConfig(
                store, localDir, listen, advertisedUrl, spillCapBytes, heapBytes, tokenFile, tls, plainHttp, proof);
    }
}
