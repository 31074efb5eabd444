package dev.ledgerline.core.tenure;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.envelope.Versioned;
import java.util.List;

/** One record of a tenure: it has ended, or else these terms have, with all that earlier records named. */
public record Ending(@Tag("a") boolean endsAll, @Tag("r") List<Long> revoked) implements Versioned {
    static final Ending NONE = new Ending(false, List.of());
    static final Ending ALL = new Ending(true, List.of());

    @Override
    public int format() {
        return Envelope.NEWEST_FORMAT;
    }
}
