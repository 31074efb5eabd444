package dev.ledgerline.check.history;

import java.util.Set;

/**
 * What came back.
 *
 * @param status the HTTP status, or 0 if no whole reply came
 * @param version the version that the reply states ({@code currentVersion} for a conflict), or {@link Question#NONE}
 * @param digest the sum of {@link DataFile#digest} over the files that it lists
 */
public record Answer(int status, String code, String detail, long version, long files, long digest) {
    private static final Set<String> WROTE_NOTHING = Set.of(
            "bad_request",
            "unauthorized",
            "forbidden",
            "not_found",
            "conflict",
            "too_large",
            "busy",
            "spill_cap_exceeded");

    public static Answer none(String why) {
        return new Answer(0, "no_answer", why, Question.NONE, 0, 0);
    }

    public boolean succeeded() {
        return status / 100 == 2;
    }

    /** Whether asking again would be pointless. */
    public boolean settled() {
        return succeeded() || status / 100 == 4 || status == 507 || code.equals("corrupt");
    }

    public boolean wroteNothing() {
        return WROTE_NOTHING.contains(code);
    }
}
