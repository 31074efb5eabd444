package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.time.Duration;

/**
 * A version that cleanup and vacuum leave alone, for as long as its pin is renewed.
 *
 * @param location the folder that holds the table's data files
 * @param incarnation which of that folder's logs is the table's
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record PinInfo(String id, long version, String tableId, String location, String incarnation) {
    /** A pin that has not been renewed for so long is dropped. */
    public static final Duration LAPSES_AFTER = Duration.ofMinutes(1);
}
