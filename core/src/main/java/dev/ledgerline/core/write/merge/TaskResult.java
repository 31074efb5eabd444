package dev.ledgerline.core.write.merge;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.snapshot.Findings;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sort.Change;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The actions of one task, or of all of a merge's.
 *
 * @param findings for one task, they cover only its removes
 * @param indexes of those of its adds whose receivers have stored them
 * @param awaitsFold whether its receiver left it unindexed, since a {@link Fold} is to land in its place
 */
public record TaskResult(
        @Tag("c") Change change,
        @Tag("f") @Nullable Findings findings,
        @Tag("x") List<ResultIndexes.Stored> indexes,
        @Tag("w") boolean awaitsFold) {

    public TaskResult {
        indexes = Objects.requireNonNullElse(indexes, List.of()); // Release 0.4.0 names none.
    }

    public static TaskResult of(Change change) {
        return new TaskResult(change, null, List.of(), false);
    }

    /** The same without its findings, which take memory, and perhaps with other runs. */
    public TaskResult reducedTo(Change runs) {
        return new TaskResult(runs, null, indexes, awaitsFold);
    }

    public TaskResult leftToFold() {
        return new TaskResult(change, findings, indexes, true);
    }

    public Optional<ResultIndexes.Stored> indexesOf(RunRef run) {
        return indexes.stream().filter(stored -> stored.run().equals(run.id())).findFirst();
    }
}
