package dev.ledgerline.api;

import java.util.List;

/**
 * The living coordinators of a store, as one of them knows them.
 *
 * @param self the id of the one that answers
 */
public record MemberList(String self, List<Member> members) {
    /** In replies, if there are several members. Its value changes when they do. */
    public static final String DIGEST_HEADER = "Ledgerline-Members";

    /** In the replies of a coordinator that would rather have its clients use another. */
    public static final String AVOID_HEADER = "Ledgerline-Avoid";

    /** In the replies of a coordinator that refuses small requests early. Copies and repeats would only add to its load. */
    public static final String OVERLOADED_HEADER = "Ledgerline-Overloaded";

    /** In the replies of a coordinator at which writes are late, but keep finishing. A copy would join the same queue. */
    public static final String BACKLOG_HEADER = "Ledgerline-Backlog";

    /** In a repeat: for how many milliseconds its caller has been trying. Callers that persist are better queued than refused. */
    public static final String WAITED_HEADER = "Ledgerline-Waited-Ms";

    /** In a request, the id of the only process that may serve it. In the reply to {@code /health}, that of its sender. */
    public static final String ID_HEADER = "Ledgerline-Member";

    /** One process, whose id is new with each start. */
    public record Member(String id, String url, boolean ready) {}

    public MemberList {
        members = List.copyOf(members);
    }
}
