package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Compactions that a sequencer has another coordinator do. */
@Timeout(120)
class DeputiesTest {
    private static final int RUNS = 8;
    private static final int FILES_PER_RUN = 2100;

    private final Cluster cluster = new Cluster(Cluster.DEFINITION.withCheckpointInterval(1));
    private final Cluster.Node sequencer = cluster.startFarAway("sequencer");
    private final Cluster.Node deputy = cluster.startFarAway("deputy");

    @BeforeEach
    void leaveRunsToCompact() {
        cluster.meet(sequencer, deputy);
        for (int run = 0; run < RUNS; run++) {
            Map<String, Long> adds = new HashMap<>();
            pathsOf(run).forEach(path -> adds.put(path, 1L));
            commit(new Edit(adds, Set.of()));
        }
        deputy.version();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void theDeputyWritesTheRunAndTheSequencerAdoptsIt() {
        List<StoreStep> ofDeputy = deputy.store.recordSteps();

        compact();

        assertThat(state().files().runs()).hasSize(1);
        assertThat(ofDeputy)
                .anyMatch(Kind.CREATE.of(state().files().runs().get(0).id().toString()));
        cluster.assertDurable();
    }

    @Test
    void soWithRemovalRecords() {
        for (int run = 0; run < RUNS; run++) {
            commit(new Edit(Map.of(), pathsOf(run)));
        }
        List<StoreStep> ofDeputy = deputy.store.recordSteps();

        compact();

        assertThat(state().layout().removals()).hasSize(1);
        assertThat(ofDeputy)
                .anyMatch(Kind.CREATE.of(state().layout().removals().get(0).id().toString()));
        cluster.assertDurable();
    }

    @Test
    void aFileThatIsRemovedWhileTheDeputyWorksStaysRemoved() {
        deputy.pauseAt(Kind.CREATE.of("runs/"), () -> commit(Edit.remove("3/7")));

        compact();

        assertThat(cluster.model.version()).isEqualTo(RUNS + 1);
        assertThat(state().files().runs()).hasSize(1);
        cluster.assertDurable();
    }

    @Test
    void theSequencerCompactsItselfIfTheDeputysStoreFails() {
        deputy.store.failAlways(Kind.CREATE.of("runs/"));

        assertCompactsAlone();
    }

    @Test
    void soIfTheReplyIsLost() {
        sequencer.link = errand -> {
            errand.arrive();
            throw new PeerUnreachableException("the reply was lost");
        };

        assertCompactsAlone();
    }

    @Test
    void soIfTheDeputyIsOfAnEarlierRelease() {
        sequencer.link = errand -> Router.disown().finish();

        assertCompactsAlone();
    }

    private void assertCompactsAlone() {
        List<StoreStep> ofSequencer = sequencer.store.recordSteps();

        compact();

        assertThat(state().files().runs()).hasSize(1);
        assertThat(ofSequencer)
                .anyMatch(Kind.CREATE.of(state().files().runs().get(0).id().toString()));
        cluster.assertDurable();
    }

    private void compact() {
        while (sequencer.ledger.compactDue()) {
            sequencer.assertCurrent();
        }
    }

    private void commit(Edit edit) {
        assertThat(sequencer.send(edit, CommitOptions.NONE)).isEqualTo(cluster.model.apply(edit));
        sequencer.ledger.checkpointDue();
    }

    private TableState state() {
        return sequencer.table().log().head().peek();
    }

    private static Set<String> pathsOf(int run) {
        Set<String> paths = new HashSet<>();
        for (int file = 0; file < FILES_PER_RUN; file++) {
            paths.add(run + "/" + file);
        }
        return paths;
    }
}
