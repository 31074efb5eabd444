package dev.ledgerline.core.snapshot;

import dev.ledgerline.core.run.RunId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Where one process found a change's paths, for another to go on from. Runs never change, so this holds at any version.
 *
 * @param asked the runs that were searched
 * @param adds their rows, dead ones included, that hold a path that the change adds
 * @param removes the same for the paths that it removes
 */
public record Findings(List<RunId> asked, List<Rows> adds, List<Rows> removes) {
    public static final Findings NONE = new Findings(List.of(), List.of(), List.of());

    private static final int BYTES_PER_RUN = 48;

    /** Those of both changes together, in the runs that both have asked. */
    public Findings and(Findings other) {
        List<RunId> both =
                asked.stream().filter(Set.copyOf(other.asked)::contains).toList();
        return new Findings(both, union(adds, other.adds, both), union(removes, other.removes, both));
    }

    private static List<Rows> union(List<Rows> some, List<Rows> others, List<RunId> runs) {
        Map<RunId, Rows> byRun = new HashMap<>();
        Stream.concat(some.stream(), others.stream())
                .forEach(found -> byRun.merge(
                        found.run(),
                        found,
                        (one, two) -> new Rows(one.run(), RoaringBitmap.or(one.rows(), two.rows()))));
        return runs.stream().map(byRun::get).filter(Objects::nonNull).toList();
    }

    /** About its size when it is sent. */
    public long bytes() {
        return (long) BYTES_PER_RUN * asked.size()
                + Stream.concat(adds.stream(), removes.stream())
                        .mapToLong(some -> BYTES_PER_RUN + some.rows().serializedSizeInBytes())
                        .sum();
    }
}
