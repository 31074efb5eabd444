package dev.ledgerline.client;

import static dev.ledgerline.client.FakeCoordinator.DIGEST;
import static dev.ledgerline.client.FakeCoordinator.at;
import static dev.ledgerline.client.FakeCoordinator.plan;
import static dev.ledgerline.client.FakeCoordinator.reply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.FakeCoordinator.Received;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class PositionTest extends Fakes {
    private static final String STALE = refusal(ErrorCode.OUTCOME_UNKNOWN, "stale");
    private static final String UNKNOWN = refusal(ErrorCode.CORRUPT, "unknown");

    @Test
    void aRequestStatesTheNewestPositionAndOnlyTheFirstWriteAsksForOne() throws IOException {
        FakeCoordinator fake = answering(at(slot(9), version(1)), at(slot(7), version(2)), version(3));
        TableClient table = table(fake);

        table.commit(ONE_FILE);
        table.commit(ONE_FILE);
        table.checkpoint(false);

        assertThat(fake.received).extracting(Received::position).containsExactly(slot(1), slot(9), slot(9));
        assertThat(fake.renewals).hasValue(1);
    }

    @Test
    void aPositionThatIsOldForTheTablesKeysIsRenewedBeforeAWrite() throws IOException {
        FakeCoordinator fake = answering(version(1));
        fake.keyRetention = "PT0S";
        TableClient table = table(fake);

        table.commit(ONE_FILE);
        table.commit(ONE_FILE);

        assertThat(fake.received).extracting(Received::position).containsExactly(slot(1), slot(2));
    }

    @Test
    void everyCopyOfAWriteStatesThePositionOfTheFirst() throws IOException {
        AtomicReference<TableClient> table = new AtomicReference<>();
        AtomicReference<FakeCoordinator> fake = new AtomicReference<>();
        fake.set(coordinator(request -> {
            if (fake.get().received.size() == 1) {
                CompletableFuture.runAsync(() -> table.get().checkpoint(false), job -> new Thread(job).start())
                        .join();
                return null;
            }
            return at(slot(50), version(1));
        }));
        table.set(table(fake.get()));

        table.get().commit(ONE_FILE);

        assertThat(fake.get().received)
                .filteredOn(request -> request.key() != null)
                .extracting(Received::position)
                .containsExactly(slot(1), slot(1));
    }

    @Test
    void aStalePositionIsRenewedIfNoCopyCanHaveLanded() throws IOException {
        FakeCoordinator fake = answering(STALE, version(4));

        assertThat(table(fake).commitForResult(ONE_FILE, CommitOptions.NONE).followsLostReply())
                .isFalse();

        assertThat(fake.received).extracting(Received::position).containsExactly(slot(1), slot(2));
        assertThat(fake.received.get(1).key()).isEqualTo(fake.received.get(0).key());
    }

    @Test
    void afterALostReplyItLeavesTheOutcomeUnknown() throws IOException {
        FakeCoordinator fake = answering(null, STALE, version(4));

        LedgerlineException failure = failureOf(() -> table(fake).commit(ONE_FILE));

        assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(fake.received).extracting(Received::position).containsExactly(slot(1), slot(1));
    }

    @Test
    void aWriteThatIsAlwaysStaleEndsAsNotWritten() throws IOException {
        FakeCoordinator fake = answering(STALE);

        assertThat(failureOf(() -> table(fake).commit(ONE_FILE)).code()).isEqualTo(ErrorCode.BUSY);
    }

    @Test
    void aPositionThatOneCoordinatorLacksIsTakenToTheOthers() throws IOException {
        TableClient table = table(answering(UNKNOWN), answering(version(4)));
        for (int i = 0; i < 8; i++) {
            assertThat(table.commit(ONE_FILE)).isEqualTo(4);
        }

        TableClient lost = table(answering(UNKNOWN), answering(UNKNOWN));
        assertThat(failureOf(() -> lost.commit(ONE_FILE)).code()).isEqualTo(ErrorCode.CORRUPT);
    }

    @Test
    void aRecoveredTableMayHaveALowerVersionAndSlot() throws IOException {
        String recovered = "b-2-" + DIGEST;
        FakeCoordinator fake =
                answering(at(slot(9), version(8)), at(recovered, plan(3, "{\"end\":{\"version\":3,\"files\":0}}\n")));
        TableClient table = table(fake);
        table.commit(ONE_FILE);

        assertThat(table.plan(PlanRequest.ALL).toList()).isEmpty();
        assertThat(table.plan(PlanRequest.ALL).toList()).isEmpty();

        assertThat(fake.received).extracting(Received::position).containsExactly(slot(1), slot(9), recovered);
    }

    private static String slot(int number) {
        return "a-" + number + "-" + DIGEST;
    }

    private static String refusal(ErrorCode code, String position) {
        return reply(
                code.status(),
                "Content-Type: application/problem+json\r\n",
                "{\"code\":\"" + code.wireName() + "\",\"detail\":\"Because.\",\"position\":\"" + position + "\"}");
    }
}
