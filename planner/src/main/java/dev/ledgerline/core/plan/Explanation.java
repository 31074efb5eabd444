package dev.ledgerline.core.plan;

import java.util.List;

/**
 * What it took to plan a condition.
 *
 * @param files how many of the {@code liveFiles} the plan holds
 * @param terms the condition after binding: terms on one column are joined where they can be
 */
public record Explanation(long files, long liveFiles, int runs, List<Term> terms) {
    /**
     * The work done for one term.
     *
     * @param judgedOn the statistic or partition value that the term tests
     * @param ranges how many separate ranges of values it asks for
     * @param partsSkipped parts that their bounds ruled out
     * @param indexesUsed how many column indexes answered in place of blocks
     * @param rowsRead files whose statistics were decoded from {@code blocksRead}
     */
    public record Term(
            String column,
            String judgedOn,
            int ranges,
            long partsSkipped,
            long indexesUsed,
            long indexPagesRead,
            long blocksSkipped,
            long blocksRead,
            long rowsRead) {}
}
