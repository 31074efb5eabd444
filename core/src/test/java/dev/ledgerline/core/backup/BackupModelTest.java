package dev.ledgerline.core.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.backup.Site.Node;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.Refusals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes all that an operator does to two names. Each step may die or lose a reply of the store, and is then repeated. After
 * each, every retained version is read and every backup is recovered. {@code -DbackupSeeds=N} runs more.
 */
@Timeout(300)
class BackupModelTest {
    private static final List<String> NAMES = List.of("t", "u");
    private static final int STEPS = 50;

    private final Site site = new Site();
    private final Map<String, Expected> tables = new TreeMap<>();
    private final List<Expected> ended = new ArrayList<>();
    private final List<Saved> backups = new ArrayList<>();
    private final List<String> story = new ArrayList<>();
    private final Random random = new Random();
    private List<String> recoveredObjects = List.of();
    private int serial;

    private record Version(Map<String, String> files, long timeMillis) {}

    private record Expected(String id, String folder, String log, NavigableMap<Long, Version> versions) {
        Map<String, String> files() {
            return versions.lastEntry().getValue().files();
        }
    }

    private record Saved(String name, long number, Map<String, String> files) {}

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("backupSeeds", 6));
    }

    @AfterEach
    void close() {
        site.close();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noStepLosesAVersionOrABackup(long seed) {
        random.setSeed(seed * 0x9E3779B97F4A7C15L);
        try {
            for (int i = 0; i < STEPS; i++) {
                step(pick(NAMES));
                site.stopAll();
                checkVersions();
                checkBackups();
            }
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError("Seed " + seed + ": " + failure + " after " + story, failure);
        }
    }

    private void step(String name) {
        List<String> kinds = tables.containsKey(name)
                ? List.of(
                        "add", "add", "add", "remove", "restore", "vacuum", "backup", "backup", "recover", "drop",
                        "rename")
                : List.of("create", "recover");
        String kind = pick(kinds);
        String key = "key-" + serial++;
        story.add(kind + " " + name);
        site.clock.advance(Duration.ofSeconds(1));
        switch (kind) {
            case "create" -> {
                surely(name, node -> node.ledger.create(name, Site.DEFINITION, key));
                adopt(name, Map.of());
            }
            case "add" -> add(name);
            case "remove" -> remove(name, key);
            case "restore" -> restore(name, key);
            case "vacuum" -> vacuum(name);
            case "backup" -> backUp(name);
            case "recover" -> recover(name);
            case "rename" -> rename(name, key);
            default -> {
                surely(name, node -> node.table().drop(key));
                ended.add(tables.remove(name));
            }
        }
    }

    /** Paths return as soon as they are free, with other bytes of the same length. */
    private void add(String name) {
        Expected table = tables.get(name);
        String path = LongStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "file-" + i)
                .filter(free -> site.objects().size(table.folder() + "/" + free) < 0)
                .findFirst()
                .orElseThrow();
        String content = "rows " + (1000 + serial++);
        site.put(table.folder() + "/" + path, content);
        CommitOptions options = CommitOptions.NONE.withIdempotencyKey("key-" + serial++);
        surely(name, node -> node.commit(Edit.add(path, content.length()), options));
        change(name, files -> files.put(path, content));
    }

    private void remove(String name, String key) {
        List<String> paths = List.copyOf(tables.get(name).files().keySet());
        if (!paths.isEmpty()) {
            String path = pick(paths);
            surely(name, node -> node.commit(Edit.remove(path), CommitOptions.NONE.withIdempotencyKey(key)));
            change(name, files -> files.remove(path));
        }
    }

    private void restore(String name, String key) {
        Expected table = tables.get(name);
        long version = pick(table.versions().keySet().stream()
                .filter(one -> isRetained(table, one))
                .toList());
        surely(name, node -> node.table().restore(version, CommitOptions.NONE.withIdempotencyKey(key)));
        change(name, files -> {
            files.clear();
            files.putAll(table.versions().get(version).files());
        });
    }

    private void vacuum(String name) {
        site.clock.advance(Duration.ofSeconds(random.nextInt(12)));
        boolean isFull = random.nextBoolean();
        Node node = start(name);
        node.table().checkpoint(isFull);
        node.ledger.tidy();
        node.table().vacuum().run(false, path -> {});
    }

    private void backUp(String name) {
        Backup.Options options = new Backup.Options(random.nextBoolean(), random.nextBoolean());
        surely(
                name,
                node -> backups.add(new Saved(
                        name,
                        node.backUpInto(Site.BACKUPS, options).number(),
                        tables.get(name).files())));
    }

    private void rename(String name, String key) {
        String other = NAMES.get(1 - NAMES.indexOf(name));
        if (tables.containsKey(other)) {
            start(other).table().drop();
            ended.add(tables.remove(other));
        }
        surely(name, node -> node.table().renameTo(other, key));
        tables.put(other, tables.remove(name));
    }

    private void recover(String name) {
        Expected old = tables.get(name);
        Recover.Options options = Site.REPLACE.withDiscard(old == null ? null : old.id());
        if (!backups.isEmpty() && random.nextBoolean()) {
            Saved saved = pick(backups);
            recover(name, options.withBackup(saved.number()), Site.BACKUPS + "/" + saved.name(), saved.files());
        } else if (!ended.isEmpty() && random.nextBoolean()) {
            Expected earlier = pick(ended);
            recover(
                    name,
                    options,
                    earlier.versions().lastKey() == 0 ? earlier.log() : earlier.folder(),
                    earlier.files());
        } else if (old != null) {
            recover(name, options, Site.SERVED, old.files());
        }
    }

    /** Writers go on as soon as the table is there, whether or not the operator has heard of it. */
    private void recover(String name, Recover.Options options, String from, Map<String, String> files) {
        Expected old = tables.get(name);
        boolean isHeard = tryUnderFault(name, node -> node.recover(options, from));
        Node next = start(name);
        boolean hasLanded = catchThrowable(next::info) == null
                && (old == null || !next.info().id().equals(old.id()));
        if (!hasLanded) {
            assertThat(isHeard).isFalse();
            next.recover(options, from);
        }
        adopt(name, files);
        if (old != null) {
            ended.add(old);
            assertThat(tables.get(name).versions().firstKey())
                    .isGreaterThan(old.versions().lastKey() + 1);
        }
        if (hasLanded && !isHeard) {
            add(name);
            Refusals.assertRefused(ErrorCode.CONFLICT, () -> start(name).recover(options, from));
        }
    }

    private void checkVersions() {
        try (Site afterPowerCut = site.fork()) {
            assertThat(afterPowerCut.start().ledger.tables()).containsExactlyElementsOf(tables.keySet());
            tables.forEach((name, table) -> {
                Node reader = afterPowerCut.start(Site.SERVED, name);
                assertThat(reader.info().id()).isEqualTo(table.id());
                assertThat(reader.info().version()).isEqualTo(table.versions().lastKey());
                table.versions().forEach((number, version) -> {
                    try {
                        assertThat(reader.contentsAt(At.version(number)))
                                .as("version %d", number)
                                .isEqualTo(version.files());
                    } catch (LedgerlineException e) {
                        if (e.code() != ErrorCode.VERSION_EXPIRED || isRetained(table, number)) {
                            throw e;
                        }
                    }
                });
                assertThat(reader.table().verify().problems()).isEmpty();
            });
        }
    }

    /** The outcome depends on the backups' objects alone, which never change. */
    private void checkBackups() {
        List<String> objects = site.names(Site.BACKUPS);
        if (objects.equals(recoveredObjects)) {
            return;
        }
        recoveredObjects = objects;
        for (Saved saved : backups) {
            try (Site elsewhere = site.fork()) {
                elsewhere.remove(Site.SERVED);
                Node node = elsewhere.start(Site.SERVED, saved.name());
                node.recover(Site.FREE.withBackup(saved.number()));
                assertThat(node.contents()).as("%s", saved).isEqualTo(saved.files());
            }
        }
    }

    /** With room for the time that a step takes. */
    private boolean isRetained(Expected table, long version) {
        Map.Entry<Long, Version> next = table.versions().higherEntry(version);
        return next == null || site.clock.nowMillis() - next.getValue().timeMillis() < Site.RETENTION.toMillis() / 2;
    }

    private void adopt(String name, Map<String, String> files) {
        Node node = start(name);
        Map<Long, Version> first = Map.of(node.info().version(), new Version(files, site.clock.nowMillis()));
        tables.put(
                name,
                new Expected(
                        node.info().id(),
                        node.folder(),
                        Site.relative(node.info().logLocation()),
                        new TreeMap<>(first)));
    }

    private void change(String name, Consumer<Map<String, String>> edit) {
        Expected table = tables.get(name);
        Map<String, String> files = new TreeMap<>(table.files());
        edit.accept(files);
        long version = table.versions().lastKey() + 1;
        long timeMillis = start(name).table().commitAt(version).info().time().toEpochMilli();
        table.versions().put(version, new Version(files, timeMillis));
    }

    private void surely(String name, Consumer<Node> request) {
        if (!tryUnderFault(name, request)) {
            request.accept(start(name));
        }
    }

    private boolean tryUnderFault(String name, Consumer<Node> request) {
        Node node = start(name);
        int step = random.nextInt(1 + random.nextInt(24));
        if (random.nextBoolean()) {
            node.store.crashAt(2L * step, StoreStep::isWrite);
        } else {
            node.store.at(step, StoreStep.Kind.CREATED.of(""), () -> {
                throw new StoreException("The reply is lost.");
            });
        }
        return catchThrowable(() -> request.accept(node)) == null;
    }

    private Node start(String name) {
        return site.start(Site.SERVED, name);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
