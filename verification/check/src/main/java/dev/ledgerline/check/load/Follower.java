package dev.ledgerline.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.Event.Logged;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;

/** Copies the log from the change feed while it is still retained. Used by one thread. */
final class Follower {
    private static final int VERSIONS_PER_REQUEST = 50;

    private final Table table;
    private final int coordinator;
    private long version;

    Follower(Table table, int coordinator) {
        this.table = table;
        this.coordinator = coordinator;
    }

    void step() throws InterruptedException {
        boolean farBehind = table.client().newestVersion() > version + VERSIONS_PER_REQUEST;
        Answer answer = read(version, farBehind ? version + VERSIONS_PER_REQUEST : Question.NONE);
        if (answer.succeeded()) {
            version = answer.version();
        } else if (answer.status() == 410) {
            // The judge decides whether that was allowed, and whether the skipped versions are accounted for.
            version += (table.client().newestVersion() - version + 1) / 2;
        }
    }

    /**
     * Reads only the versions that no acknowledgement explains: merges, and commits whose reply was lost. The log is
     * then complete even if the feed is too slow to follow. Each of the fillers takes its share of the versions, so
     * that a slow read holds up only that share.
     */
    void fillGaps(long newest, int fillers) throws InterruptedException {
        for (; version < newest; version++) {
            if (version % fillers == coordinator % fillers && !table.client().isAcknowledged(version + 1)) {
                read(version, version + 1);
            }
        }
    }

    private Answer read(long from, long to) throws InterruptedException {
        Question question = Question.of(to == Question.NONE ? Kind.CHANGES : Kind.PAST_CHANGES)
                .at(from);
        String route = "/changes?from=" + from + (to == Question.NONE ? "" : "&to=" + to);
        Reply reply = table.client()
                .untilSettled(new Request(question, "GET", route, table.tokens().read()), coordinator);
        reply.body().sections().forEach(this::recordVersion);
        return reply.answer();
    }

    private void recordVersion(Body.Section section) {
        JsonNode commit = section.heading().path("commit");
        if (!commit.isMissingNode()) {
            Actions actions = new Actions(
                    section.adds(), section.removes(), commit.path("dataChange").asBoolean());
            table.recorder()
                    .add(new Logged(
                            "follower " + coordinator, commit.path("version").asLong(), actions));
        }
    }
}
