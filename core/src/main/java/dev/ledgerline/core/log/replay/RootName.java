package dev.ledgerline.core.log.replay;

import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.Ordinals;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The name of a checkpoint's root. Roots list newest first, so one short listing finds the root for any version. */
public record RootName(long createdSlot, long version, long slot) {
    static final String FOLDER = "checkpoints/";
    private static final int VERSIONS_PER_FOLDER = 65_536;
    private static final Pattern NAME = Pattern.compile(FOLDER + "(\\d{12})-\\d{12}/(\\d{12})-(\\d{12})");

    public static RootName of(TableState state) {
        return new RootName(state.createdSlot(), state.version(), state.slot());
    }

    static Optional<RootName> parse(String objectName) {
        Matcher name = NAME.matcher(objectName);
        if (!name.matches()) {
            return Optional.empty();
        }
        return Optional.of(new RootName(
                Ordinals.parseDescending(name.group(1)),
                Ordinals.parseDescending(name.group(2)),
                Ordinals.parseDescending(name.group(3))));
    }

    /** Sorts just before every root of {@code version}. */
    static String before(long createdSlot, long version) {
        return FOLDER + Ordinals.descending(createdSlot) + "-" + Ordinals.descending(version / VERSIONS_PER_FOLDER)
                + "/" + Ordinals.descending(version);
    }

    public String objectName() {
        return before(createdSlot, version) + "-" + Ordinals.descending(slot);
    }
}
