package dev.ledgerline.core.run;

/** The numbers of a part's leading sections. */
final class PartSections {
    static final int PAGE_INDEX = 0;
    static final int PARTITION_DICTIONARY = 1;

    private static final int FIRST_FILTER = 2;

    private PartSections() {}

    static int filter(int segment) {
        return FIRST_FILTER + segment;
    }

    static int pageKeys(int segment, int segments) {
        return FIRST_FILTER + segments + segment;
    }

    static int leading(int segments) {
        return FIRST_FILTER + 2 * segments;
    }
}
