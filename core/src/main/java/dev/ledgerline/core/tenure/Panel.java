package dev.ledgerline.core.tenure;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The witnesses of one of this process's tenures: itself, and two more members if there are any. All must vouch, so that
 * any one can release a successor. Thread-safe.
 */
public final class Panel {
    private static final Logger LOG = LoggerFactory.getLogger(Panel.class);
    private static final int MOST_OTHERS = 2;
    private static final Duration REVIEWS_APART = Duration.ofSeconds(1);

    private final Tenure tenure;
    private final Witness self;
    private final Supplier<List<Witness>> members;
    private final WitnessCalls calls;
    private final Platform platform;
    private final AtomicBoolean isUnderReview = new AtomicBoolean();
    private final AtomicBoolean hasWarned;
    private volatile long reviewedNanos;

    /** The others that the newest records name. Null from before a record is sent until it is stored. */
    private volatile @Nullable List<Witness> seated;

    /**
     * @param members the living coordinators, this one among them
     * @param hasWarned shared by all panels of this process
     */
    Panel(Tenure tenure, Witness self, Supplier<List<Witness>> members, WitnessCalls calls, AtomicBoolean hasWarned) {
        this.hasWarned = hasWarned;
        this.tenure = tenure;
        this.self = self;
        this.members = members;
        this.calls = calls;
        this.platform = calls.platform();
        this.reviewedNanos = platform.nanoTime() - REVIEWS_APART.toNanos();
    }

    /** Whether it is worth asking. Has another thread fill its seats, if that is due. */
    public boolean isSeated() {
        if (platform.nanoTime() - reviewedNanos >= REVIEWS_APART.toNanos()
                && isUnderReview.compareAndSet(false, true)) {
            platform.start(this::review);
        }
        return seated != null;
    }

    /** Whether all vouch for the term. If so, no successor had answered anyone when this call began. */
    public boolean vouchesFor(long term) {
        List<Witness> others = seated;
        if (others == null) {
            return false;
        }
        Map<Witness, Witness.Answer> answers = calls.ask(
                others,
                other -> new Witness.Question(other.id(), tenure.id(), term, false),
                answer -> !answer.vouches());
        return tenure.vouchesFor(term)
                && answers.size() == others.size()
                && answers.values().stream().allMatch(Witness.Answer::vouches);
    }

    private void review() {
        try {
            List<Witness> alive = members.get().stream()
                    .filter(member -> member.id() != self.id())
                    .toList();
            List<Witness> now = seated;
            if (now == null || !alive.containsAll(now) || now.size() < Math.min(MOST_OTHERS, alive.size())) {
                seat(alive, now);
            }
        } catch (LedgerlineException e) {
            LOG.debug("No witnesses were named: {}", e.detail());
        } finally {
            reviewedNanos = platform.nanoTime();
            isUnderReview.set(false);
        }
    }

    /** A member of 0.4.0 gives no answer. Of those that do, the ones on other machines come first. */
    private void seat(List<Witness> alive, @Nullable List<Witness> now) {
        Map<Witness, Witness.Answer> answers =
                calls.ask(alive, member -> new Witness.Question(member.id(), tenure.id(), 0, false), answer -> false);
        Comparator<Witness> elsewhereFirst = Comparator.comparing(member -> isHere(answers.get(member)));
        List<Witness> chosen = alive.stream()
                .filter(answers::containsKey)
                .sorted(elsewhereFirst)
                .limit(MOST_OTHERS)
                .toList();
        if (chosen.equals(now)) {
            return;
        }
        seated = null;
        if (tenure.name(Stream.concat(Stream.of(self), chosen.stream()).toList())) {
            seated = chosen;
            if (chosen.stream().map(answers::get).allMatch(this::isHere) && !hasWarned.getAndSet(true)) {
                LOG.warn(
                        "All witnesses of this coordinator run on its own machine, so a pause of that machine can make a read"
                                + " stale. Run another coordinator elsewhere, or use --proof store.");
            }
        }
    }

    private boolean isHere(Witness.@Nullable Answer answer) {
        return answer != null && answer.machine().equals(platform.machine());
    }
}
