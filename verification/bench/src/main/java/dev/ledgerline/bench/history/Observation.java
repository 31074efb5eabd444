package dev.ledgerline.bench.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Query;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One request and its outcome.
 *
 * @param number a commit's number in the {@link Workload}, a merge's index, or a task's number counted over all merges
 * @param dueMicros when it was due, from the start of the load
 * @param waitMicros from when it was due until its answer was complete
 * @param firstFileMicros from when it was due until its first bytes came
 * @param floor the newest version that this load generator had seen when it sent the request; for a plan at an older
 *     version, that version
 * @param version -1 if there was no answer; but for a write that gave up, what its repeat after the load was told
 * @param refusals how often it was refused or lost, and sent again
 * @param failure why it ended without an answer
 * @param phaseMicros the parts of its wait that have a known cause; see {@link Breakdown}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Observation(
        RequestClass type,
        long number,
        @Nullable Query query,
        long dueMicros,
        long waitMicros,
        long firstFileMicros,
        long floor,
        long version,
        @Nullable Fingerprint answer,
        int refusals,
        @Nullable String failure,
        @Nullable Map<String, Long> phaseMicros) {
    /** The failure of a request whose client lost patience in an overload. It is counted, and does not fail the run. */
    public static final String ABANDONED = "abandoned";

    public Observation(
            RequestClass type,
            long number,
            @Nullable Query query,
            long dueMicros,
            long waitMicros,
            long firstFileMicros,
            long floor,
            long version,
            @Nullable Fingerprint answer,
            int refusals,
            @Nullable String failure) {
        this(
                type,
                number,
                query,
                dueMicros,
                waitMicros,
                firstFileMicros,
                floor,
                version,
                answer,
                refusals,
                failure,
                null);
    }

    public long endMicros() {
        return dueMicros + waitMicros;
    }

    public long files() {
        return answer == null ? 0 : answer.files();
    }

    public boolean succeeded() {
        return failure == null;
    }

    boolean isUnanswered() {
        return !succeeded() && !type.isProbe() && !ABANDONED.equals(failure);
    }

    /** Whether this is a write whose version is known, from its own answer or from its repeat's. */
    public boolean landed() {
        return type.isWrite() && version >= 0;
    }

    public Observation settledAt(long repeatsVersion) {
        return new Observation(
                type,
                number,
                query,
                dueMicros,
                waitMicros,
                firstFileMicros,
                floor,
                repeatsVersion,
                answer,
                refusals,
                failure,
                phaseMicros);
    }
}
