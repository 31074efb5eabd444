package dev.ledgerline.core.log.state;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.VersionRange;
import java.util.List;

/**
 * Where a recovered table begins.
 *
 * @param sameColumns the earlier versions that are known to have had the columns of its first. Those that were lost or
 *     given up may have had any
 */
public record Origin(@Tag("v") long firstVersion, @Tag("c") List<VersionRange> sameColumns) {
    boolean mayHaveOtherColumns(long version) {
        return version < firstVersion && sameColumns.stream().noneMatch(range -> range.contains(version));
    }
}
