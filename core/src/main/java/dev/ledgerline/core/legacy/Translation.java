package dev.ledgerline.core.legacy;

import dev.ledgerline.core.envelope.OldFormats;
import dev.ledgerline.core.log.Features;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.state.Chain;
import dev.ledgerline.core.log.state.Identity;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Upkeep;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.sequence.SingleUse;
import dev.ledgerline.core.write.merge.MergePlan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Turns whole objects of formats 1 and 2 into today's. */
public final class Translation implements OldFormats {
    private static final String REFUSED_AT = "refused at ";

    @Override
    public <T> T read(Body body, Class<T> type) throws IOException {
        if (type == Slot.class) {
            return type.cast(slot(body.read(Stored.Slot.class)));
        } else if (type == TableState.class) {
            return type.cast(root(body.read(Stored.Root.class)));
        } else if (type == Snapshot.class) {
            return type.cast(LayoutTranslation.files(body.read(Stored.Snapshot.class)));
        } else if (type == MergePlan.class) {
            return type.cast(plan(body.read(Stored.MergePlan.class)));
        } else if (type == SingleUse.Mark.class) {
            Stored.Mark mark = body.read(Stored.Mark.class);
            return type.cast(new SingleUse.Mark(mark.owner(), mark.version()));
        }
        // Numbers, texts and byte strings have no names in them, and are as they were.
        return body.read(type);
    }

    private static Slot slot(Stored.Slot old) {
        return new Slot(
                old.term(),
                null,
                old.number(),
                old.versionBefore(),
                old.version(),
                old.timeMillis(),
                old.unconfirmed(),
                old.entries().stream().flatMap(Entries::translate).toList());
    }

    private static TableState root(Stored.Root old) {
        Stored.Upkeep upkeep = old.upkeep();
        return new TableState(
                Features.NONE,
                old.slot(),
                Chain.UNBEGUN,
                old.version(),
                old.timeMillis(),
                old.sequencer() == null ? null : Entries.fence(old.sequencer()),
                old.identity() == null ? null : identity(old.identity()),
                LayoutTranslation.layout(old.layout()),
                old.merges().stream().map(Entries::merge).toList(),
                Entries.epochs(old.epochs()),
                new Upkeep(
                        upkeep.checkpointVersion(),
                        upkeep.checkpointSlot(),
                        Entries.cleanup(upkeep.cleanup()),
                        upkeep.vacuumedVersion(),
                        upkeep.repairedSlot(),
                        upkeep.damaged(),
                        List.of(),
                        List.of(),
                        null,
                        Map.of(),
                        0));
    }

    private static Identity identity(Stored.Identity old) {
        List<Identity.Key> keys = new ArrayList<>();
        List<Identity.Refusal> refusals = new ArrayList<>();
        for (Stored.Key key : Objects.requireNonNullElse(old.keys(), List.<Stored.Key>of())) {
            if (key.tableId().startsWith(REFUSED_AT)) {
                refusals.add(new Identity.Refusal(
                        key.hash(), Long.parseLong(key.tableId().substring(REFUSED_AT.length()))));
            } else {
                keys.add(new Identity.Key(key.hash(), key.tableId()));
            }
        }
        return new Identity(
                old.id(),
                old.createdSlot(),
                old.definition(),
                old.dropped(),
                List.copyOf(keys),
                List.copyOf(refusals),
                null,
                0,
                null,
                null);
    }

    private static MergePlan plan(Stored.MergePlan old) {
        return new MergePlan(
                old.request(),
                old.readVersion(),
                old.files(),
                old.tasks().stream()
                        .map(task -> new KeyRange(task.from(), task.to()))
                        .toList(),
                null);
    }
}
