package dev.ledgerline.bench.rig;

import dev.ledgerline.api.LedgerlineException;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Harm that a run does to its coordinators or their store. The times count from the start of the warm-up.
 *
 * @param until when it is undone, if it is: a killed coordinator then starts again with an empty local directory
 */
public record Fault(
        Harm harm, Whom whom, Duration at, @Nullable Duration until) {
    public enum Harm {
        KILL,
        FREEZE,
        /** From clients, from the other coordinators, and from a relayed store. */
        CUT_OFF,
        /** The same for only what it sends. */
        MUTE,
        /** The same for only what it receives. */
        DEAFEN,
        /** It runs for a tenth of the time. */
        SLOW,
        /** It runs for a third of the time, in slices too short for it to notice, as on a crowded host. */
        STARVE,
        /** SIGTERM, and a new start on its disk. Of several, each waits until the one before is ready. */
        RESTART,
        /** One more starts, which no client has been told of. */
        JOIN,
        /** One of the store's addresses answers nothing, and its name still resolves to it. */
        SILENCE,
        /** The store allows 200 reads and 50 writes a second. */
        THROTTLE;

        boolean hitsStore() {
            return this == SILENCE || this == THROTTLE;
        }

        boolean needsGates() {
            return this == CUT_OFF || this == MUTE || this == DEAFEN;
        }

        boolean lasts() {
            return this != RESTART && this != JOIN;
        }
    }

    public enum Whom {
        SEQUENCER,
        FOLLOWER,
        ALL,
        STORE
    }

    private static final String SECOND = "(\\d{1,6}(?:\\.\\d{1,3})?)";
    private static final Pattern SYNTAX = Pattern.compile(
            "(" + anyOf(Harm.values()) + "):(" + anyOf(Whom.values()) + ")@" + SECOND + "(?:-" + SECOND + ")?");

    public Fault {
        if (until != null && until.compareTo(at) <= 0) {
            throw LedgerlineException.badRequest("A --fault must end after it begins.");
        }
        if ((until != null && !harm.lasts()) || (harm == Harm.JOIN && whom != Whom.FOLLOWER)) {
            throw LedgerlineException.badRequest(
                    "A --fault that restarts or joins takes one time, as in restart:all@90 or join:follower@90.");
        }
        if (harm.hitsStore() != (whom == Whom.STORE)) {
            throw LedgerlineException.badRequest(
                    "A --fault can only silence or throttle the store, and does that to nothing else.");
        }
    }

    public static Fault parse(String text) {
        Matcher parts = SYNTAX.matcher(text);
        if (!parts.matches()) {
            throw LedgerlineException.badRequest(
                    "--fault takes %s, then %s, then the second or seconds, as in freeze:sequencer@160-170. It cannot be '%s'."
                            .formatted(anyOf(Harm.values()), anyOf(Whom.values()), text));
        }
        return new Fault(
                named(Harm.class, parts.group(1)),
                named(Whom.class, parts.group(2)),
                duration(parts.group(3)),
                parts.group(4) == null ? null : duration(parts.group(4)));
    }

    /** Whether so many coordinators have one for it to hit, and one that serves afterwards. */
    public boolean suits(int coordinators) {
        boolean leavesOne =
                until != null || harm.hitsStore() || !harm.lasts() || (whom != Whom.ALL && coordinators > 1);
        return leavesOne && (coordinators > 1 || whom != Whom.FOLLOWER || harm == Harm.JOIN);
    }

    private static Duration duration(String seconds) {
        return Duration.ofMillis(Math.round(Double.parseDouble(seconds) * 1e3));
    }

    private static <E extends Enum<E>> E named(Class<E> type, String word) {
        return Enum.valueOf(type, word.toUpperCase(Locale.ROOT).replace('-', '_'));
    }

    private static String wordFor(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    private static String anyOf(Enum<?>[] constants) {
        return Stream.of(constants).map(Fault::wordFor).collect(Collectors.joining("|"));
    }

    @Override
    public String toString() {
        return wordFor(harm) + ":" + wordFor(whom);
    }
}
