package dev.ledgerline.core.tenure;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.envelope.Versioned;
import java.util.List;

/**
 * One record of a tenure: it has ended, or else these terms have, with all that earlier records named.
 *
 * @param witnesses who may have vouched for those terms. Only the tenure's own process changes them
 */
public record Ending(
        @Tag("a") boolean endsAll,
        @Tag("r") List<Long> revoked,
        @Tag("w") List<Witness> witnesses) implements Versioned {
    static final Ending NONE = new Ending(false, List.of(), List.of());

    Ending endingAll() {
        return new Ending(true, List.of(), witnesses);
    }

    boolean ends(long term) {
        return endsAll || revoked.contains(term);
    }

    @Override
    public int format() {
        return Envelope.NEWEST_FORMAT;
    }
}
