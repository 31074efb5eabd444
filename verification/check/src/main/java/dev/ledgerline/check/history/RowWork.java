package dev.ledgerline.check.history;

import java.util.List;
import java.util.UUID;

/**
 * What a command was asked to do to the table of real rows.
 *
 * @param author names this one command in the log
 * @param batch the same for all attempts at one append, and otherwise the author
 * @param rows what an append or a merge writes; a delete goes by their ids
 * @param version the version that a query names, or {@link Question#NONE}
 * @param firstId with {@code lastId}, the range that a query reads
 */
public record RowWork(Verb verb, String author, String batch, List<Row> rows, long version, long firstId, long lastId) {
    public enum Verb {
        APPEND,
        MERGE,
        /** Updates only rows of an older revision. */
        MERGE_IF_NEWER,
        /** One of several merges at once that share no key, so no conflict may end it. */
        MERGE_APART,
        DELETE,
        OPTIMIZE,
        VACUUM,
        QUERY
    }

    /** The other columns follow from these two. A new revision may move the row to another partition. */
    public record Row(long id, long revision) {
        public static final String COLUMNS = "id,revision,day,note";
        private static final int DAYS = 4;

        public String csv() {
            return id + "," + revision + "," + DataFile.date((int) ((id + revision) % DAYS)) + ",ü" + id * revision;
        }
    }

    public static RowWork of(Verb verb, List<Row> rows) {
        String author = UUID.randomUUID().toString();
        return new RowWork(verb, author, author, rows, Question.NONE, 0, 0);
    }

    public static RowWork query(long version, long firstId, long lastId) {
        return new RowWork(Verb.QUERY, "", "", List.of(), version, firstId, lastId);
    }

    /** Another attempt at the same batch. */
    public RowWork again() {
        return new RowWork(verb, UUID.randomUUID().toString(), batch, rows, version, firstId, lastId);
    }
}
