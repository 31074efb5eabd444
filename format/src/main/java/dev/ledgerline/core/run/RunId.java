package dev.ledgerline.core.run;

import dev.ledgerline.core.keys.KeyObjects;
import dev.ledgerline.core.run.codec.Hashes;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import java.util.HexFormat;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A run's identity, from which the names of its objects follow.
 *
 * @param bornSlot the log slot at which the job that wrote the run began; cleanup lists runs by it
 */
public record RunId(long bornSlot, long high, long low) {
    /** The folder that holds every run. */
    public static final String FOLDER = "runs/";

    private static final int SLOTS_PER_FOLDER = 4096;
    private static final Pattern NAME =
            Pattern.compile("(?:.*/)?runs/\\d{8,}/(\\d{12,18})-([0-9a-f]{16})([0-9a-f]{16})\\.[^/]+");

    public static RunId random(long bornSlot, Platform platform) {
        return new RunId(bornSlot, platform.randomLong(), platform.randomLong());
    }

    /** The run that an object belongs to, or null if the name is not a run's. */
    public static @Nullable RunId ofObject(String name) {
        Matcher match = NAME.matcher(name);
        if (!match.matches()) {
            return null;
        }
        return new RunId(
                Long.parseLong(match.group(1)),
                HexFormat.fromHexDigitsToLong(match.group(2)),
                HexFormat.fromHexDigitsToLong(match.group(3)));
    }

    /** The inverse of {@link #toString}, or null if {@code text} is no id. */
    public static @Nullable RunId parse(String text) {
        RunId id = ofObject(FOLDER + "00000000/" + text + ".0");
        return id != null && id.toString().equals(text) ? id : null;
    }

    /** The name of one of this run's objects; {@code suffix} comes without its dot. */
    public String objectName(String suffix) {
        return FOLDER + padded(bornSlot / SLOTS_PER_FOLDER, 8) + "/" + this + "." + suffix;
    }

    /** Where its key index lies: in a store, or without one inline. */
    KeyObjects keyObjects(@Nullable Store store) {
        return keyObjects(store, suffix -> objectName(store == null ? "inline" : suffix));
    }

    KeyObjects keyObjects(@Nullable Store store, UnaryOperator<String> names) {
        return new KeyObjects(store, names, high ^ low);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RunId id && id.low == low && id.high == high && id.bornSlot == bornSlot;
    }

    /** Every commit hashes many ids, and their bits are random already. */
    @Override
    public int hashCode() {
        return Long.hashCode(low);
    }

    @Override
    public String toString() {
        HexFormat hex = HexFormat.of();
        return padded(bornSlot, 12) + "-" + hex.toHexDigits(high) + hex.toHexDigits(low);
    }

    private static String padded(long number, int digits) {
        String text = Long.toString(number);
        return "0".repeat(Math.max(0, digits - text.length())) + text;
    }

    /** @param part its number, or {@link RunFormat#MANIFEST} */
    String partName(int part) {
        return objectName(part == RunFormat.MANIFEST ? RunFormat.MANIFEST_SUFFIX : Integer.toString(part));
    }

    /** Mixed into a section's checksum, so that intact bytes from another run, part or offset fail it too. */
    int salt(int part, long offset) {
        return (int) Hashes.fold(Hashes.fold(Hashes.fold(high() ^ part) ^ low()) ^ offset);
    }
}
