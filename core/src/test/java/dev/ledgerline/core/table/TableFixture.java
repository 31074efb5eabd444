package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.Store;
import java.io.ByteArrayInputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** One table in one process, beside its model. Closing it fails the test on leaked memory or spill files. */
public final class TableFixture implements AutoCloseable {
    public static final String NAME = "t";

    /** In the name of a slot's copy, and of nothing else. */
    public static final String SLOT_COPY = "-copy-t";

    public static final TableDefinition DEFINITION =
            TableDefinition.of(List.of(Field.of("id", DataType.Primitive.LONG)), List.of());

    /** For tests that store the files of only some of their commits. */
    public static final TableDefinition FILES_OPTIONAL =
            DEFINITION.withProperties(Map.of(TableProperties.REQUIRE_FILES, "false"));

    public static final TableDefinition KEYED = DEFINITION
            .withColumns(List.of(Field.of("shipment", DataType.Primitive.LONG)))
            .withKeyColumns(List.of("shipment"));

    public final Model model = new Model();
    public final MemoryStore store = new MemoryStore();
    public final ManualClock clock;
    public final Random random;
    private final TestResources resources;
    private Ledger ledger;

    public TableFixture(long seed, TableDefinition definition) {
        this(seed, definition, 96 << 20);
    }

    public TableFixture(long seed, TableDefinition definition, long heapBytes) {
        this.clock = new ManualClock(seed);
        this.random = new Random(seed);
        this.resources = TestResources.create(heapBytes, 1 << 30, clock, Cores.inline());
        this.ledger = Ledger.embedded(store, resources.resources());
        ledger.create(NAME, definition);
    }

    public static long commit(Table table, Model.Edit edit, boolean dataChange, CommitOptions options) {
        try (ChangeBuilder change = table.newChange()) {
            return table.commit(build(change, edit, dataChange), options);
        }
    }

    /** Where the log of the last table of {@link #NAME} lies in {@code store}, with a closing slash. */
    /** The name of a slot of a log's first term. */
    public static String firstTermSlot(long number) {
        return new SlotName(0, 0, number).objectName();
    }

    /** The name that a slot has in the log's folder, or will have if the term goes on. */
    public static String slotName(Store root, Resources resources, long number) {
        Placement placement = placement(root);
        Log log = new Log(Storage.in(placement.logFolder(root), resources), Binding.unpublished(NAME, placement));
        log.terms().findLater();
        return log.nameOf(number);
    }

    public static String logFolder(Store store) {
        return placement(store).logPath() + "/";
    }

    /** Where that table lies, also once it has been dropped. */
    public static Placement placement(Store store) {
        Placement live = Catalog.findPlacement(store, NAME);
        if (live != null) {
            return live;
        }
        return store.list(Catalog.FOLDER + NAME + "/9", "", Integer.MAX_VALUE).stream()
                .map(name ->
                        Envelope.CATALOG.read(store, name, CatalogRecord.class).placement())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(Placement.inPlace(NAME));
    }

    public static TableLog logOf(Table table) {
        return table.log();
    }

    /** One round of a coordinator's following in the background. */
    public static void follow(Table table) {
        if (!table.maintenance().keepUp()) {
            table.maintenance().follow();
        }
    }

    /** One round of its milestones, audits and watch on the sequencer. */
    public static void tend(Table table) {
        table.maintenance().watch();
        table.maintenance().tendMilestones();
        table.maintenance().audit(1, true);
    }

    /** Tries to depose the sequencer, however well that is doing. */
    public static void takeOver(Table table) {
        table.router().takeOver(table.log().head().look());
    }

    public static Change build(ChangeBuilder builder, Model.Edit edit, boolean dataChange) {
        builder.readJsonLines(new ByteArrayInputStream(edit.jsonLines(dataChange)));
        return builder.finish();
    }

