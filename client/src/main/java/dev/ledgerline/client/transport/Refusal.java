package dev.ledgerline.client.transport;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PositionException;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An error that a coordinator answered with. */
public final class Refusal extends LedgerlineException {
    private static final long serialVersionUID = 1;
    private static final int LARGEST_PROBLEM_BYTES = 1 << 20;

    private final boolean followsLostReply;
    private final PositionException.@Nullable Reason position;

    private Refusal(
            ErrorCode code,
            String detail,
            @Nullable Long currentVersion,
            PositionException.@Nullable Reason position,
            boolean followsLostReply) {
        super(code, detail, null, currentVersion);
        this.position = position;
        this.followsLostReply = followsLostReply;
    }

    /** What was wrong with the request's position, or null if that was not the reason. */
    public PositionException.@Nullable Reason position() {
        return position;
    }

    /** Whether an earlier copy of the same write may have taken effect, and so be the reason for this refusal. */
    public boolean followsLostReply() {
        return followsLostReply;
    }

    /** Null if something else has answered, such as a proxy, whose status says nothing about the request's fate. */
    static @Nullable Refusal of(Response reply, boolean followsLostReply) throws IOException {
        String type = reply.header("Content-Type");
        byte[] body = reply.body().readNBytes(LARGEST_PROBLEM_BYTES);
        if (type == null || !type.startsWith("application/problem+json")) {
            return null;
        }
        JsonNode problem = Json.mapper().readTree(body);
        return problem.path("code").isTextual() ? of(problem, followsLostReply) : null;
    }

    /** Reads an RFC 9457 problem. */
    public static Refusal of(JsonNode problem, boolean followsLostReply) {
        String name = problem.path("code").asText();
        JsonNode current = problem.path("currentVersion");
        return new Refusal(
                codeOf(name),
                problem.path("detail").asText(name),
                current.isNumber() ? current.asLong() : null,
                Arrays.stream(PositionException.Reason.values())
                        .filter(reason -> reason.wireName()
                                .equals(problem.path("position").asText()))
                        .findFirst()
                        .orElse(null),
                followsLostReply);
    }

    private static ErrorCode codeOf(String name) {
        return Arrays.stream(ErrorCode.values())
                .filter(known -> known.wireName().equals(name))
                .findFirst()
                .orElse(ErrorCode.INTERNAL);
    }
}
