package dev.ledgerline.spark.stream;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.TableClient;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.apache.spark.network.util.JavaUtils;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;
import scala.Option;

/** The options of {@code readStream} and of a change feed, which have Delta Lake's names and defaults. */
public record StreamOptions(
        @Nullable String startingVersion,
        @Nullable Instant startingTime,
        int maxFiles,
        long maxBytes,
        boolean skipsChanges,
        boolean skipsDeletes) {
    public static final List<String> NAMES = List.of(
            "startingVersion",
            "startingTimestamp",
            "maxFilesPerTrigger",
            "maxBytesPerTrigger",
            "skipChangeCommits",
            "ignoreDeletes");

    private static final int DEFAULT_FILES = 1000;

    static StreamOptions of(CaseInsensitiveStringMap options) {
        if (options.containsKey("startingVersion") && options.containsKey("startingTimestamp")) {
            throw LedgerlineException.badRequest("Give a startingVersion or a startingTimestamp, not both.");
        }
        Optional<Long> bytes = value(
                        options, "maxBytesPerTrigger", "[1-9]\\d{0,17}b?|[1-9]\\d{0,5}[kmgt]b?", "a size such as 512m")
                .map(JavaUtils::byteStringAsBytes);
        long files = value(options, "maxFilesPerTrigger", "[1-9]\\d{0,17}", "a whole number above 0")
                .map(Long::valueOf)
                .orElse(bytes.isPresent() ? Long.MAX_VALUE : DEFAULT_FILES);
        return new StreamOptions(
                value(options, "startingVersion", "\\d{1,18}|latest", "a version or 'latest'")
                        .orElse(null),
                Optional.ofNullable(options.get("startingTimestamp"))
                        .map(text -> time("startingTimestamp", text))
                        .orElse(null),
                (int) Math.min(files, StreamBatch.MOST_FILES),
                bytes.orElse(Long.MAX_VALUE),
                flag(options, "skipChangeCommits"),
                flag(options, "ignoreDeletes"));
    }

    /** Where a new stream begins. */
    StreamPosition origin(TableClient table, TableInfo newest) {
        if (startingTime != null) {
            return StreamPosition.after(before(startingTime, table, newest));
        } else if (startingVersion == null) {
            return StreamPosition.after(newest).withNextPath("");
        } else if (startingVersion.equalsIgnoreCase("latest")) {
            return StreamPosition.after(newest);
        }
        long before = Math.max(0, Long.parseLong(startingVersion) - 1);
        if (before > newest.version()) {
            throw LedgerlineException.badRequest("The startingVersion is " + startingVersion
                    + ", but the newest version of '" + table.name() + "' is " + newest.version() + ".");
        }
        return StreamPosition.after(table.describe(At.version(before)));
    }

    /** The last version of a change feed that is no stream. */
    static TableInfo end(CaseInsensitiveStringMap options, TableClient table, TableInfo newest) {
        Optional<Long> version =
                value(options, "endingVersion", "\\d{1,18}", "a version").map(Long::valueOf);
        Optional<Instant> time =
                Optional.ofNullable(options.get("endingTimestamp")).map(text -> time("endingTimestamp", text));
        if (version.isPresent() && time.isPresent()) {
            throw LedgerlineException.badRequest("Give an endingVersion or an endingTimestamp, not both.");
        }
        return version.map(At::version)
                .or(() -> time.filter(newest.time()::isAfter).map(At::timestamp))
                .map(table::describe)
                .orElse(newest);
    }

    boolean skips(CommitInfo change) {
        return skipsChanges || (skipsDeletes && change.added() == 0);
    }

    private static TableInfo before(Instant time, TableClient table, TableInfo newest) {
        if (time.isAfter(Instant.now())) {
            throw LedgerlineException.badRequest("The startingTimestamp " + time + " has not come yet.");
        }
        try {
            return newest.time().isBefore(time)
                    ? newest
                    : table.describe(At.timestamp(time.minusNanos(1000).truncatedTo(ChronoUnit.MILLIS)));
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            // The table is younger than that.
            return table.describe(At.version(0));
        }
    }

    private static Instant time(String name, String text) {
        ZoneId zone = DateTimeUtils.getZoneId(SQLConf.get().sessionLocalTimeZone());
        Option<Object> micros = DateTimeUtils.stringToTimestamp(UTF8String.fromString(text), zone);
        if (micros.isEmpty()) {
            throw refusal(name, "a time such as 2026-12-01 08:00:00", text);
        }
        return DateTimeUtils.microsToInstant((Long) micros.get());
    }

    static boolean flag(CaseInsensitiveStringMap options, String name) {
        return value(options, name, "true|false", "true or false")
                .map(Boolean::valueOf)
                .orElse(false);
    }

    private static Optional<String> value(
            CaseInsensitiveStringMap options, String name, String pattern, String expected) {
        String text = options.get(name);
        if (text != null && !text.matches("(?i)" + pattern)) {
            throw refusal(name, expected, text);
        }
        return Optional.ofNullable(text);
    }

    private static LedgerlineException refusal(String name, String expected, String text) {
        return LedgerlineException.badRequest("The option " + name + " must be " + expected + ", not '" + text + "'.");
    }
}
