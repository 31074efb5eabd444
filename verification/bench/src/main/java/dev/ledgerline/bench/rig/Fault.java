package dev.ledgerline.bench.rig;

import dev.ledgerline.api.LedgerlineException;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Harm that a run does to one coordinator. The times count from the start of the warm-up.
 *
 * @param until when it is undone, if it is: a killed coordinator then starts again with an empty local directory
 */
public record Fault(
        Harm harm,
        boolean hitsSequencer,
        Duration at,
        @Nullable Duration until) {
    public enum Harm {
        KILL,
        FREEZE,
        /** From clients, from the other coordinators, and from a relayed store. */
        CUT_OFF
    }

    private static final String SECOND = "(\\d{1,6}(?:\\.\\d{1,3})?)";
    private static final Pattern SYNTAX =
            Pattern.compile("(kill|freeze|cut-off):(sequencer|follower)@" + SECOND + "(?:-" + SECOND + ")?");

    public Fault {
        if (until != null && until.compareTo(at) <= 0) {
            throw LedgerlineException.badRequest("A --fault must end after it begins.");
        }
    }

    public static Fault parse(String text) {
        Matcher parts = SYNTAX.matcher(text);
        if (!parts.matches()) {
            throw LedgerlineException.badRequest(
                    "--fault takes kill, freeze or cut-off, then sequencer or follower, then the second or seconds,"
                            + " as in freeze:sequencer@160-170. It cannot be '" + text + "'.");
        }
        return new Fault(
                Harm.valueOf(parts.group(1).toUpperCase(Locale.ROOT).replace('-', '_')),
                parts.group(2).equals("sequencer"),
                duration(parts.group(3)),
                parts.group(4) == null ? null : duration(parts.group(4)));
    }

    private static Duration duration(String seconds) {
        return Duration.ofMillis(Math.round(Double.parseDouble(seconds) * 1e3));
    }

    @Override
    public String toString() {
        return harm.name().toLowerCase(Locale.ROOT).replace('_', '-') + (hitsSequencer ? ":sequencer" : ":follower");
    }
}
