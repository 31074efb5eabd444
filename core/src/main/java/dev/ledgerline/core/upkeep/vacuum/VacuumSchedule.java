package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.state.TableState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/** Says when a table with automatic upkeep next needs a vacuum. It reads nothing. */
public final class VacuumSchedule {
    private static final Duration SHORTEST_REST = Duration.ofSeconds(5);
    private static final Duration LONGEST_REST = Duration.ofHours(1);

    /** As many as the buckets in which removal records expire. */
    private static final int PASSES_PER_RETENTION = 32;

    private VacuumSchedule() {}

    /** Empty if it needs none until something else is committed. */
    public static OptionalLong dueMillis(TableState state) {
        if (!state.exists() || !state.definition().hasAutomaticUpkeep()) {
            return OptionalLong.empty();
        } else if (state.layout().claims().stream().anyMatch(Claim::isUnfinished)) {
            return OptionalLong.of(state.timeMillis());
        }
        return firstExpiryMillis(state, false);
    }

    /** Among the removals that something holds, or among the others. */
    static OptionalLong firstExpiryMillis(TableState state, boolean areHeld) {
        long retentionMillis = state.definition().retention().toMillis();
        return state.layout().removals().stream()
                .filter(run -> (run.newestVersion() > state.oldestHeldVersion()) == areHeld)
                .mapToLong(run -> run.newestMillis() + retentionMillis + 1)
                .min();
    }

    /** The least time between two passes. */
    public static Duration rest(TableDefinition definition) {
        Duration share = definition.retention().dividedBy(PASSES_PER_RETENTION);
        return Collections.max(List.of(SHORTEST_REST, Collections.min(List.of(share, LONGEST_REST))));
    }
}
