package dev.ledgerline.core.format;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.table.Merges;
import dev.ledgerline.core.table.States;
import dev.ledgerline.core.table.TableFixture;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tables that the coordinators of two releases wrote over HTTP, with all that format 2 kept in disguise. A file was
 * added, removed and vacuumed, and the retention raised (versions 1 to 3). Then came, once before a checkpoint and once
 * after it: a commit with an epoch (4, 6), a skipped one, a refused remove of "later", an opening, and a plain commit
 * (5, 7). The first merge has its result, and the second was abandoned.
 */
class ReleasedTablesTest {
    private static final String LOG = "t/_ledgerline/";

    @ParameterizedTest
    @ValueSource(strings = {"474156d", "307fced9"})
    void versionsEpochsKeysAndMergesAreAsTheyWereLeft(String release) {
        inEveryState(release, sample -> {
            assertThat(pathsAt(sample, 3)).isEmpty();
            assertThat(pathsAt(sample, 5)).containsOnly("saved", "between");
            assertThat(pathsAt(sample, 7)).containsOnly("saved", "between", "unsaved", "later");
            assertThat(sample.table().describe(At.newest()).epochs()).isEqualTo(Map.of("stream", 2L));

            assertThat(send(sample, add("saved"), "saved commit", 1)).isEqualTo(CommitResult.at(4));
            assertThat(send(sample, add("unsaved"), "unsaved commit", 2)).isEqualTo(CommitResult.at(6));
            assertThat(send(sample, add("skipped"), "saved skip", 1)).isEqualTo(new CommitResult(4, true));
            assertThat(send(sample, add("skipped"), "unsaved skip", 1)).isEqualTo(new CommitResult(6, true));
            assertRefused(ErrorCode.BAD_REQUEST, () -> send(sample, add("other"), "saved skip", 1));

            Merges merges = sample.table().merges();
            String open = merges.list().get(0).id();
            assertThat(merges.open(MergeRequest.of("id = 0", 1), "saved opening")
                            .id())
                    .isEqualTo(open);
            assertThat(merges.get(open).missingTasks()).isEmpty();
            assertRefused(ErrorCode.NOT_FOUND, () -> merges.open(MergeRequest.of("id = 1", 1), "unsaved opening"));
            assertThat(sample.table().verify().problems()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"474156d", "307fced9"})
    void theOpenMergeCommits(String release) {
        try (SampleTable sample = SampleTable.open(unzip(release))) {
            Merges merges = sample.table().merges();

            assertThat(merges.commit(merges.list().get(0).id())).isEqualTo(8);
            assertThat(pathsAt(sample, 8)).contains("merged");
        }
    }

    /** Those releases skipped the field, so what they kept of a commit is the same with it. */
    @ParameterizedTest
    @ValueSource(strings = {"474156d", "307fced9"})
    void aRepeatIsKnownThoughItHasAPrivateFieldNamedKeys(String release) {
        try (SampleTable sample = SampleTable.open(unzip(release))) {
            for (String field : List.of(
                    "\"keys\":{\"id\":[1,2]}",
                    "\"keys\":[\"id\"]",
                    "\"_Keys\":1",
                    "\"crc32c\":5",
                    "\"keys\":{\"id\":[" + "1,".repeat(200_000) + "2]}")) {
                String line = "{\"add\":{\"path\":\"saved\",\"size\":1," + field + "}}";
                assertThat(send(sample, line, "saved commit", 1)).isEqualTo(CommitResult.at(4));
                assertThat(send(sample, line.replace("saved", "unsaved"), "unsaved commit", 2))
                        .isEqualTo(CommitResult.at(6));
            }
        }
    }

    @Test
    @KnownBug(value = "private-keys-spoiled-an-old-repeat", failsWith = "the refusal of the repeat")
    void soItIsOnceTheTableHasRealKeys() {
        String line = "{\"add\":{\"path\":\"unsaved\",\"size\":1,\"keys\":{\"id\":[1,2]}}}";
        try (SampleTable sample = SampleTable.open(unzip("307fced9"))) {
            send(sample, line.replace("unsaved", "keyed"), CommitOptions.NONE);

            assertThat(catchThrowable(() -> send(sample, line, "unsaved commit", 2)))
                    .as("the refusal of the repeat")
                    .isNull();
        }
    }

    /** The earlier release kept neither. */
    @Test
    void refusalsAndTombstonesLast() {
        inEveryState("307fced9", sample -> {
            for (String key : List.of("saved refusal", "unsaved refusal")) {
                assertRefused(ErrorCode.CONFLICT, () -> send(sample, "{\"remove\":{\"path\":\"later\"}}", keyed(key)))
                        .hasMessageContaining("keeps that outcome");
            }
            assertRefused(ErrorCode.CONFLICT, () -> send(sample, add("vacuumed"), CommitOptions.NONE))
                    .hasMessageContaining("vacuum has deleted");
            assertThat(States.newestOf(sample.table()).layout().claims())
                    .extracting(Claim::status)
                    .containsExactly(Claim.Status.TOMBSTONE);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"474156d", "307fced9"})
    void theLogGoesOnWithAFenceOfThisFormatAndHasOneDigestFromEveryRoot(String release) {
        MemoryStore store = unzip(release);
        TableState written;
        try (SampleTable sample = SampleTable.open(store)) {
            long last = States.newestOf(sample.table()).slot();
            send(sample, add("new"), CommitOptions.NONE);
            sample.table().checkpoint(false);
            written = States.newestOf(sample.table());

            assertThat(Envelope.formatOf(store.read(LOG + TableFixture.firstTermSlot(last))))
                    .isEqualTo(2);
            assertThat(Envelope.formatOf(store.read(LOG + TableFixture.firstTermSlot(last + 1))))
                    .isEqualTo(Envelope.FORMAT_VERSION);
            assertThat(Envelope.SLOT
                            .read(store, LOG + TableFixture.firstTermSlot(last + 1), Slot.class)
                            .isFence())
                    .isTrue();
            assertThat(written.digest()).isNotZero();
        }
        for (String root : store.list(LOG + "checkpoints/", "", 100)) {
            store.delete(List.of(root));
            try (SampleTable sample = SampleTable.open(store)) {
                assertThat(States.newestOf(sample.table()).digestAt(written.slot()))
                        .hasValue(written.digest());
            }
        }
    }

    /** As it was left, from its slots alone, and after this release has saved the keys and written a root. */
    private static void inEveryState(String release, Consumer<SampleTable> check) {
        MemoryStore withoutRoots = unzip(release);
        withoutRoots.delete(withoutRoots.list(LOG + "checkpoints/", "", 100));
        MemoryStore rewritten = unzip(release);
        try (SampleTable sample = SampleTable.open(rewritten)) {
            sample.table().checkpoint(true);
        }
        for (MemoryStore store : List.of(unzip(release), withoutRoots, rewritten)) {
            try (SampleTable sample = SampleTable.open(store)) {
                check.accept(sample);
            }
        }
    }

    private static MemoryStore unzip(String release) {
        return SampleTable.unzip(Path.of("src/test/resources/releases", release + ".zip"));
    }

    private static Set<String> pathsAt(SampleTable sample, long version) {
        return sample.table()
                .reading(
                        At.version(version),
                        view -> TableFixture.plan(sample.ledger, view, Condition.ALL, KeyRange.ALL))
                .keySet();
    }

    private static CommitResult send(SampleTable sample, String line, String key, long epoch) {
        return send(sample, line, keyed(key).withEpoch("stream", epoch));
    }

    private static CommitResult send(SampleTable sample, String line, CommitOptions options) {
        byte[] bytes = line.getBytes(StandardCharsets.UTF_8);
        return sample.table().beginCommit(bytes, bytes.length, options).finish();
    }

    private static CommitOptions keyed(String key) {
        return CommitOptions.NONE.withIdempotencyKey(key);
    }

    private static String add(String path) {
        return "{\"add\":{\"path\":\"" + path + "\",\"size\":1}}";
    }
}
