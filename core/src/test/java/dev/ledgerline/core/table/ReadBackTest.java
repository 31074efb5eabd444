package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Model.Edit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is acknowledged can be read back. */
class ReadBackTest {
    private static final String HALF_AN_EMOJI = "Zoe " + (char) 0xD83D;
    private static final TableDefinition WIDE = TableDefinition.of(
            IntStream.range(0, 1000)
                    .mapToObj(i -> column("c" + i, Map.of("comment", "x".repeat(1900))))
                    .toList(),
            List.of());

    @Test
    void thousandsOfSimilarAppNamesSurviveARestart() {
        Map<String, Entry.Epoch> epochs = new TreeMap<>();
        for (int i = 0; i < 10_000; i++) {
            String app = String.format(Locale.ROOT, "ingest-worker-2026-12-%02d-w%03d", i / 300, i % 300);
            epochs.put(app, new Entry.Epoch(app, 1, null));
        }
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION)) {
            fixture.table().log().sequencer().submit(draft -> List.of(commit(draft, 1, "a", null, epochs)));
            fixture.restart();
            assertThat(fixture.table().log().current().epochs()).isEqualTo(epochs);

            fixture.table().checkpoint(false);
            fixture.restart();
            assertThat(fixture.table().verify().problems()).isEmpty();
        }
    }

    @Test
    void halfACharacterIsRefusedAtOnce() {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION)) {
            Table table = fixture.table();
            assertRefused(ErrorCode.BAD_REQUEST, () -> table.merges()
                    .open(MergeRequest.of(null, 1).withAuthor(HALF_AN_EMOJI)));
            assertRefused(
                    ErrorCode.BAD_REQUEST,
                    () -> fixture.commit(Edit.add("a", 1), true, CommitOptions.NONE.withEpoch(HALF_AN_EMOJI, 1)));
            fixture.commit(Edit.add("a", 1));
        }
    }

    @Test
    void anEntryThatCannotBeEncodedIsRefusedAndTheTableGoesOn() {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION)) {
            assertRefused(ErrorCode.BAD_REQUEST, () -> fixture.table()
                    .log()
                    .sequencer()
                    .submit(draft -> List.of(commit(draft, 1, HALF_AN_EMOJI, null, null))));

            fixture.commit(Edit.add("a", 1));
        }
    }

    @Test
    void anEntryThatCannotBeDecodedIsRefused() {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION)) {
            TableDefinition overlong =
                    TableDefinition.of(List.of(column("c", Map.of("k".repeat(60_000), "v"))), List.of());

            assertRefused(ErrorCode.BAD_REQUEST, () -> fixture.table()
                    .log()
                    .sequencer()
                    .submit(draft -> List.of(commit(draft, 1, "a", overlong, null))));

            fixture.restart();
            fixture.commit(Edit.add("a", 1));
        }
    }

    @Test
    void largeDefinitionsThatWaitTogetherGetASlotEach() {
        try (Cluster cluster = new Cluster(WIDE)) {
            Cluster.Node node = cluster.start();
            Table table = node.table();
            table.alter(new TableChange(List.of(), Duration.ofDays(14)));
            Proposal alter = draft -> List.of(commit(draft, 1, "a", WIDE, null));
            List<Pending<Proposal>> waiting = new ArrayList<>();

            table.log().sequencer().submit(draft -> {
                IntStream.range(0, 3)
                        .forEach(i -> waiting.add(table.log().sequencer().begin(alter)));
                return List.of();
            });
            waiting.forEach(Pending::finish);

            assertThat(node.version()).isEqualTo(4);
            assertThat(cluster.objects("log/"))
                    .allMatch(name -> cluster.store.objects().size(name) < 3 << 20);
        }
    }

    @Test
    void noObjectIsMadeThatIsTooLargeToRead() {
        assertRefused(ErrorCode.TOO_LARGE, () -> Envelope.ROOT.seal(new byte[Store.LARGEST_WHOLE_READ_BYTES]));
    }

    @Test
    void anOversizedSlotOfAnEarlierReleaseIsRead(@TempDir Path folder) throws IOException {
        int commits = 36;
        try (TestResources resources = TestResources.create(96 << 20, 1 << 30)) {
            Store store = Stores.open(folder.toString(), resources.resources());
            TableState before;
            try (Ledger ledger = Ledger.embedded(store, resources.resources())) {
                before = ledger.create("t", WIDE).log().current();
            }
            Path slot = folder.resolve(TableFixture.logFolder(store) + TableFixture.firstTermSlot(before.slot() + 1));
            Files.write(slot, oversizedSlot(before, commits));
            assertThat(Files.size(slot)).isGreaterThan(Store.LARGEST_WHOLE_READ_BYTES);

            try (Ledger ledger = Ledger.embedded(store, resources.resources())) {
                assertThat(ledger.table("t").describe(At.newest()).version()).isEqualTo(commits);
                assertThat(ledger.table("t").alter(new TableChange(List.of(), Duration.ofDays(14))))
                        .isEqualTo(commits + 1);
            }

            byte[] damaged = Files.readAllBytes(slot);
            damaged[damaged.length / 2] ^= 1;
            Files.write(slot, damaged);
            try (Ledger ledger = Ledger.embedded(store, resources.resources())) {
                assertRefused(ErrorCode.CORRUPT, () -> ledger.table("t").describe(At.newest()));
            }
        }
    }

    /** Splices the entries in by hand, since this release seals nothing so large. They are the last of a slot's body. */
    private static byte[] oversizedSlot(TableState before, int commits) {
        byte[] empty = Envelope.SLOT.seal(new Slot(
                before.sequencer().term(),
                before.digest(),
                before.slot() + 1,
                0,
                commits,
                before.timeMillis(),
                0,
                List.of()));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        // Left out: an empty list, the end of the map and the checksum. Put in: a list of open length.
        out.write(empty, 0, empty.length - 2 - Integer.BYTES);
        out.write(0x9F);
        for (int step = 1; step <= commits; step++) {
            byte[] entry = Envelope.SLOT.seal(commit(before, step, "a", WIDE, null));
            out.write(entry, 6, entry.length - 6 - Integer.BYTES);
        }
        out.writeBytes(new byte[] {-1, -1, 0, 0, 0, 0});
        byte[] sealed = out.toByteArray();
        CRC32C crc = new CRC32C();
        crc.update(sealed, 0, sealed.length - Integer.BYTES);
        ByteBuffer.wrap(sealed).putInt(sealed.length - Integer.BYTES, (int) crc.getValue());
        return sealed;
    }

    private static Field column(String name, Map<String, Object> metadata) {
        return new Field(name, DataType.Primitive.LONG, true, metadata);
    }

    private static Entry commit(
            TableState base, int step, String author, TableDefinition definition, Map<String, Entry.Epoch> epochs) {
        long version = base.version() + step;
        return new Entry.Commit(
                version,
                base.timeMillis(),
                "test",
                author,
                null,
                new Change(List.of(), List.of(), false, 0),
                List.of(),
                String.format(Locale.ROOT, "%032x", version),
                false,
                definition,
                null,
                null,
                epochs);
    }
}
