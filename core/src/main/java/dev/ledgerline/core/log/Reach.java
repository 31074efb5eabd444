package dev.ledgerline.core.log;

import dev.ledgerline.core.log.Milestones.Milestone;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How far a log has got, by one listing of its {@link Milestones}.
 *
 * @param confirmed the newest slot that a milestone or a copy states to be confirmed
 * @param copies in the order of their slots. A fence may have left some out
 */
public record Reach(Optional<Milestone> confirmed, List<SlotCopy> copies) {
    static Reach of(List<String> names) {
        List<SlotCopy> copies = names.stream()
                .flatMap(name -> SlotCopy.parse(name).stream())
                .sorted(Comparator.comparingLong(SlotCopy::slot))
                .toList();
        return new Reach(
                Stream.concat(
                                names.stream().flatMap(name -> Milestone.parse(name).stream()),
                                copies.stream().map(SlotCopy::confirmed))
                        .max(Comparator.comparingLong(Milestone::slot)),
                copies);
    }

    /** Those whose slots no other copy states to be confirmed. The rest may be pruned at any time. */
    public List<SlotCopy> lastCopies() {
        long stated =
                copies.stream().mapToLong(copy -> copy.confirmed().slot()).max().orElse(-1);
        return copies.stream().filter(copy -> copy.slot() > stated).toList();
    }

    /** The copies that go on from {@code slot} in {@code term}, without a gap. Nothing behind one has been acknowledged. */
    public List<SlotCopy> copiesAfter(long slot, long term) {
        List<SlotCopy> following = new ArrayList<>();
        for (SlotCopy copy : lastCopies()) {
            if (copy.sent().stamp().term() == term && copy.slot() == slot + 1 + following.size()) {
                following.add(copy);
            }
        }
        return following;
    }

    /** The newest slot of the history of {@code served} whose loss would show, and likewise that of any before it. */
    public Optional<Milestone> coveredUpTo(Milestone served) {
        return confirmed.map(stated -> copiesAfter(stated.slot(), served.stamp().term()).stream()
                .map(SlotCopy::sent)
                .filter(sent -> sent.slot() <= served.slot())
                .reduce(stated, (earlier, later) -> later));
    }

    /** No higher version has been acknowledged. */
    public long highestVersion() {
        return Stream.concat(confirmed.stream(), copies.stream().map(SlotCopy::sent))
                .mapToLong(Milestone::version)
                .max()
                .orElse(0);
    }
}
