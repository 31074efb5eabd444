package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.RunId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one process found a change's paths, for another to go on from. Runs never change, so this holds at any version.
 *
 * @param asked the runs that were searched
 * @param adds their rows, dead ones included, that hold a path that the change adds
 * @param removes the same for the paths that it removes
 * @param askedForRemoves null if they are those that were asked for the adds
 * @param alsoAsked more runs that were searched for both. A forwarded commit names all in this way. Release 0.4.0 sends a
 *     digest under the tag "s" instead, which is skipped
 * @param askedForAdds runs of removal records and of vacuum's claims, in which only the adds were searched for
 */
public record Findings(
        @Tag("q") List<RunId> asked,
        @Tag("a") List<Rows> adds,
        @Tag("r") List<Rows> removes,
        @Tag("p") @Nullable List<RunId> askedForRemoves,
        @Tag("i") @Nullable RunIds alsoAsked,
        @Tag("c") @Nullable RunIds askedForAdds,
        @Tag("k") @Nullable List<AbsentKeys> absentKeys) {
    private static final int BYTES_PER_RUN = 48;

    public static Findings of(FoundRows adds, FoundRows removes) {
        return new Findings(adds.asked(), adds.rows(), removes.rows(), removes.asked(), null, null, null);
    }

    public Findings with(List<AbsentKeys> keys) {
        return new Findings(asked, adds, removes, askedForRemoves, alsoAsked, askedForAdds, keys);
    }

    public FoundRows ofRemoves() {
        return new FoundRows(Objects.requireNonNullElse(askedForRemoves, asked), removes);
    }

    /** About its size when it is sent. */
    public long bytes() {
        return (long) BYTES_PER_RUN * (asked.size() + (askedForRemoves == null ? 0 : askedForRemoves.size()))
                + bytesOf(alsoAsked)
                + bytesOf(askedForAdds)
                + Stream.ofNullable(absentKeys)
                        .flatMap(List::stream)
                        .mapToLong(some -> bytesOf(some.runs()))
                        .sum()
                + Stream.concat(adds.stream(), removes.stream())
                        .mapToLong(some -> BYTES_PER_RUN + some.rows().serializedSizeInBytes())
                        .sum();
    }

    private static int bytesOf(@Nullable RunIds runs) {
        return runs == null ? 0 : runs.toBytes().length;
    }
}
