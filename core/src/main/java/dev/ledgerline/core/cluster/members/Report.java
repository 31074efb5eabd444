package dev.ledgerline.core.cluster.members;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a member says when it is greeted.
 *
 * @param isWarm whether it could carry the load of a newcomer that is not ready yet
 * @param slow the members that answer it much later than the rest. Release 0.4.0 does not say
 */
public record Report(
        boolean isReady,
        boolean isWarm,
        DiskUse disk,
        @Nullable List<Long> slow) {
    boolean findsSlow(long member) {
        return slow != null && slow.contains(member);
    }
}
