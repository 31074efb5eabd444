package dev.ledgerline.core.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.Run;
import org.jspecify.annotations.Nullable;

/** The paths from {@code from} up to but not including {@code to}, in UTF-8 order. A null bound is open. */
public record KeyRange(
        @Tag("f") @Nullable String from, @Tag("t") @Nullable String to) {
    public static final KeyRange ALL = new KeyRange(null, null);

    public int firstRow(Run run) {
        return from == null ? 0 : run.lowerBound(from.getBytes(UTF_8));
    }

    public int endRow(Run run) {
        return to == null ? run.rows() : run.lowerBound(to.getBytes(UTF_8));
    }
}
