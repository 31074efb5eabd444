package dev.ledgerline.check.history;

/**
 * What a request asked for.
 *
 * @param subject the id of the proposal that it sends, or of the merge that it is about; the key, if it opens one
 * @param version the version that it names, or {@link #NONE}
 */
public record Question(Kind kind, String subject, int task, long version, Condition condition) {
    public static final int NONE = -1;

    /** The subject of a plan that is asked for as Arrow batches. */
    public static final String ARROW = "arrow";

    public enum Kind {
        COMMIT,
        /** A commit under a key that other actions have used. */
        COMMIT_WITH_USED_KEY,
        /** A commit with no token, or with one that only allows reading. */
        COMMIT_WITHOUT_RIGHT,
        PLAN,
        SPLIT,
        READ_SPLIT,
        EXPLAIN,
        DESCRIBE,
        CHANGES,
        /** Changes that stop at a given version. */
        PAST_CHANGES,
        OPEN_MERGE,
        REOPEN_MERGE,
        LIST_MERGES,
        READ_TASK,
        PUT_RESULT,
        COMMIT_MERGE,
        ABANDON_MERGE,
        CHECKPOINT,
        VERIFY,
        VACUUM,
        CREATE,
        DROP,
        ALTER,
        RENAME,
        RESTORE
    }

    public static Question of(Kind kind) {
        return about(kind, "", NONE);
    }

    public static Question about(Kind kind, String subject, int task) {
        return new Question(kind, subject, task, NONE, Condition.EVERYTHING);
    }

    public Question at(long newVersion) {
        return new Question(kind, subject, task, newVersion, condition);
    }

    public Question where(Condition newCondition) {
        return new Question(kind, subject, task, version, newCondition);
    }
}
