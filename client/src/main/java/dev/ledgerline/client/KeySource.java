package dev.ledgerline.client;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The values of a key set, such as {@code list::forEach}. It is asked once for each attempt. */
public interface KeySource {
    /**
     * Gives each {@code Number}, {@code String}, {@code byte[]}, {@code Boolean}, {@code LocalDate} or {@code Instant}, in
     * any order. A string may spell a value of any type. Repeats and nulls are left out of the set.
     */
    void forEach(Consumer<@Nullable Object> sink);
}
