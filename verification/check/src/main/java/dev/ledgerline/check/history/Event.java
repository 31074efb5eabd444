package dev.ledgerline.check.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ledgerline.check.history.RowWork.Row;
import java.time.Duration;
import java.util.List;

/** One line of a history. Times are microseconds since 1970, counted on the client's monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
    @JsonSubTypes.Type(Event.Setup.class),
    @JsonSubTypes.Type(Event.Proposal.class),
    @JsonSubTypes.Type(Event.Call.class),
    @JsonSubTypes.Type(Event.Logged.class),
    @JsonSubTypes.Type(Event.Merge.class),
    @JsonSubTypes.Type(Event.Vacuumed.class),
    @JsonSubTypes.Type(Event.Survey.class),
    @JsonSubTypes.Type(Event.Wait.class),
    @JsonSubTypes.Type(Event.Fault.class),
    @JsonSubTypes.Type(Event.Usage.class),
    @JsonSubTypes.Type(Event.Reopened.class),
    @JsonSubTypes.Type(Event.Malformed.class),
    @JsonSubTypes.Type(Event.Assembled.class),
    @JsonSubTypes.Type(Event.Reached.class),
    @JsonSubTypes.Type(Event.Command.class),
    @JsonSubTypes.Type(Event.RowVersion.class),
    @JsonSubTypes.Type(Event.OpenMerges.class),
    @JsonSubTypes.Type(Event.Gone.class),
    @JsonSubTypes.Type(Event.Backdated.class),
    @JsonSubTypes.Type(Event.Write.class),
    @JsonSubTypes.Type(Event.Delivery.class),
    @JsonSubTypes.Type(Event.TableVersion.class),
    @JsonSubTypes.Type(Event.Offer.class),
    @JsonSubTypes.Type(Event.Exchange.class),
    @JsonSubTypes.Type(Event.Landed.class),
    @JsonSubTypes.Type(Event.FileRead.class),
    @JsonSubTypes.Type(Event.Removal.class),
    @JsonSubTypes.Type(Event.Run.class),
    @JsonSubTypes.Type(Event.KeyedCall.class)
})
public sealed interface Event {
    record Setup(long time, long retentionMicros) implements Event {}

    /** Actions that are about to be sent, perhaps many times. {@code merge} is empty for a plain commit. */
    record Proposal(String id, long time, Actions actions, boolean keyed, String merge, int task) implements Event {}

    /** One HTTP exchange. */
    record Call(String coordinator, long start, long end, Question question, Answer answer) implements Event {}

    /** A version as the change feed gave it to one follower. */
    record Logged(String follower, long version, Actions actions) implements Event {}

    record Merge(String id, long readVersion, Condition condition, boolean serializable, int tasks, long files)
            implements Event {}

    /** What came back when the request that had opened a merge was repeated with its key, before or after its end. */
    record Reopened(String id, String idOfRepeat, boolean openAfterItsEnd) implements Event {}

    /** The paths that a vacuum said it had deleted. */
    record Vacuumed(long start, long end, List<String> paths) implements Event {}

    /** The data files that had been written and were gone at the end. */
    record Survey(long time, List<String> missing) implements Event {}

    /** How long a client that moves on from silent coordinators waited for one commit or plan. */
    record Wait(long start, long end, Question.Kind kind) implements Event {}

    /** A {@code total} fault leaves no store or no coordinator, so nobody can be served during it. */
    record Fault(long start, long end, String kind, String target, boolean total) implements Event {}

    record Usage(String coordinator, Resource resource, long peakBytes, long limitBytes) implements Event {}

    /** A reply that is wrong on its face. */
    record Malformed(String coordinator, long time, String what) implements Event {}

    /** A plan that was put together from its splits, or only counted. */
    record Assembled(Question question, Answer answer) implements Event {}

    /** A sign that the load made the product use one of its mechanisms. */
    record Reached(String mechanism) implements Event {}

    /** One run of a command on the table of real rows, with its exit status and the version and rows that it printed. */
    record Command(long start, long end, RowWork work, int status, long version, List<Row> found, String said)
            implements Event {
        /** The status of a command that the check killed. */
        public static final int KILLED = -1;

        /** The status of a command that the check gave up waiting for. */
        public static final int OVERDUE = -2;

        /** The check abandons a merge that stays open for this long, taking its command for dead. */
        public static final Duration ABANDONED_AFTER = Duration.ofSeconds(10);

        @Override
        public String toString() {
            return "%s %s from %d to %d, exit status %d: %s"
                    .formatted(work.verb(), work.author(), start, end, status, said);
        }
    }

    /** A version of the table of real rows, with the time that its log states. */
    record RowVersion(long version, long time, String author, List<String> adds, List<String> removes)
            implements Event {}

    /** The merges of real rows that were open at some moment of this span. */
    record OpenMerges(long start, long end, List<String> ids) implements Event {}

    /** When a committed file of real rows was first missed in the store. */
    record Gone(long time, String path) implements Event {}

    /** When the check made a living writer's note look a day old, so that vacuum may claim its files. */
    record Backdated(long start, long end) implements Event {}

    /**
     * A write to the name that is dropped and created again. Its id is its key, its author and its calls' subject.
     *
     * @param table the id of the table that it names; empty for a create
     * @param opening the id of the write that opened the merge that it is about, or empty
     * @param number the version that a restore names, the epoch of a commit, or {@link Question#NONE}
     */
    record Write(String id, Question.Kind kind, String table, String opening, Actions actions, long number)
            implements Event {
        /** The one streaming writer. */
        public static final String APP = "stream";
    }

    /**
     * One exchange about that name: a copy of a {@link Write}, or a read.
     *
     * @param table the id that a successful reply states, or empty
     * @param merges the ids of the merges that the reply shows
     * @param epoch the last epoch that a description shows, or {@link Question#NONE}
     */
    record Delivery(Call call, String table, boolean skipped, List<String> merges, long epoch) implements Event {}

    /** A version of one of the tables that had that name, and the id of the write that the log attributes it to. */
    record TableVersion(String table, long version, String write, Actions actions) implements Event {}

    /**
     * A commit to the table that is backed up and recovered. It adds one file, which is known by the same serial.
     *
     * @param table the id of the table in whose folder the file lies; empty if a command writes it
     * @param removes the serial of the file that it removes, or {@link Question#NONE}
     * @param checksum of the file's bytes; {@link Question#NONE} if a command writes it
     */
    record Offer(long serial, long time, String table, long removes, long checksum) implements Event {
        /** Short, so that vacuum races with every backup. */
        public static final Duration RETENTION = Duration.ofSeconds(3);
    }

    /**
     * One exchange about that table's name. The subject of a commit is its serial.
     *
     * @param named the id that the request states, or empty
     * @param table the id that a successful reply states, or empty
     * @param location the folder that a description states, or empty
     * @param files the serials in a plan
     */
    record Exchange(Call call, String named, String table, String location, List<Long> files) implements Event {}

    /** A version of one of those tables, as the change feed gave it. */
    record Landed(String table, long version, long serial) implements Event {}

    /** What the store held for a file of a plan. The checksum of a missing one is {@link Question#NONE}. */
    record FileRead(long time, String table, long serial, long checksum) implements Event {}

    /** The removal of a table's folder by hand. At some moment before its end, nothing was left. */
    record Removal(long start, long end, String table) implements Event {}

    /**
     * One run of a command on that name. What it did not print is {@link Question#NONE} or empty.
     *
     * @param subject the serial of an append, or the id of the dropped table from whose folder it recovers
     * @param version the version that it made
     * @param copied the version that it backed up or recovered
     * @param location where it put the recovered table
     */
    record Run(
            long start,
            long end,
            Job job,
            String subject,
            int status,
            long version,
            long copied,
            String location,
            String said)
            implements Event {}

    /**
     * One exchange with the table whose key columns and name change. An alteration swaps the two columns' names.
     *
     * @param name the number of the name that it was sent to; a rename leads to the next
     * @param found the serials in a plan
     */
    record KeyedCall(Call call, int name, KeyedWork work, List<Long> found) implements Event {}

    enum Job {
        APPEND,
        BACKUP,
        RECOVER,
        /** {@code recover --replace}. */
        REPLACE
    }

    enum Resource {
        MEMORY,
        LOCAL_DISK
    }
}
