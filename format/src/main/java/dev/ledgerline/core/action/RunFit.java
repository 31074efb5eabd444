package dev.ledgerline.core.action;

import com.fasterxml.jackson.core.JsonParser;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.WidenedDecimals;
import dev.ledgerline.core.run.codec.BytesVector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Refuses a run of adds that was written for another table's columns, as its lines would be. Not thread-safe. */
public final class RunFit {
    /** Of partition values that have passed. Most runs repeat a few. */
    private static final int MOST_KEPT_BYTES = 64 << 10;

    private final ActionSchema schema;
    private final Set<StreamId> streams;
    private final List<Integer> possibleKeys;

    /** The keys of dropped leaves, of which a writer that began before may have statistics. */
    private final BitSet dropped = new BitSet();

    private final PartitionParser partitions;
    private final Set<ByteBuffer> passed = new HashSet<>();
    private int keptBytes;

    public RunFit(TableDefinition table) {
        schema = ActionSchema.of(table);
        streams = new HashSet<>(schema.streams());
        streams.addAll(List.of(StreamId.SUSPECTS, StreamId.VECTORS, StreamId.DELETED_ROWS, StreamId.CHECKSUMS));
        if (!table.history().widenedIds().isEmpty()) {
            schema.streams().stream()
                    .map(WidenedDecimals::narrowOf)
                    .filter(Objects::nonNull)
                    .forEach(streams::add);
        }
        possibleKeys = table.leaves().stream()
                .filter(leaf -> leaf.type().canBeKey())
                .map(Leaf::ordinal)
                .toList();
        dropped.set(0, table.keyCount());
        table.leaves().forEach(leaf -> dropped.clear(leaf.ordinal()));
        partitions = new PartitionParser(schema, new Slots(schema, new RowBatch()));
    }

    public void checkStreams(Run run) {
        if (!run.streams().stream()
                .allMatch(stream ->
                        streams.contains(stream) || (stream.role().isOfLeaf() && dropped.get(stream.column())))) {
            throw misfit("It has statistics or partition values of columns that this table lacks.");
        }
        if (!run.keys().columns().allMatch(leaf -> possibleKeys.contains(leaf) || dropped.get(leaf))) {
            throw misfit("It has keys of columns that this table lacks.");
        }
    }

    public void checkEntry(EntryCursor entry) {
        if ((entry.flags() & RowBatch.EXTERNAL) != 0 && schema.root == null) {
            throw misfit(entry.path() + " lies under a root, and this table has none.");
        }
        BytesVector texts = entry.partitionDictionary();
        int start = texts.start(entry.partitionId());
        int length = texts.length(entry.partitionId());
        if (!passed.contains(ByteBuffer.wrap(texts.data(), start, length))) {
            checkPartitionValues(Arrays.copyOfRange(texts.data(), start, start + length));
        }
    }

    private void checkPartitionValues(byte[] text) {
        partitions.beginAction();
        try (JsonParser json = Json.mapper().createParser(text)) {
            if (json.nextToken() != null) {
                partitions.parse(json);
            }
            partitions.text();
        } catch (IOException | LedgerlineException e) {
            throw misfit("An add's " + e.getMessage());
        }
        keptBytes += text.length;
        if (keptBytes > MOST_KEPT_BYTES) {
            passed.clear();
            keptBytes = text.length;
        }
        passed.add(ByteBuffer.wrap(text));
    }

    private static LedgerlineException misfit(String reason) {
        return LedgerlineException.badRequest(
                "The handle was made for another table. " + reason + " Nothing was written.");
    }
}
