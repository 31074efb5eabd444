package dev.ledgerline.core.log;

import dev.ledgerline.core.store.Ordinals;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of an object of the log. Each term has names of its own, and all list in the order of the log.
 *
 * @param ordinal the term's place among the log's terms. All that formats 1 and 2 wrote counts as the first
 * @param number of the slot, or {@link #FENCE}
 */
public record SlotName(long ordinal, long number) {
    public static final String FOLDER = "log/";
    static final int SLOTS_PER_FOLDER = 4096;

    /** Rivals must want the same name wherever each finds the log to end, so a later term's first slot has no number in it. */
    static final long FENCE = -1;

    private static final Pattern NAME = Pattern.compile(
            FOLDER + "(?:t(?<fenced>\\d{12})/fence|(?:t(?<ordinal>\\d{12})_)?\\d{12}/(?<number>\\d{12}))");

    public static SlotName ofFence(long ordinal) {
        return new SlotName(ordinal, ordinal == 0 ? 0 : FENCE);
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
                Long.parseLong(name.group("number"))));
    }

    public boolean isFence() {
        return equals(ofFence(ordinal));
    }

    public String objectName() {
        String term = "t" + Ordinals.ascending(ordinal);
        return number == FENCE
                ? FOLDER + term + "/fence"
                : FOLDER + (ordinal == 0 ? "" : term + "_") + Ordinals.ascending(number / SLOTS_PER_FOLDER) + "/"
                        + Ordinals.ascending(number);
    }
}
