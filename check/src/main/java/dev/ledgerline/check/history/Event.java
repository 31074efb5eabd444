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
    @JsonSubTypes.Type(Event.Gone.class)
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

    /** The id that came back when the request that had opened a merge was repeated with its key. */
    record Reopened(String id, String idOfRepeat) implements Event {}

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

    /** When a committed file of real rows was first missed in the store. */
    record Gone(long time, String path) implements Event {}

    enum Resource {
        MEMORY,
        LOCAL_DISK
    }
}
