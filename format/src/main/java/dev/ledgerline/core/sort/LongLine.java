package dev.ledgerline.core.sort;

import dev.ledgerline.core.action.ActionDigest;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.action.KeyStripper;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** An add with more keys than a line can hold. They are sorted as they arrive, into a spilled run of that one row. */
final class LongLine implements AutoCloseable {
    final KeyStripper text;
    private final RunWriter writer;
    private final Map<Integer, Long> sumsByLeaf = new HashMap<>();

    LongLine(ActionSchema schema, long line, RunWriter writer) {
        this.writer = writer;
        this.text =
                new KeyStripper(schema, line, bytes -> LineJoiner.checkLength(bytes, line), (leaf, hashes, length) -> {
                    writer.addKeysOfNextRow(leaf, hashes, length);
                    sumsByLeaf.merge(leaf, ActionDigest.sumOfHashes(hashes, 0, length), Long::sum);
                });
    }

    boolean hasKeys() {
        return !sumsByLeaf.isEmpty();
    }

    /** What the keys add to the digest of the rest of the line, which is {@code add}. */
    long digest(RowBatch add) {
        return sumsByLeaf.entrySet().stream()
                .mapToLong(keys -> ActionDigest.ofKeys(add, 0, keys.getKey(), keys.getValue()))
                .sum();
    }

    RunRef finish(RowBatch add) {
        writer.append(add);
        return Objects.requireNonNull(writer.finish());
    }

    @Override
    public void close() {
        writer.close();
    }
}
