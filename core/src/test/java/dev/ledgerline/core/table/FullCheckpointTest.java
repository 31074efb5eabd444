package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullCheckpointTest {
    @Test
    void theRoundThatHoldsUpCommitsDoesNotYieldAsBackgroundWorkDoes() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node node = cluster.start();
            node.append(6);
            List<IoClass> whileLocked = new ArrayList<>();
            AtomicBoolean isCommitting = new AtomicBoolean();
            node.store.onEveryStep(step -> {
                if (!Kind.CREATE.of("runs/").test(step) || isCommitting.get()) {
                    return;
                }
                boolean isLocked = StackWalker.getInstance()
                        .walk(frames ->
                                frames.anyMatch(frame -> frame.getMethodName().equals("checkpointWith")));
                if (isLocked) {
                    whileLocked.add(IoClass.current());
                } else if (IoClass.current().isBackground()) {
                    isCommitting.set(true);
                    node.append(3);
                    isCommitting.set(false);
                }
            });

            node.table().checkpoint(true);

            assertThat(whileLocked).containsOnly(IoClass.FOREGROUND);
            cluster.assertDurable();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void itSharesNoRunWithACheckpointThatIsWrittenMeanwhile(int runsWrittenBefore) {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node node = cluster.start();
            node.append(5);
            node.commit(Edit.remove("file-1"));
            node.ledger.checkpointDue();
            node.append(3);
            AtomicBoolean interrupted = new AtomicBoolean();
            node.store.at(runsWrittenBefore - 1, Kind.CREATE.of("runs/"), () -> {
                node.commit(Edit.remove("file-2"));
                node.append(4);
                interrupted.set(true);
            });

            long version = node.table().checkpoint(true);

            assertThat(interrupted).isTrue();
            Roots roots = node.table().log().roots();
            List<RootName> newestFirst = roots.newestFirst().toList();
            assertThat(newestFirst.get(0).version()).isEqualTo(version);
            List<RunId> full = roots.read(newestFirst.get(0)).layout().named().toList();
            assertThat(newestFirst.stream()
                            .skip(1)
                            .flatMap(root -> roots.read(root).layout().named()))
                    .doesNotContainAnyElementsOf(full);
            node.append(4);
            Cluster.Node fresh = cluster.start();
            for (long old = 0; old <= cluster.model.version(); old++) {
                assertThat(fresh.files(At.version(old))).isEqualTo(cluster.model.at(old));
            }
            cluster.assertDurable();
        }
    }
}
