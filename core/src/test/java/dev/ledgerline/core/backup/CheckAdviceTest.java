package dev.ledgerline.core.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.core.table.TableFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A check advises giving up just those backups that no longer recover. */
class CheckAdviceTest {
    private static final Backup.Options CHECK = new Backup.Options(false, true);
    private static final int PLACES = 6;

    @ParameterizedTest(name = "the first of {0} files are removed")
    @ValueSource(ints = {0, 10, 45})
    void whateverIsDamaged(int removed) {
        try (Site site = new Site()) {
            Site.Node node = site.start();
            node.ledger.create(
                    Site.NAME, TableFixture.KEYED.withCheckpointInterval(20).withRetention(Site.RETENTION));
            IntStream.range(1, 50).forEach(size -> node.add("f" + size, "x".repeat(size)));
            node.backup();
            IntStream.rangeClosed(1, removed).forEach(size -> node.removeEntry("f" + size));
            node.table().checkpoint(false);
            Recover.Options earlier = new Recover.Options(node.backup().version(), false, false);
            site.remove("backups/t/" + BackupFolder.manifestName(1));
            List<String> objects = site.names("backups/t/").stream()
                    .filter(name -> !name.contains("/data/") || name.endsWith("9"))
                    .toList();
            node.outliveRetention();
            node.backup();

            List<String> misjudged = new ArrayList<>();
            int givenUp = 0;
            for (String name : objects) {
                byte[] content = site.objects().read(name);
                for (int place = -1; place < PLACES && content != null && content.length > 0; place++) {
                    try (Site damaged = site.fork()) {
                        if (place < 0) {
                            damaged.objects().delete(List.of(name));
                        } else {
                            damaged.objects().flipBit(name, (content.length - 1) * place / (PLACES - 1));
                        }
                        Throwable advice = catchThrowable(() -> damaged.start().backup(CHECK));
                        boolean givesUp = advice != null
                                && String.valueOf(advice.getMessage()).contains("give that backup up");
                        givenUp += givesUp ? 1 : 0;
                        boolean recovers = catchThrowable(() -> damaged.backedUp(earlier)) == null;
                        // A backup without its manifest has been given up.
                        if (givesUp == recovers && !(place < 0 && name.contains("/manifests/"))) {
                            misjudged.add(name + " at " + place + ": " + advice);
                        }
                    }
                }
            }
            assertThat(givenUp).isPositive();
            assertThat(misjudged).isEmpty();
        }
    }
}
