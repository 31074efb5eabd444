package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.server.iceberg.IcebergFilter.Term;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * To PyIceberg, a stored null meets neither a comparison nor its negation. But it meets the negation if the file lacks its
 * column. This finds the leaves for which that changes a filter's outcome.
 */
final class AbsentColumns {
    /**
     * What a part of a filter makes of a row in which one leaf is null.
     *
     * @param isMet if the null is stored. Null if other columns decide
     * @param differs whether it may be met more often if the file lacks the leaf
     */
    private record Outcome(@Nullable Boolean isMet, boolean differs) {}

    private final IcebergFilter columns;
    private final Leaf leaf;
    private final Predicate<Term> isMisjudged;

    private AbsentColumns(IcebergFilter columns, Leaf leaf, Predicate<Term> isMisjudged) {
        this.columns = columns;
        this.leaf = leaf;
        this.isMisjudged = isMisjudged;
    }

    /** Whether a null in the leaf may pass the filter only because PyIceberg has it meet these comparisons. */
    static boolean letsNullsPass(JsonNode filter, TableDefinition table, Leaf leaf, Predicate<Term> isMisjudged) {
        return new AbsentColumns(new IcebergFilter(table), leaf, isMisjudged).of(filter, false).differs;
    }

    /** Each with whether the filter rules out every row in which it is null. */
    static Map<Leaf, Boolean> misjudged(JsonNode filter, TableDefinition table) {
        IcebergFilter columns = new IcebergFilter(table);
        Map<Leaf, Boolean> found = new HashMap<>();
        filter.findParents("term").stream()
                .map(columns::leafOf)
                .filter(Objects::nonNull)
                .distinct()
                .forEach(leaf -> {
                    Outcome outcome = new AbsentColumns(
                                    columns, leaf, term -> term.type().startsWith("not-") != term.negated())
                            .of(filter, false);
                    if (outcome.differs) {
                        found.put(leaf, Boolean.FALSE.equals(outcome.isMet));
                    }
                });
        return found;
    }

    private Outcome of(JsonNode filter, boolean negated) {
        String type = IcebergFilter.typeOf(filter);
        if (type.equals("not")) {
            return of(filter.path("child"), !negated);
        } else if (type.equals("and") || type.equals("or")) {
            return joined(
                    of(filter.path("left"), negated), of(filter.path("right"), negated), type.equals("or") != negated);
        }
        Term term = columns.termOf(filter, negated);
        if (term == null || !leaf.equals(term.leaf())) {
            return new Outcome(null, false);
        }
        return switch (type) {
            case "is-null", "not-in" -> new Outcome(!negated, false);
            case "not-null", "in" -> new Outcome(negated, false);
            default -> new Outcome(false, isMisjudged.test(term));
        };
    }

    /** @param decisive the outcome of one side that settles the whole */
    private static Outcome joined(Outcome left, Outcome right, boolean decisive) {
        Outcome settled = new Outcome(decisive, false);
        if (left.equals(settled) || right.equals(settled)) {
            return settled;
        }
        boolean differs = left.differs || right.differs;
        if (Objects.equals(left.isMet, decisive) || Objects.equals(right.isMet, decisive)) {
            return new Outcome(decisive, differs);
        }
        return new Outcome(left.isMet == null ? null : right.isMet, differs);
    }
}
