package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.store.Deletion;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** A vacuum on a real store that stands still while the store is emptied, and the next table's files get the same paths. */
public enum HeldUpVacuum {
    BEFORE_IT_FIXES_ITS_FILES,
    BEFORE_ITS_CHECK,
    AFTER_ITS_CHECK;

    private static final List<String> PATHS = List.of("a/file", "b/file", "file");

    public void assertSparesTheNextTable(Store store) {
        assertSparesTheNextTable(store, () -> store.delete(store.list("", "", 10_000)));
    }

    public void assertSparesTheNextTable(Store store, Runnable empty) {
        AtomicBoolean isEmptied = new AtomicBoolean();
        Store pausing = pausing(store, () -> {
            if (!isEmptied.getAndSet(true)) {
                empty.run();
                PATHS.forEach(path -> store.create("t/" + path, ByteBuffer.allocate(2)));
            }
        });
        try (TestResources resources = TestResources.create(96 << 20)) {
            Ledger ledger = Ledger.embedded(pausing, resources.resources());
            Table table = ledger.create("t", TableFixture.DEFINITION.withRetention(Duration.ofSeconds(1)));
            for (String path : PATHS) {
                store.create("t/" + path, ByteBuffer.allocate(1));
                TableFixture.commit(table, Edit.add(path, 1), true, CommitOptions.NONE);
            }
            // In one version, so that they expire together and the held-up batch has them all.
            TableFixture.commit(table, new Edit(Map.of(), Set.copyOf(PATHS)), true, CommitOptions.NONE);
            vacuumUntil(isEmptied, table);
            ledger.planner().close();
        }
        assertThat(PATHS).as("the next table's files").allMatch(path -> store.size("t/" + path) == 2);
    }

    private static void vacuumUntil(AtomicBoolean isEmptied, Table table) {
        long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        try {
            while (!isEmptied.get()) {
                assertThat(System.nanoTime() - deadlineNanos).isNegative();
                table.vacuum().run(false, path -> {});
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
        } catch (LedgerlineException logIsGone) {
            assertThat(isEmptied).as(logIsGone.detail()).isTrue();
        }
    }

    private Store pausing(Store store, Runnable meanwhile) {
        return new ForwardingStore(store) {
            @Override
            public Deletion prepareDelete(List<Dated> objects) {
                if (objects.stream().noneMatch(object -> object.name().endsWith("file"))) {
                    return inner.prepareDelete(objects);
                }
                pass(BEFORE_IT_FIXES_ITS_FILES, meanwhile);
                Deletion prepared = inner.prepareDelete(objects);
                pass(BEFORE_ITS_CHECK, meanwhile);
                return new Deletion(
                        () -> {
                            pass(AFTER_ITS_CHECK, meanwhile);
                            return prepared.run();
                        },
                        prepared::close);
            }
        };
    }

    private void pass(HeldUpVacuum moment, Runnable meanwhile) {
        if (moment == this) {
            meanwhile.run();
        }
    }
}
