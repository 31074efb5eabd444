package dev.ledgerline.core.condition;

import dev.ledgerline.api.KeyHashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Says which files may hold a matching row. */
public sealed interface Rule {
    Rule EVERY_FILE = new AllOf(List.of());
    Rule NO_FILE = new AnyOf(List.of());

    record AllOf(List<Rule> rules) implements Rule {}

    record AnyOf(List<Rule> rules) implements Rule {}

    /** Keeps the files that have an interval in {@code facet} and whose interval passes {@code test}. */
    record Term(Facet facet, Staircase test) implements Rule {}

    /**
     * Keeps the files whose keys of a column have one of these hashes. Files without keys are left to another rule.
     *
     * @param facet the column's values
     * @param hashes ascending and distinct; no one may change them
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Keyed(Facet facet, long[] hashes, Rule withoutKeys) implements Rule {
        static Keyed union(List<Keyed> ofOneColumn) {
            KeyHashes all = new KeyHashes();
            ofOneColumn.forEach(rule -> Arrays.stream(rule.hashes).forEach(all::add));
            return new Keyed(
                    ofOneColumn.get(0).facet,
                    all.toArray(),
                    anyOf(ofOneColumn.stream().map(Keyed::withoutKeys).toList()));
        }
    }

    static Rule term(Facet facet, Staircase test) {
        return test.steps().isEmpty() ? NO_FILE : new Term(facet, test);
    }

    /** A flat conjunction with at most one term per facet. */
    static Rule allOf(List<Rule> operands) {
        List<Rule> flat = new ArrayList<>();
        operands.forEach(rule -> flat.addAll(rule instanceof AllOf all ? all.rules() : List.of(rule)));
        List<Rule> rules = withOneTermPerFacet(flat, Staircase::intersection);
        if (rules.contains(NO_FILE)) {
            return NO_FILE;
        }
        return rules.size() == 1 ? rules.get(0) : new AllOf(rules);
    }

    /** A flat disjunction with at most one term per facet. */
    static Rule anyOf(List<Rule> operands) {
        List<Rule> flat = new ArrayList<>();
        operands.forEach(rule -> flat.addAll(rule instanceof AnyOf any ? any.rules() : List.of(rule)));
        List<Rule> rules = withOneTermPerFacet(withOneLookUpPerColumn(flat), Staircase::union);
        if (rules.contains(EVERY_FILE)) {
            return EVERY_FILE;
        }
        return rules.size() == 1 ? rules.get(0) : new AnyOf(rules);
    }

    private static List<Rule> withOneLookUpPerColumn(List<Rule> alternatives) {
        Map<Facet, List<Keyed>> lookUps = new LinkedHashMap<>();
        List<Rule> rules = new ArrayList<>();
        for (Rule rule : alternatives) {
            if (rule instanceof Keyed keyed) {
                lookUps.computeIfAbsent(keyed.facet(), facet -> new ArrayList<>())
                        .add(keyed);
            } else {
                rules.add(rule);
            }
        }
        lookUps.values().forEach(ofColumn -> rules.add(Keyed.union(ofColumn)));
        return rules;
    }

    private static List<Rule> withOneTermPerFacet(List<Rule> operands, Function<List<Staircase>, Staircase> combine) {
        Map<Facet, List<Staircase>> tests = new LinkedHashMap<>();
        List<Rule> compound = new ArrayList<>();
        for (Rule rule : operands) {
            if (rule instanceof Term term) {
                tests.computeIfAbsent(term.facet(), facet -> new ArrayList<>()).add(term.test());
            } else {
                compound.add(rule);
            }
        }
        List<Rule> rules = new ArrayList<>();
        tests.forEach((facet, ofFacet) -> rules.add(term(facet, combine.apply(ofFacet))));
        rules.addAll(compound);
        return List.copyOf(rules);
    }
}
