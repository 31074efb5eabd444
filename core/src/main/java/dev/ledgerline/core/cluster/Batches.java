package dev.ledgerline.core.cluster;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.Sequencer;
import dev.ledgerline.core.sequence.TableLog;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of calls that carry many commits. A batch holds whole messages, each with its term, its key and its own reply,
 * so one that is repeated or late does what those would do alone. Thread-safe.
 */
final class Batches {
    private final TableLog table;
    private final BiFunction<Entry.Fence, byte[], Pending<Reply>> line;
    private final BiFunction<Entry.Fence, List<byte[]>, byte[]> seal;

    /** Null until a sequencer has said that it takes batches, which release 0.4.0 does not. */
    private final AtomicReference<@Nullable Outbox> outbox = new AtomicReference<>();

    Batches(
            TableLog table,
            BiFunction<Entry.Fence, byte[], Pending<Reply>> line,
            BiFunction<Entry.Fence, List<byte[]>, byte[]> seal) {
        this.seal = seal;
        this.table = table;
        this.line = line;
    }

    /** For a message that others can wait for. */
    Pending<Reply> send(Entry.Fence sequencer, byte[] message) {
        Outbox known = outbox.get();
        if (known != null && known.term() == sequencer.term()) {
            return known.send(message);
        }
        return line.apply(sequencer, message).map(reply -> {
            if (reply.takesBatches()) {
                outbox.compareAndSet(
                        known, new Outbox(sequencer.term(), table.storage().platform(), all -> call(sequencer, all)));
            }
            return reply;
        });
    }

    private Pending<List<Reply>> call(Entry.Fence sequencer, List<byte[]> batch) {
        if (batch.size() == 1) {
            return line.apply(sequencer, batch.get(0)).map(List::of);
        }
        return line.apply(sequencer, seal.apply(sequencer, batch)).map(reply -> {
            List<Reply> each = reply.batch();
            if (each == null && reply.error() != null) {
                return Collections.nCopies(batch.size(), reply);
            } else if (each == null || each.size() != batch.size()) {
                throw new PeerUnreachableException(sequencer.address() + " has not answered each commit of a batch");
            }
            return each;
        });
    }

    /** Begins each message in turn, so that a batch takes one thread unless it has to wait for the store. */
    Pending<Reply> serve(List<byte[]> batch, Function<byte[], Pending<Reply>> single) {
        AtomicReferenceArray<Pending<Reply>> begun = new AtomicReferenceArray<>(batch.size());
        Runnable beginAll = () -> table.storage()
                .resources()
                .cores()
                .forEachAlone(batch.size(), i -> begun.set(i, single.apply(batch.get(i))));
        Sequencer sequencer = table.leadership().sequencer();
        if (sequencer == null) {
            beginAll.run();
        } else {
            sequencer.beginSeveral(beginAll);
        }
        return Pending.all(IntStream.range(0, batch.size()).mapToObj(begun::get).toList())
                .map(Reply::ofBatch);
    }
}
