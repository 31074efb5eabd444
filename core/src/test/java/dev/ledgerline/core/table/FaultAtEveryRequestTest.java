package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Has each store request of each kind of work in turn fail, land late and land twice, and holds the reply against what
 * happened. The first kind of commit also has to take the table over.
 */
class FaultAtEveryRequestTest {
    private static final Edit EDIT = new Edit(Map.of("new", 1L), Set.of("file-3"));
    private static final CommitOptions KEYED = CommitOptions.NONE.withIdempotencyKey("key");
    private static final String OTHER = "u";
    private static final long RETAINED = 7;

    /** What a client does, given the id of the open merge, and may repeat. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Work {
        COMMIT((node, merge) -> node.send(EDIT, KEYED.withEpoch("app", 1))),
        STORED_COMMIT((node, merge) -> node.table().commit(node.stored(EDIT), KEYED)),
        ALTER((node, merge) -> node.table().alter(TableChange.ofTag("tag", RETAINED), KEYED)),
        RESTORE((node, merge) -> node.table().restore(RETAINED, KEYED)),
        OPEN((node, merge) -> node.table().merges().open(MergeRequest.of(null, 1), "key")),
        MERGE((node, merge) -> node.table().merges().commit(merge)),
        ABANDON((node, merge) -> node.table().merges().abandon(merge)),
        PIN((node, merge) -> node.table().pins().pin("pin")),
        CREATE((node, merge) -> node.ledger.create(OTHER, Cluster.DEFINITION, "key")),
        RENAME((node, merge) -> node.table().renameTo(OTHER, "key")),
        DROP((node, merge) -> node.table().drop("key")),
        TAKEOVER((node, merge) -> TableFixture.takeOver(node.table())),
        CHECKPOINT((node, merge) -> node.table().checkpoint(true)),
        CLEANUP((node, merge) -> node.ledger.clean()),
        VACUUM((node, merge) -> node.table().vacuum().run(false, path -> {}));

        final BiConsumer<Node, String> run;

        Work(BiConsumer<Node, String> run) {
            this.run = run;
        }
    }

    enum Fault {
        /** Before its effect, or with its reply lost. */
        FAILS,
        /** So do all after it. */
        FAILS_FOR_GOOD,
        /** It lands after the reply, which its repeat gets through to. */
        LATE,
        /** It lands after the reply, and all between fail. */
        LATE_FOR_GOOD,
        /** It lands again after the repeat, and once more after the next takeover and cleanup. */
        TWICE;

