package dev.ledgerline.bench.rig;

import dev.ledgerline.core.tenure.ReadProof;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the coordinators under test are run.
 *
 * @param cores shared out evenly among them
 * @param cold whether the table's files are dropped from the page cache first
 * @param launcher the {@code ledgerline} script of another build, which then runs them and writes a new table
 */
public record ClusterSettings(
        int coordinators,
        long memoryBytes,
        long spillCapBytes,
        CpuSet cores,
        boolean cold,
        @Nullable Path launcher,
        ReadProof proof,
        List<Fault> faults) {
    public ClusterSettings(int coordinators, long memoryBytes, long spillCapBytes, CpuSet cores, boolean cold) {
        this(coordinators, memoryBytes, spillCapBytes, cores, cold, null, ReadProof.STORE, List.of());
    }

    public ClusterSettings withFaults(List<Fault> faults) {
        return new ClusterSettings(coordinators, memoryBytes, spillCapBytes, cores, cold, launcher, proof, faults);
    }
}
