package dev.ledgerline.core.tenure;

import dev.ledgerline.core.runtime.Platform;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;

/** Asks several witnesses side by side. Thread-safe. */
record WitnessCalls(Platform platform, Witness.Line line) {
    /** The answers that have come once all have, or one that {@code isEnough}, or the patience is over. */
    Map<Witness, Witness.Answer> ask(
            List<Witness> witnesses, Function<Witness, Witness.Question> question, Predicate<Witness.Answer> isEnough) {
        Map<Witness, Witness.Answer> answers = new ConcurrentHashMap<>();
        AtomicInteger awaited = new AtomicInteger(witnesses.size());
        Semaphore done = new Semaphore(0);
        for (Witness witness : witnesses) {
            var unused = line.ask(witness.address(), question.apply(witness))
                    .exceptionally(failure -> Optional.empty())
                    .thenAccept(answer -> {
                        answer.ifPresent(given -> answers.put(witness, given));
                        if (awaited.decrementAndGet() == 0
                                || answer.filter(isEnough).isPresent()) {
                            done.release();
                        }
                    });
        }
        if (!witnesses.isEmpty()) {
            platform.acquire(done, Witness.PATIENCE);
        }
        return Map.copyOf(answers);
    }
}
