package dev.ledgerline.check.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamageTest {
    @Test
    void filesAreChangedButKeepTheirNamesAndNeverGrow(@TempDir Path root) throws IOException {
        Random random = new Random(1);
        Map<Path, byte[]> before = new HashMap<>();
        for (int number = 0; number < 100; number++) {
            byte[] bytes = new byte[random.nextInt(1, 20_000)];
            random.nextBytes(bytes);
            Path folder = Files.createDirectories(root.resolve("folder-" + number % 2));
            before.put(Files.write(folder.resolve("file-" + number), bytes), bytes);
        }

        assertThat(Damage.spread(root, random)).containsExactlyInAnyOrderElementsOf(before.keySet());

        int changed = 0;
        for (Map.Entry<Path, byte[]> file : before.entrySet()) {
            byte[] after = Files.readAllBytes(file.getKey());
            assertThat(after.length).isLessThanOrEqualTo(file.getValue().length);
            changed += Arrays.equals(after, file.getValue()) ? 0 : 1;
        }
        // A file may draw itself as the other.
        assertThat(changed).isGreaterThan(95);
    }
}
