package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The objects by which a process that has seen a slot tells the others that the log lacks it. Thread-safe. */
public final class LossNotices {
    private static final String FOLDER = "lost/";
    private static final Pattern NAME = Pattern.compile(FOLDER + "(\\d{12})(?:-([0-9a-f]{16})-([0-9a-f]{16}))?");
    private static final int LISTED = 64;

    private final Store store;

    LossNotices(Store store) {
        this.store = store;
    }

    public void leave(SlotId lost) {
        Envelope.WITNESS.create(store, nameOf(lost), "");
    }

    public void withdraw(SlotId found) {
        store.delete(List.of(nameOf(found)));
    }

    public List<SlotId> list() {
        return store.list(FOLDER, "", LISTED).stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new SlotId(
                        Long.parseLong(name.group(1)),
                        name.group(2) == null
                                ? null
                                : new Slot.Stamp(
                                        HexFormat.fromHexDigitsToLong(name.group(2)),
                                        HexFormat.fromHexDigitsToLong(name.group(3)))))
                .toList();
    }

    private static String nameOf(SlotId slot) {
        Slot.Stamp stamp = slot.stamp();
        HexFormat hex = HexFormat.of();
        return FOLDER
                + Ordinals.ascending(slot.number())
                + (stamp == null ? "" : "-" + hex.toHexDigits(stamp.term()) + "-" + hex.toHexDigits(stamp.digest()));
    }
}
