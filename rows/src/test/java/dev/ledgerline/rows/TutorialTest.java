package dev.ledgerline.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.command.Product;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TutorialTest {
    /** A command after "$ ", its further lines after "> ", and then what it prints. */
    private static final Pattern STEP = Pattern.compile("(?m)^\\$ (.*\\n(?:> .*\\n)*)((?:(?!\\$ |```).*\\n)*)");

    @Test
    void everyCommandPrintsWhatTheReadmeAndTheTutorialShow(@TempDir Path folder) throws Exception {
        String pages = Files.readString(Path.of("../README.md")) + Files.readString(Path.of("../docs/tutorial.md"));
        List<MatchResult> steps = STEP.matcher(pages).results().toList();
        assertThat(steps).hasSizeGreaterThan(8);
        Files.createSymbolicLink(
                folder.resolve("ledgerline"), Path.of("../ledgerline").toRealPath());

        try (Product product = Product.in(folder)) {
            product.environment()
                    .put("LEDGERLINE_COORDINATOR", product.cluster(1, 1).url());
            for (MatchResult step : steps) {
                String script = step.group(1).replace("\n> ", "\n");
                Process shell = product.start(product.command()
                        .command(
                                "bash",
                                Files.writeString(folder.resolve("step"), script)
                                        .toString())
                        .redirectErrorStream(true));
                String printed = new String(shell.getInputStream().readAllBytes(), UTF_8);

                assertThat(printed.replaceAll("(?m)^ledgerline: building .*\n", ""))
                        .as(script)
                        .isEqualTo(step.group(2));
                assertThat(shell.waitFor()).as(script).isZero();
            }
        }
    }
}