        boolean canHit(StoreStep step) {
            return compareTo(FAILS_FOR_GOOD) <= 0
                    ? step.kind() != Kind.ANSWER
                    : step.kind() == Kind.CREATE || step.kind() == Kind.DELETE;
        }
    }

    static Stream<Arguments> cases() {
        return Stream.of(Work.values())
                .flatMap(work -> Stream.of(false, true).map(remote -> Arguments.of(work, remote)));
    }

    @ParameterizedTest(name = "{0}, remote: {1}")
    @MethodSource("cases")
    void theReplyIsTrueAndARepeatTakesEffectOnce(Work work, boolean remote) {
        try (Cluster start = new Cluster(Cluster.DEFINITION)) {
            Trials trials = new Trials(start, work, remote);
            for (Fault fault : Fault.values()) {
                int request = 0;
                try {
                    while (trials.hits(fault, request)) {
                        request++;
                    }
                } catch (AssertionError | LedgerlineException e) {
                    throw new AssertionError(work + ", " + fault + " at " + trials.hit + ": " + e.getMessage(), e);
                }
                assertThat(request).as("requests that %s hit", fault).isPositive();
            }
        }
    }

    private static final class Trials {
        private final Cluster start;
        private final Work work;
        private final boolean remote;
        private final String merge;
        private final List<Object> before;
        private final List<Object> after;
        private StoreStep hit;

        /** The table has a merge that is ready, and a cleanup and a vacuum due. */
        Trials(Cluster start, Work work, boolean remote) {
            this.start = start;
            this.work = work;
            this.remote = remote;
            Node node = start.start();
            node.append(3);
            node.commit(Edit.remove("file-1"));
            node.append(3);
            start.clock.advance(Cluster.RETENTION.plusMinutes(1));
            node.append(3);
            merge = node.table().merges().open(MergeRequest.of(null, 1)).id();
            node.handIn(merge, 0, EDIT);
            before = seenBy(node);
            try (Cluster undisturbed = start.fork()) {
                work.run.accept(undisturbed.start(), merge);
                after = seenBy(undisturbed.start());
            }
        }

        /** Returns false if the work has fewer such requests. */
        boolean hits(Fault fault, int request) {
            try (Cluster cluster = start.fork()) {
                Node node = remote ? cluster.startRemote("") : cluster.start();
                if (work != Work.COMMIT && work != Work.TAKEOVER) {
                    TableFixture.takeOver(node.table());
                }
                arm(node.store, fault, request);
                LedgerlineException refusal =
                        catchThrowableOfType(LedgerlineException.class, () -> work.run.accept(node, merge));
                node.store.heal();
                cluster.store.landLateWrites();
                List<FaultyStore.Copy> copies = cluster.store.takeCopies();

                Node other = cluster.start();
                List<Object> outcome = seenBy(other);
                assertTrue(refusal, outcome);

                if (work != Work.ABANDON || !outcome.equals(after)) {
                    work.run.accept(request % 2 == 0 ? node : other, merge);
                }
                copies.forEach(copy -> copy.landing().run());
                goOn(other);
                copies.forEach(copy -> copy.landing().run());
                assertThat(seenBy(node)).isEqualTo(after);
                return hit != null;
            }
        }

        private void assertTrue(LedgerlineException refusal, List<Object> outcome) {
            if (refusal == null) {
                assertThat(outcome).as("after a success").isEqualTo(after);
            } else if (refusal.code() == ErrorCode.OUTCOME_UNKNOWN) {
                assertThat(List.of(before, after)).contains(outcome);
            } else {
                assertThat(refusal.code()).as(refusal.detail()).isEqualTo(ErrorCode.BUSY);
                assertThat(outcome).as("after busy: %s", refusal.detail()).isEqualTo(before);
            }
        }

        private void goOn(Node node) {
            if (work != Work.DROP) {
                Table table = node.ledger.table(work == Work.RENAME ? OTHER : TableFixture.NAME);
                TableFixture.takeOver(table);
                node.ledger.clean();
                assertThat(table.verify().problems()).isEmpty();
            }
        }

        private void arm(FaultyStore store, Fault fault, int request) {
            hit = null;
            AtomicInteger left = new AtomicInteger(request);
            store.doubleWrites(step -> fault == Fault.TWICE && step.equals(hit));
            store.onEveryStep(step -> {
                boolean isHit = fault.canHit(step) && left.getAndDecrement() == 0;
                hit = isHit ? step : hit;
                if (isHit && (fault == Fault.LATE || fault == Fault.LATE_FOR_GOOD)) {
                    throw new FaultyStore.LateWrite();
                } else if (isHit
                        ? fault != Fault.TWICE
                        : hit != null && (fault == Fault.FAILS_FOR_GOOD || fault == Fault.LATE_FOR_GOOD)) {
                    throw new StoreException("The store failed, as the test asked.");
                }
            });
        }

        private static List<Object> seenBy(Node node) {
            return List.of(seenBy(node, TableFixture.NAME), seenBy(node, OTHER));
        }

        private static Object seenBy(Node node, String name) {
            try {
                Table table = node.ledger.table(name);
                TableInfo info = table.describe(At.newest());
                Map<String, Long> files = table.reading(
                        At.newest(), view -> TableFixture.plan(node.ledger, view, Condition.ALL, KeyRange.ALL));
                return List.of(
                        info.version(),
                        info.epochs(),
                        files,
                        files.keySet().stream()
                                .filter(path -> table.folder().size(path) < 0)
                                .toList(),
                        table.tags(),
                        table.merges().list().stream()
                                .map(MergeInfo::missingTasks)
                                .toList(),
                        States.newestOf(table).upkeep().pins());
            } catch (LedgerlineException e) {
                assertThat(e.code()).as(e.detail()).isEqualTo(ErrorCode.NOT_FOUND);
                return e.code();
            }
        }
    }
}
