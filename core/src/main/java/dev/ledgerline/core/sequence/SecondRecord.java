package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Milestones.Milestone;
import dev.ledgerline.core.log.SlotCopy;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.LogCheck;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The object outside a table's folder by which the loss of an acknowledged slot shows. */
enum SecondRecord {
    /** A copy, which is sent beside the slot. */
    COPY {
        @Override
        SlotCopy copyOf(TableState result, Milestone confirmed) {
            long tenure = Objects.requireNonNull(
                    Objects.requireNonNull(result.lastTerm()).tenure());
            return new SlotCopy(LogCheck.milestoneOf(result), result.termOrdinal(), tenure, confirmed);
        }

        /** While the log moves, each copy states an earlier slot to be confirmed. */
        @Override
        boolean wantsMilestone(Duration sinceLastMove) {
            return sinceLastMove.compareTo(QUIET) >= 0;
        }
    },

    /** In format 4: a milestone, which follows the slot's confirmation. */
    MILESTONE {
        @Override
        @Nullable
        SlotCopy copyOf(TableState result, Milestone confirmed) {
            return null;
        }

        @Override
        boolean wantsMilestone(Duration sinceLastMove) {
            return true;
        }
    };

    private static final Duration QUIET = Duration.ofMillis(250);

    /** For the slot after {@code state}. A log that no record names yet needs none, and a milestone then costs nothing. */
    static SecondRecord after(TableState state, Log log) {
        return state.hasTenure() && log.binding().record() != null ? COPY : MILESTONE;
    }

    /** What to send beside the slot that leads to {@code result}, if anything. */
    abstract @Nullable SlotCopy copyOf(TableState result, Milestone confirmed);

    /** Whether background work should record the last confirmed slot now. */
    abstract boolean wantsMilestone(Duration sinceLastMove);
}
