package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.envelope.Tag;
import java.util.List;

/** None of {@code runs} has a receipt under any of {@code keys}. */
public record AbsentKeys(
        @Tag("k") List<String> keys, @Tag("i") RunIds runs) {}
