package dev.ledgerline.core.index;

import dev.ledgerline.core.run.codec.ByteSink;

/** What an index's head holds besides the tree. It is complete once the tree has all its records. */
interface IndexContent {
    /** The hull of the files that are left out, the shapes of the texts, and the values of the partition ids. */
    void writeLegend(ByteSink head);

    Records unbounded();
}
