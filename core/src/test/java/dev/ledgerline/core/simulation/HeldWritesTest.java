package dev.ledgerline.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.tenure.Tenures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slot and its copy are on their way, and the checks beside them have passed. What happens then must show after the write. */
class HeldWritesTest {
    private static final Duration SHORT = Duration.ofMillis(400);
    private static final Duration LONG = Duration.ofSeconds(2);

    @AutoClose
    private final Bench bench = new Bench(1, true, this::latency);

    private final MemoryStore objects = bench.store.objects();
    private String heldTerm = "none";
    private Duration hold = Duration.ZERO;

    @Test
    void aRecordThatAnotherTablesHeirWroteKeepsItFromBeingAcknowledged() {
        bench.run(() -> {
            Table table = begin();
            Bench.Node heir = bench.start("heir");
            Table other = bench.start("sequencer").ledger.create("u", TableFixture.FILES_OPTIONAL);
            commit(other, "first");
            heir.suspects.add("sequencer");

            assertNotAcknowledgedAsLost(table, SHORT, () -> {
                TableFixture.takeOver(heir.ledger.table("u"));
                TableFixture.takeOver(heir.ledger.table(TableFixture.NAME));
                assertThat(records()).hasSize(1);
            });
        });
    }

    @Test
    void soDoesATakeoverWhoseRecordIsLost() {
        bench.run(() -> assertNotAcknowledgedAsLost(begin(), LONG, () -> {
            TableFixture.takeOver(command());
            objects.delete(records());
        }));
    }

    @Test
    void alsoIfTheWriteIsShort() {
        bench.run(() -> assertNotAcknowledgedAsLost(begin(), SHORT, () -> {
            TableFixture.takeOver(command());
            objects.delete(records());
        }));
    }

    /** The successor has listed the log. The slot then lands, and is looked after, before the fence. */
    @ParameterizedTest
    @ValueSource(strings = {Tenures.FOLDER, Tenures.MIRRORS})
    void andIfEitherRecordIsLostBeforeTheFence(String folder) {
        bench.run(() -> {
            Table table = begin();
            Bench.Node command = bench.start("");
            List<String> lost = new ArrayList<>();
            command.store.at(0, Kind.CREATE.of("/fence"), () -> {
                lost.addAll(objects.list(folder, "", 100));
                objects.delete(lost);
                command.sleep(SHORT.plusMillis(200));
            });

            assertNotAcknowledgedAsLost(table, SHORT, () -> command.start(() -> TableFixture.takeOver(command())));

            assertThat(lost).hasSize(1);
        });
    }

    @Test
    void soDoesTheDropOfATableWhoseFolderWasRemoved() {
        bench.run(() -> assertThat(commitAround(begin(), SHORT, () -> {
                    objects.delete(objects.list(TableFixture.logFolder(objects), "", 1000));
                    command().drop(null);
                }))
                .isNull());
    }

    @Test
    void soDoesATakeoverThatFoundTheTermsFenceLost() {
        bench.run(() -> {
            begin();
            Table table = bench.start("heir").ledger.table(TableFixture.NAME);
            TableFixture.takeOver(table);

            assertThat(commitAround(table, SHORT, () -> {
                        objects.delete(objects.names().stream()
                                .filter(name -> name.endsWith("/fence"))
                                .toList());
                        TableFixture.takeOver(command());
                    }))
                    .isNull();
        });
    }

    /** It may be sent again, and acknowledged in a later term. */
    private void assertNotAcknowledgedAsLost(Table table, Duration held, Runnable meanwhile) {
        Long version = commitAround(table, held, meanwhile);

        assertThat(version).isEqualTo(2);
        assertThat(bench.start("reader")
                        .ledger
                        .table(TableFixture.NAME)
                        .describe(At.newest())
                        .version())
                .isEqualTo(2);
    }

    /** The version that was acknowledged, if any. */
    private Long commitAround(Table table, Duration held, Runnable meanwhile) {
        Bench.Node clock = bench.start("sequencer");
        hold = held;
        heldTerm = "%016x"
                .formatted(TableFixture.logOf(table).head().peek().sequencer().term());
        AtomicReference<Long> version = new AtomicReference<>();
        AtomicReference<LedgerlineException> refusal = new AtomicReference<>();
        clock.start(() -> {
            try {
                version.set(commit(table, "held"));
            } catch (LedgerlineException e) {
                refusal.set(e);
            }
        });
        long landsNanos = clock.nanoTime() + held.toNanos();
        clock.sleep(Duration.ofMillis(50));
        meanwhile.run();
        assertThat(clock.nanoTime()).isLessThan(landsNanos);
        clock.sleep(Duration.ofSeconds(20));
        assertThat(version.get() == null).isEqualTo(refusal.get() != null);
        return version.get();
    }

    private Table begin() {
        Table table = bench.start("sequencer").ledger.create(TableFixture.NAME, TableFixture.FILES_OPTIONAL);
        commit(table, "first");
        return table;
    }

    private Table command() {
        return bench.start("").ledger.table(TableFixture.NAME);
    }

    private List<String> records() {
        return objects.list(Tenures.FOLDER, "", 100);
    }

    private static long commit(Table table, String path) {
        byte[] add = "{\"add\":{\"path\":\"%s\",\"size\":1}}\n".formatted(path).getBytes(UTF_8);
        return table.commitLines(add, add.length, CommitOptions.NONE).version();
    }

    private Duration latency(StoreStep step) {
        boolean isOfSlot =
                step.name().contains(TableFixture.SLOT_COPY) || step.name().contains("/log/");
        if (step.kind() != Kind.CREATE) {
            return Duration.ofNanos(100_000);
        }
        return isOfSlot && (step.name().contains(heldTerm) || step.name().contains("/log/000000000000/"))
                ? hold
                : Duration.ofMillis(1);
    }
}
