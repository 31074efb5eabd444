package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.History;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The greatest version that any client had been told of, at each moment. */
final class Knowledge {
    private final NavigableMap<Long, Long> versionByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    Knowledge(History history) {
        long newest = 0;
        for (Call call : history.all(Call.class).stream()
                .sorted(Comparator.comparingLong(Call::end))
                .toList()) {
            if (call.answer().version() > newest) {
                newest = call.answer().version();
                versionByTime.put(call.end(), newest);
            }
        }
    }

    long before(long time) {
        return versionByTime.lowerEntry(time).getValue();
    }
}
