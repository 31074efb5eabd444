package dev.ledgerline.core.sequence;

import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.runtime.SideBySide;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other coordinators which slots of a log they have seen, and answers that from memory. The store alone cannot
 * tell a log that has lost its last slots from a shorter one. Thread-safe.
 */
public final class RollCall {
    public static final Duration PATIENCE = Duration.ofSeconds(1);

    private final TableLog table;
    private final Members members;
    private final Feed.Line line;

    private record Answer(String log, List<LogCheck.Seen> seen) {}

    private RollCall(TableLog table, Members members, Feed.Line line) {
        this.table = table;
        this.members = members;
        this.line = line;
    }

    public static void attach(TableLog table, Members members, Feed.Line line) {
        table.head().check().askOthersWith(new RollCall(table, members, line)::seenByOthers);
    }

    /**
     * Returns no bytes unless this is the process that was meant, on the asker's store.
     *
     * @param table null if this process does not have it in memory
     */
    public static byte[] answer(@Nullable TableLog table, Members members, Feed.Question question) {
        if (!members.accepts(question.term(), question.proof())) {
            return new byte[0];
        }
        return Envelope.MESSAGE.seal(
                table == null
                        ? new Answer("", List.of())
                        : new Answer(logOf(table), table.head().seen()));
    }

    private List<LogCheck.Seen> seenByOthers() {
        List<Members.Listed> listed = table.binding().record() == null ? List.of() : members.toCall();
        List<LogCheck.Seen> seen = new CopyOnWriteArrayList<>();
        SideBySide.run(
                table.storage().platform(),
                listed.stream()
                        .<Runnable>map(member -> () -> seen.addAll(seenBy(member)))
                        .toList());
        return seen;
    }

    private List<LogCheck.Seen> seenBy(Members.Listed member) {
        byte[] reply = line.ask(member.address(), () -> Feed.Question.rollCall(member.id(), members.id()), PATIENCE);
        if (!Envelope.MESSAGE.isIntact(reply)) {
            members.noteMissedRollCall(member);
            return List.of();
        }
        Answer answer = Envelope.MESSAGE.open("the reply of " + member.address(), reply, Answer.class);
        return answer.log().equals(logOf(table)) ? answer.seen() : List.of();
    }

    private static String logOf(TableLog table) {
        return table.binding().placement().logPath();
    }
}
