package dev.ledgerline.check.load;

import dev.ledgerline.check.history.Question;
import java.time.Duration;

/**
 * An HTTP request, and what it means.
 *
 * @param route the part of the URL after the table's own
 * @param token empty for none
 * @param key the idempotency key, or empty for none
 * @param tableId the table that it names, or empty for whichever has the name
 */
record Request(Question question, String method, String route, String token, String key, String body, String tableId) {
    private static final int LARGE_BODY = 100_000;
    private static final int BYTES_PER_SECOND = 10_000_000;

    Request(Question question, String method, String route, String token, String key, String body) {
        this(question, method, route, token, key, body, "");
    }

    Request(Question question, String method, String route, String token) {
        this(question, method, route, token, "", "");
    }

    Request withBody(String newBody) {
        return new Request(question, method, route, token, key, newBody, tableId);
    }

    Request naming(String newTableId) {
        return new Request(question, method, route, token, key, body, newTableId);
    }

    Request asArrow() {
        Question inArrow = Question.about(question.kind(), Question.ARROW, Question.NONE)
                .at(question.version())
                .where(question.condition());
        return meaning(inArrow);
    }

    Request meaning(Question newQuestion) {
        return new Request(newQuestion, method, route, token, key, body, tableId);
    }

    boolean asksForArrow() {
        return question.subject().equals(Question.ARROW);
    }

    boolean asksForStatistics() {
        return route.contains("stats=true") || route.startsWith("/changes");
    }

    /** How long a client waits in silence before it also asks the next coordinator. */
    Duration patience() {
        boolean small =
                switch (question.kind()) {
                    case COMMIT -> body.length() < LARGE_BODY;
                    case PLAN -> question.condition().narrow();
                    case DESCRIBE, LIST_MERGES, ABANDON_MERGE, COMMIT_WITH_USED_KEY, COMMIT_WITHOUT_RIGHT -> true;
                    default -> false;
                };
        return Duration.ofSeconds(small ? 1 : 4 + body.length() / BYTES_PER_SECOND);
    }
}
