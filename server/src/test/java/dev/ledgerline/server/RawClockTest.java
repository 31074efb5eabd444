package dev.ledgerline.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.ledgerline.core.runtime.Platform;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One machine's clock may be wrong, so a period that decides an answer or a delete goes by the retention's clock. */
class RawClockTest {
    /** The classes of a coordinator that read the machine's clock, and why that is harmless. */
    private static final Map<String, String> ALLOWED = Map.ofEntries(
            Map.entry("SystemPlatform", "It is that clock."),
            Map.entry("SteadyClock", "The retention's clock is made from it."),
            Map.entry("TableSeeder", "It makes up histories for benchmarks."),
            Map.entry("HighWatermark", "It only decides which request is tried first."),
            Map.entry("InFlightSlot", "It can only end a period that the monotonic clock bounds too."),
            Map.entry("ForeignFiles", "It is compared with a date that the same machine gave a file."),
            Map.entry("WriteNotes", "A writer has no other if its store tells no time."),
            Map.entry("Tables", "A wrong clock only makes a request seem older, which is the safe side."),
            Map.entry("Exchange", "It tells clients what this clock shows."),
            Map.entry("Monitor", "It is only shown."),
            Map.entry("Appends", "It is a file's modification time, by which nothing expires."),
            Map.entry("PlanFiles", "It only makes a name change each hour."));

    @Test
    void onlyListedClassesReadTheMachinesClock() {
        Stream<String> readers = new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .withImportOption(location -> !location.contains("-tests.jar"))
                        .importPackages("dev.ledgerline.core", "dev.ledgerline.server")
                        .stream()
                        .filter(type ->
                                type.getCodeUnitAccessesFromSelf().stream().anyMatch(RawClockTest::readsClock))
                        .map(type -> type.getName().replaceAll(".*\\.|\\$.*", ""));

        assertThat(readers).contains("SteadyClock").isSubsetOf(ALLOWED.keySet());
    }

    private static boolean readsClock(JavaAccess<?> call) {
        return switch (call.getName()) {
            case "currentTimeMillis" -> true;
            case "nowMillis" -> call.getTargetOwner().isAssignableTo(Platform.class);
            case "now", "systemUTC", "systemDefaultZone" ->
                call.getTargetOwner().getPackageName().equals("java.time");
            default -> false;
        };
    }
}
