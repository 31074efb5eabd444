package dev.ledgerline.core.plan;

import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.condition.Staircase;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.Cache;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what long conditions take: parsed, one is tens of times its text. Each asks once, before it is parsed, for the
 * most that it can need, and then gives back what its plan will not use. Thread-safe.
 */
final class ConditionMemory {
    /** Below this, the number of requests at work is bound enough. */
    private static final long UNCOUNTED_BYTES = 256 << 10;

    /** A value's text as a token, as a literal and as the bounds of a step. */
    private static final int PARSING_BYTES_PER_CHARACTER = 12;

    /** A literal, and the term that it becomes before the list's terms are joined. */
    private static final int PARSING_BYTES_PER_VALUE = 240;

    /** A word with its signs and values, as an expression and as a rule. */
    private static final int PARSING_BYTES_PER_WORD = 900;

    private static final int TERM_BYTES = 120;
    private static final int STEP_BYTES = 72;

    /** A term's filter and its counters. */
    private static final int PLAN_BYTES_PER_TERM = 400;

    /** Each core that prunes a section has a probe for every term. */
    private static final int PROBE_BYTES = 100;

    /** The condition's own steps, a sieve's, and a sieve's without their common stem. */
    private static final int COPIES_OF_STEPS = 3;

    private final Allowance allowance;
    private final int cores;

    private record Size(long terms, long stepBytes) {
        Size plus(Size other) {
            return new Size(terms + other.terms, stepBytes + other.stepBytes);
        }
    }

    ConditionMemory(Resources resources) {
        Cache cache = resources.cache();
        this.allowance = new Allowance(
                "long conditions", cache.capacityBytes() / 2, resources.platform(), cache.newLoan()::resize);
        this.cores = resources.cores().count();
    }

    HeldCondition hold(String text, Supplier<Condition> parse) {
        long mostBytes = mostBytes(text);
        Allowance.Share memory = mostBytes <= UNCOUNTED_BYTES ? null : allowance.take(mostBytes);
        try {
            Condition condition = parse.get();
            Size size = sizeOf(condition.rule());
            if (memory != null) {
                memory.keep(size.terms * (TERM_BYTES + planBytesPerTerm()) + COPIES_OF_STEPS * size.stepBytes);
            }
            return new HeldCondition(condition, size.terms * TERM_BYTES + size.stepBytes, memory);
        } catch (RuntimeException e) {
            if (memory != null) {
                memory.close();
            }
            throw e;
        }
    }

    private long planBytesPerTerm() {
        return PLAN_BYTES_PER_TERM + (long) PROBE_BYTES * cores;
    }

    /** Every value but one in a list follows a comma, and every term but one has two words: a name, and AND or OR. */
    private long mostBytes(String text) {
        long commas = 0;
        long words = 0;
        boolean quoted = false;
        boolean inWord = false;
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            quoted ^= next == '\'';
            commas += next == ',' ? 1 : 0;
            words += !quoted && !inWord && Character.isLetter(next) ? 1 : 0;
            inWord = Character.isJavaIdentifierPart(next);
        }
        return (long) PARSING_BYTES_PER_CHARACTER * text.length()
                + PARSING_BYTES_PER_VALUE * commas
                + Math.max(PARSING_BYTES_PER_WORD, planBytesPerTerm() / 2) * words;
    }

    private static Size sizeOf(Rule rule) {
        if (rule instanceof Rule.Keyed keyed) {
            return sizeOf(keyed.withoutKeys()).plus(new Size(0, (long) Long.BYTES * keyed.hashes().length));
        }
        if (rule instanceof Rule.Term term) {
            long bytes = 0;
            for (Staircase.Step step : term.test().steps()) {
                bytes += STEP_BYTES + lengthOf(step.from()) + lengthOf(step.until());
            }
            return new Size(1, bytes);
        }
        List<Rule> operands = rule instanceof Rule.AllOf all ? all.rules() : ((Rule.AnyOf) rule).rules();
        return operands.stream().map(ConditionMemory::sizeOf).reduce(new Size(0, 0), Size::plus);
    }

    private static int lengthOf(byte @Nullable [] key) {
        return key == null ? 0 : key.length;
    }
}