    /** The same change with its runs in the store, as those of a large commit are. */
    public static Change stored(Storage storage, Change change) {
        UnaryOperator<List<RunRef>> store = runs -> runs.stream()
                .map(run -> RunMerger.merge(
                        storage.openWhole(List.of(run)),
                        storage.runs(),
                        run.id().bornSlot(),
                        0,
                        Duplicates.REFUSE,
                        MemoryBudget.Use.COMMIT,
                        Cores.Priority.BULK))
                .toList();
        return new Change(
                store.apply(change.adds()), store.apply(change.removes()), change.dataChange(), change.digest());
    }

    /** The sizes, by path, of the files in a plan. Fails if a path comes twice, or if a plan by key disagrees with that of all files. */
    public static Map<String, Long> plan(Ledger ledger, View view, Condition where, KeyRange range) {
        Map<String, Long> files = new ConcurrentHashMap<>();
        ledger.planner().forEach(view.files(), where, range, selection -> {
            for (EntryCursor entry = selection.run().entries(selection.rows()); entry.advance(); ) {
                assertThat(files.put(entry.path(), entry.size())).isNull();
            }
        });
        if (where == Condition.ALL && view.definition().column("shipment").isPresent()) {
            long shipment = view.version() % Model.SHIPMENTS;
            boolean isKey = view.definition().keyColumns().contains("shipment");
            Map<String, Long> holders = new HashMap<>(files);
            holders.values()
                    .removeIf(size -> isKey
                            && Model.shipments(size) != null
                            && !Model.shipments(size).contains(shipment));
            assertThat(plan(ledger, view, Condition.parse("shipment = " + shipment, view.definition()), range))
                    .as("shipment %d at version %d", shipment, view.version())
                    .isEqualTo(holders);
        }
        return files;
    }

    public Ledger ledger() {
        return ledger;
    }

    public Table table() {
        return ledger.table(NAME);
    }

    public TableState state() {
        return table().log().current();
    }

    public long commit(Model.Edit edit) {
        return commit(edit, true, CommitOptions.NONE);
    }

    public long commit(Model.Edit edit, boolean dataChange, CommitOptions options) {
        long version = commit(table(), edit, dataChange, options);
        assertThat(version).isEqualTo(model.apply(edit));
        return version;
    }

    /** Commits small random changes, with the checkpoints that fall due. */
    public void commitRandom(int commits) {
        for (int i = 0; i < commits; i++) {
            commit(model.randomEdit(random, 1 + random.nextInt(12), 400));
            ledger.checkpointDue();
        }
    }

    /** Does all background work that is due. */
    public void settle() {
        boolean worked = true;
        while (worked) {
            worked = ledger.checkpointDue() || ledger.compactDue();
        }
    }

    /** Forgets all that the process knew, as a crash would. */
    public void restart() {
        ledger.planner().close();
        resources.resources().cache().clear();
        ledger = Ledger.embedded(store, resources.resources());
    }

    public Map<String, Long> filesAt(long version) {
        return table().reading(At.version(version), view -> plan(ledger, view, Condition.ALL, KeyRange.ALL));
    }

    public void assertVersionsFrom(long first) {
        for (long version = model.version(); version >= first; version--) {
            assertThat(filesAt(version)).as("version %d", version).isEqualTo(model.at(version));
            assertThat(table().describe(At.version(version)).liveFiles())
                    .isEqualTo(model.at(version).size());
        }
    }

    public List<String> objects(String folder) {
        return store.list(logFolder(store) + folder, "", Integer.MAX_VALUE);
    }

    public long failedRounds() {
        return ledger.status().get(0).maintenanceFailures();
    }

    @Override
    public void close() {
        ledger.planner().close();
        resources.close();
    }

    /** Leaves an empty store as a coordinator of release 0.4.0 does. */
    public static void markAsOld(Store root) {
        Envelope.CATALOG.create(root, Catalog.FOLDER + "_migrated", new Catalog.Mark(List.of()));
    }
}
