package dev.ledgerline.core.run.codec;

/** Kept out of {@link MalformedException}, because HotSpot does not inline the methods of an exception class. */
public final class Checks {
    private Checks() {}

    public static void check(boolean holds, String problem) {
        if (!holds) {
            throw new MalformedException(problem);
        }
    }
}
