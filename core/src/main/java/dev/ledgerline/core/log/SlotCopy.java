package dev.ledgerline.core.log;

import dev.ledgerline.core.log.Milestones.Milestone;
import dev.ledgerline.core.tenure.Term;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a slot's copy, which lies among the {@link Milestones}. It is sent beside the slot, so it may land alone,
 * and a fence may leave its slot out.
 *
 * @param sent where the log stands if it has that slot
 * @param ordinal of the slot's term
 * @param tenure of that term, by which it can be ended even if the log's folder is gone
 * @param confirmed the last slot that was confirmed when this one was sent. For that, the copy is as good as a milestone
 */
public record SlotCopy(Milestone sent, long ordinal, long tenure, Milestone confirmed) {
    private static final Pattern NAME = Pattern.compile("(.+)-copy-t(\\d{1,12})-([0-9a-f]{16})-after-(.+)");

    public static Optional<SlotCopy> parse(String objectName) {
        Matcher name = NAME.matcher(objectName);
        if (!name.matches()) {
            return Optional.empty();
        }
        return Milestone.parse(name.group(1)).flatMap(sent -> Milestone.parse(name.group(4))
                .map(confirmed -> new SlotCopy(
                        sent, Long.parseLong(name.group(2)), HexFormat.fromHexDigitsToLong(name.group(3)), confirmed)));
    }

    public long slot() {
        return sent.slot();
    }

    public Term term() {
        return new Term(sent.stamp().term(), tenure);
    }

    public SlotName slotName() {
        return new SlotName(ordinal, sent.stamp().term(), sent.slot());
    }

    public String objectName() {
        return sent.objectName() + "-copy-t" + ordinal + "-" + HexFormat.of().toHexDigits(tenure) + "-after-"
                + confirmed.objectName();
    }
}
