package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.TableFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A renamed table has exactly one name and all of its commits, whoever dies or wakes up. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RenameTest {
    private static final String NEW = "renamed";

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    @BeforeEach
    void fill() {
        cluster.start().commit(Edit.add("a", 1));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aRenameThatTookEffectNeverSaysThatNothingWasWritten() {
        int renamed = 0;
        for (int healthySteps = 0; ; healthySteps++) {
            try (Cluster copy = cluster.fork()) {
                Node node = copy.start();
                node.append(1);
                node.store.at(healthySteps, step -> true, () -> node.store.failAlways(step -> true));
                Throwable failure = catchThrowable(() -> node.table().renameTo(NEW, "key"));
                if (failure == null) {
                    break;
                } else if (catchThrowable(() -> copy.start().version()) != null) {
                    renamed++;
                    assertThat(((LedgerlineException) failure).code())
                            .as("after %d steps: %s", healthySteps, failure)
                            .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
                }
            }
        }
        assertThat(renamed).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableKeepsItsHistoryAndKeysThroughItsNames(boolean isRemote) {
        Node one = isRemote ? cluster.startRemote("one") : cluster.start("one");
        Node two = isRemote ? cluster.startRemote("two") : cluster.start("two");
        assertThat(commit(one, NAME, "b")).isEqualTo(2);

        two.table().renameTo(NEW, "there");

        assertThatThrownBy(() -> commit(one, NAME, "late")).hasMessageContaining("renamed to " + NEW);
        assertThat(commit(one, NEW, "b")).isEqualTo(2);
        assertThat(commit(two, NEW, "c")).isEqualTo(3);
        one.ledger.create(NAME, Cluster.DEFINITION);
        two.table().renameTo(NEW, "there");
        assertThat(files(two, NAME)).isEmpty();
        assertThat(two.table().verify().problems()).isEmpty();
        assertThatThrownBy(() -> one.ledger.table(NEW).renameTo(NAME, "back")).hasMessageContaining("exists already");

        one.table().drop();
        assertThatThrownBy(() -> one.ledger.table(NEW).renameTo(NAME, "back")).hasMessageContaining("was refused");
        one.ledger.table(NEW).renameTo(NAME, null);

        assertThat(commit(two, NAME, "d")).isEqualTo(4);
        two.table().checkpoint(true);
        Node restarted = cluster.start();
        assertThat(restarted.ledger.tables()).containsExactly(NAME);
        assertThat(restarted.files(At.version(1))).containsOnlyKeys("a");
        assertThat(restarted.table().verify().problems()).isEmpty();
    }

    @Test
    void aRenameThatDiesAtAnyStepIsFinishedByItsRepeat() {
        AtomicReference<Runnable> crash = new AtomicReference<>(() -> {});
        atEachStep(
                node -> {
                    crash.set(node.store::crash);
                    node.table().renameTo(NEW, "k");
                },
                other -> Objects.requireNonNull(crash.get()).run(),
                (node, failure) -> {
                    assertThat(failure).isNotNull();
                    assertThat(holders(node)).hasSize(1);
                    node.table().renameTo(NEW, "k");
                    assertThat(holders(node)).containsExactly(NEW);
                    assertThat(commit(node, NEW, "b")).isEqualTo(2);
                });
    }

    @Test
    void ofARenameAndACreateOfItsNewNameExactlyOneSucceeds() {
        AtomicReference<@Nullable ErrorCode> create = new AtomicReference<>();
        atEachStep(
                node -> node.table().renameTo(NEW, "k"),
                other -> create.set(failureOf(() -> other.ledger.create(NEW, Cluster.DEFINITION))),
                (node, failure) -> {
                    ErrorCode repeat = failureOf(() -> node.table().renameTo(NEW, "k"));
                    assertThat(failure).isIn(repeat, ErrorCode.OUTCOME_UNKNOWN);
                    assertThat(new ErrorCode[] {repeat, create.get()})
                            .containsExactlyInAnyOrder(null, ErrorCode.CONFLICT);
                    assertThat(holders(node)).containsExactly(repeat == null ? NEW : NAME);
                });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadRenamesLateReservationRefusesNoRequestForTheName(boolean isCreate) {
        Act take = node -> {
            if (isCreate) {
                node.ledger.create(NEW, Cluster.DEFINITION, "k");
            } else {
                node.table().renameTo(NEW, "k");
            }
        };
        Node node = cluster.start();
        Node dying = cluster.start();
        dying.store.crashAt(0, Kind.CREATE.of(Catalog.nameOf(NEW, 0) + "-copy"));
        AtomicReference<@Nullable ErrorCode> death = new AtomicReference<>();
        node.store.at(
                0,
                Kind.CREATE.of(Catalog.nameOf(NEW, 0)),
                () -> death.set(failureOf(() -> dying.table().renameTo(NEW, null))));

        take.on(node);

        assertThat(death).hasValue(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(holders(node)).containsExactly(isCreate ? NAME : NEW);
        node.ledger.table(NEW).drop();
        take.on(cluster.start());
        assertThat(node.ledger.tables()).as("after the repeat").doesNotContain(NEW);
    }

    @Test
    void aRenameThatLostItsNewNameKeepsItsConflictOnceItsTableHasGone() {
        atEachStep(
                node -> node.table().renameTo(NEW, "k"),
                other -> failureOf(() -> other.ledger.create(NEW, Cluster.DEFINITION)),
                (node, failure) -> {
                    if (failure == ErrorCode.CONFLICT) {
                        node.table().drop();
                        assertThat(failureOf(() -> node.table().renameTo(NEW, "k")))
                                .isEqualTo(failure);
                    }
                });
    }

    @Test
    void theDropOfATableThatReservedANameRefusesNoCreateOfIt() {
        Node dying = cluster.start();
        dying.store.at(
                0,
                Kind.CREATE.of(Catalog.nameOf(NEW, 0)),
                () -> dying.store.crashAt(0, Kind.CREATE.of("/_ledgerline/")));
        assertThatThrownBy(() -> dying.table().renameTo(NEW, null)).isInstanceOf(SimulatedCrash.class);

        Node former = cluster.start("sequencer");
        former.append(1);
        Node node = cluster.start("follower");
        node.link = delivery -> {
            node.link = Cluster.Delivery::arrive;
            Node next = cluster.start();
            next.append(1);
            former.version();
            next.table().drop();
            return delivery.arrive();
        };

        node.ledger.create(NEW, Cluster.DEFINITION);
        assertThat(node.ledger.tables()).containsExactly(NEW);
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop", "third", NEW})
    void ofARenameAndARivalForItsTableOneTakesEffect(String rival) {
        AtomicBoolean rivalWon = new AtomicBoolean();
        atEachStep(
                node -> node.table().renameTo(NEW, "k"),
                other -> rivalWon.set(null
                        == failureOf(() -> {
                            if (rival.equals("drop")) {
                                other.table().drop();
                            } else {
                                other.table().renameTo(rival, "k");
                            }
                        })),
                (node, failure) -> {
                    String winner = rivalWon.get() ? rival : NEW;
                    assertThat(failure == null).isEqualTo(winner.equals(NEW));
                    assertThat(holders(node)).isEqualTo(winner.equals("drop") ? Set.of() : Set.of(winner));
                    assertThat(failureOf(() -> node.ledger.create(NEW, Cluster.DEFINITION)))
                            .isEqualTo(winner.equals(NEW) ? ErrorCode.CONFLICT : null);
                });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriterThatWakesAfterRenamesIsToldTheTruth(boolean comesBack) {
        String last = comesBack ? NAME : "third";
        atEachStep(
                node -> commit(node, NAME, "paused"),
                other -> {
                    other.table().renameTo(NEW, null);
                    commit(other, NEW, "b");
                    other.ledger.table(NEW).renameTo(last, null);
                    commit(other, last, "c");
                },
                (node, failure) -> {
                    assertThat(failure).isIn(null, ErrorCode.NOT_FOUND, ErrorCode.OUTCOME_UNKNOWN);
                    if (failure != ErrorCode.OUTCOME_UNKNOWN) {
                        assertThat(files(node, last).contains("paused")).isEqualTo(failure == null);
                    }
                    commit(node, last, "paused");
                    assertThat(files(node, last)).containsExactlyInAnyOrder("a", "b", "c", "paused");
                    assertThat(node.ledger.table(last).describe(At.newest()).version())
                            .isEqualTo(4);
                });
    }

    @Test
    void aFollowerThatHasReadAnUnpublishedSealCommitsNothingUnderTheOldName() {
        Node follower = cluster.start();
        Table stale = follower.table();
        Node dying = cluster.start();
        String departure = Catalog.nameOf(NAME, 1);
        dying.store.crashAt(0, Kind.CREATE.of(departure));
        assertThatThrownBy(() -> dying.table().renameTo(NEW, null)).isInstanceOf(SimulatedCrash.class);
        stale.log().head().probe();
        byte[] line = "{\"add\":{\"path\":\"b\",\"size\":1}}".getBytes(StandardCharsets.UTF_8);

        assertThatThrownBy(() -> stale.commitLines(line, line.length, CommitOptions.NONE))
                .hasMessageContaining("renamed to");
        assertThat(files(follower, NEW)).containsExactly("a");
    }

    private interface Act {
        void on(Node node);
    }

    private interface Check {
        void on(Node restarted, @Nullable ErrorCode failure);
    }

    /** Interrupts {@code act} at its first step in the store, then in a fresh copy at its second, and so on. */
    private void atEachStep(Act act, Act meanwhile, Check check) {
        AtomicBoolean reached = new AtomicBoolean(true);
        int step = 0;
        for (; reached.getAndSet(false); step++) {
            try (Cluster fork = cluster.fork()) {
                Node node = fork.start();
                node.store.at(step, any -> true, () -> {
                    reached.set(true);
                    meanwhile.on(fork.start());
                });
                ErrorCode failure = failureOf(() -> act.on(node));
                if (reached.get()) {
                    check.on(fork.start(), failure);
                }
            }
        }
        assertThat(step).isGreaterThan(10);
    }

    private static @Nullable ErrorCode failureOf(Runnable request) {
        try {
            request.run();
            return null;
        } catch (SimulatedCrash died) {
            return ErrorCode.OUTCOME_UNKNOWN;
        } catch (LedgerlineException e) {
            return e.code();
        }
    }

    /** The names under which the first file is found. */
    private static Set<String> holders(Node node) {
        Set<String> names = new HashSet<>();
        for (String name : new String[] {NAME, NEW, "third"}) {
            assertThat(failureOf(() -> {
                        if (files(node, name).contains("a")) {
                            names.add(name);
                        }
                    }))
                    .isIn(null, ErrorCode.NOT_FOUND);
        }
        return names;
    }

    private static long commit(Node node, String table, String path) {
        return TableFixture.commit(
                node.ledger.table(table), Edit.add(path, 1), true, CommitOptions.NONE.withIdempotencyKey(path));
    }

    private static Set<String> files(Node node, String table) {
        return node.ledger
                .table(table)
                .reading(At.newest(), view -> TableFixture.plan(node.ledger, view, Condition.ALL, KeyRange.ALL))
                .keySet();
    }
}
