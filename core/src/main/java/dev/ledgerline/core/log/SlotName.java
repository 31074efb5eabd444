package dev.ledgerline.core.log;

import dev.ledgerline.core.store.Ordinals;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of an object of the log. Each term has names of its own, and those that are in the log list in its order.
 *
 * @param ordinal the term's place among the log's terms. All that formats 1 and 2 wrote counts as the first
 * @param term its random id, since a store that is set back gives an ordinal out again. It is 0 in the names that have
 *     none: a fence's, and those of the first term, which is vacant unless the folder is new
 * @param number of the slot, or {@link #FENCE}
 */
public record SlotName(long ordinal, long term, long number) {
    public static final String FOLDER = "log/";
    public static final int SLOTS_PER_FOLDER = 4096;

    /** Rivals must want the same name wherever each finds the log to end, so a later term's first slot has no number in it. */
    static final long FENCE = -1;

    private static final Pattern NAME = Pattern.compile(FOLDER + "(?:t(?<fenced>\\d{12})/fence"
            + "|(?:\\d{12}|t(?<ordinal>(?!0{12})\\d{12})_\\d{12}_(?<term>[0-9a-f]{16}))/(?<number>\\d{12}))");

    public SlotName {
        term = ordinal == 0 ? 0 : term;
    }

    public static SlotName ofFence(long ordinal) {
        return new SlotName(ordinal, 0, ordinal == 0 ? 0 : FENCE);
    }

    /** Empty for what people and tools leave in the folder. */
    public static Optional<SlotName> parse(String objectName) {
        Matcher name = NAME.matcher(objectName);
        if (!name.matches()) {
            return Optional.empty();
        } else if (name.group("fenced") != null) {
            return Optional.of(ofFence(Long.parseLong(name.group("fenced"))));
        }
        return Optional.of(new SlotName(
                Long.parseLong(Objects.requireNonNullElse(name.group("ordinal"), "0")),
                HexFormat.fromHexDigitsToLong(Objects.requireNonNullElse(name.group("term"), "0")),
                Long.parseLong(name.group("number"))));
    }

    public boolean isFence() {
        return equals(ofFence(ordinal));
    }

    public String objectName() {
        String place = "t" + Ordinals.ascending(ordinal);
        if (number == FENCE) {
            return FOLDER + place + "/fence";
        }
        String range = Ordinals.ascending(number / SLOTS_PER_FOLDER);
        String folder = ordinal == 0
                ? range
                : String.join("_", place, range, HexFormat.of().toHexDigits(term));
        return FOLDER + folder + "/" + Ordinals.ascending(number);
    }
}
