package dev.ledgerline.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.core.plan.Explanation;
import java.util.Locale;

/** A coordinator's account of a plan, for people to read. */
public final class ExplanationText {
    private ExplanationText() {}

    public static String of(JsonNode reply) {
        Explanation plan = Json.mapper().convertValue(reply, Explanation.class);
        String summary = String.format(
                Locale.ROOT,
                "The plan holds %,d of %,d files, and skips %,d.%n",
                plan.files(),
                plan.liveFiles(),
                plan.liveFiles() - plan.files());
        TextTable terms = new TextTable()
                .row(
                        "COLUMN",
                        "JUDGED ON",
                        "PARTS SKIPPED",
                        "INDEXES USED",
                        "BLOCKS SKIPPED",
                        "BLOCKS READ",
                        "FILES TESTED");
        for (Explanation.Term term : plan.terms()) {
            terms.row(
                    term.column(),
                    term.judgedOn(),
                    term.partsSkipped(),
                    term.indexesUsed(),
                    term.blocksSkipped(),
                    term.blocksRead(),
                    term.rowsRead());
        }
        return plan.terms().isEmpty() ? summary : summary + "\n" + terms;
    }
}
