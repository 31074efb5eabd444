package dev.ledgerline.core.write.merge;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sort.Change;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Small runs of some of a merge's results, and the run of adds and the run of removes that hold the same rows. A commit may
 * name either. Its entry then fixes the order of its adds for good.
 */
public record Fold(@Tag("i") Change inputs, @Tag("o") Change outputs) {
    /** Says that these results land as they are. */
    static final Fold NONE = new Fold(Change.EMPTY, Change.EMPTY);

    /** Changes nothing unless all inputs are there. A directory can show a result, lose it, and take another. */
    Change applyTo(Change all) {
        if (!Set.copyOf(all.adds()).containsAll(inputs.adds())
                || !Set.copyOf(all.removes()).containsAll(inputs.removes())) {
            return all;
        }
        return new Change(
                replace(all.adds(), inputs.adds(), outputs.adds()),
                replace(all.removes(), inputs.removes(), outputs.removes()),
                all.dataChange(),
                all.digest());
    }

    private static List<RunRef> replace(List<RunRef> runs, List<RunRef> inputs, List<RunRef> outputs) {
        Set<RunRef> replaced = Set.copyOf(inputs);
        return Stream.concat(runs.stream().filter(run -> !replaced.contains(run)), outputs.stream())
                .toList();
    }
}
