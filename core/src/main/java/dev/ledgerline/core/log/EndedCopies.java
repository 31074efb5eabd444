package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** The {@linkplain SlotCopy copies} of the last slots of a log that has ended. No later slot displaces them. */
public final class EndedCopies {
    private EndedCopies() {}

    /**
     * Puts a milestone in the place of each, which holds nothing. The log's last version can then still be told, and a
     * folder that is put back without those slots is still found wanting. It can be cut short and run again.
     */
    public static void replaceByMilestones(Store milestones, Stream<String> listed) {
        List<SlotCopy> copies =
                listed.flatMap(name -> SlotCopy.parse(name).stream()).toList();
        copies.forEach(copy -> milestones.put(copy.sent().objectName(), ByteBuffer.wrap(Envelope.WITNESS.seal(""))));
        if (!copies.isEmpty()) {
            milestones.delete(copies.stream().map(SlotCopy::objectName).toList());
        }
    }
}
