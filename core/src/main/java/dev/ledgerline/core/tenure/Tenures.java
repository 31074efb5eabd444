package dev.ledgerline.core.tenure;

import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.FormatMark;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tenures of a store, as one process knows them. Thread-safe. */
public final class Tenures {
    public static final String FOLDER = Catalog.FOLDER + "_tenures/";
    public static final String MIRRORS = Catalog.FOLDER + "_tenure-mirrors/";

    /** A record that revokes them all still leaves in {@linkplain Store#ONE_WRITE_BYTES one write}. */
    static final int MOST_TERMS = 1024;

    /** Forgetting one costs a listing. */
    private static final int MOST_OTHERS = 64;

    private final Store root;
    private final Resources resources;
    private final Platform platform;

    private final long process;
    private final Supplier<List<Witness>> members;
    private final WitnessCalls calls;
    private final ReadProof proof;
    private final AtomicBoolean hasWarned = new AtomicBoolean();

    // Guarded by this.
    private final Map<Long, Panel> panels = new HashMap<>();
    private final Map<Long, Tenure> own = new HashMap<>();
    private final Map<Long, Tenure> others = new LinkedHashMap<>(16, 0.75f, true);
    private @Nullable Tenure current;
    private int termsOfCurrent;

    private volatile boolean areInUse;
    private volatile @Nullable Long askedNanos;

    /** For a process that is no witness, and calls none. */
    public Tenures(Store root, Resources resources) {
        this(
                root,
                resources,
                0,
                List::of,
                (address, question) -> CompletableFuture.completedFuture(Optional.empty()),
                ReadProof.STORE);
    }

    /**
     * @param process the id of this one
     * @param members the living coordinators, this one among them
     */
    public Tenures(
            Store root,
            Resources resources,
            long process,
            Supplier<List<Witness>> members,
            Witness.Line line,
            ReadProof proof) {
        this.process = process;
        this.members = members;
        this.calls = new WitnessCalls(resources.platform(), line);
        this.proof = proof;
        this.root = root;
        this.resources = resources;
        this.platform = resources.platform();
    }

    /** Whether the store has its {@link FormatMark}. A no may be so old. */
    public boolean areInUse(Duration age) {
        Long asked = askedNanos;
        long nowNanos = platform.nanoTime();
        if (!areInUse && (asked == null || nowNanos - asked >= age.toNanos())) {
            if (new FormatMark(root).exists()) {
                areInUse = true;
            }
            askedNanos = nowNanos;
        }
        return areInUse;
    }

    /** Reads nothing. */
    public synchronized Tenure get(long id) {
        Tenure known = own.get(id);
        if (known == null) {
            known = others.computeIfAbsent(id, other -> open(id, false));
            if (others.size() > MOST_OTHERS) {
                others.remove(others.keySet().iterator().next());
            }
        }
        return known;
    }

    public synchronized boolean isOwn(long id) {
        return own.containsKey(id);
    }

    /** A term of this process, in a new tenure if the last is full or known to have ended. Asks the store nothing. */
    public synchronized Term newTerm() {
        if (current == null || !current.isOpen() || termsOfCurrent == MOST_TERMS) {
            own.values().removeIf(tenure -> !tenure.isOpen());
            panels.keySet().retainAll(own.keySet());
            current = open(platform.randomLong(), true);
            own.put(current.id(), current);
            termsOfCurrent = 0;
        }
        termsOfCurrent++;
        return new Term(platform.randomLong(), current.id());
    }

    /** Finds out whether this process needs a new tenure. */
    public void lookAtOwn() {
        Tenure tenure = current();
        if (tenure != null) {
            tenure.look();
        }
    }

    private synchronized @Nullable Tenure current() {
        return current;
    }

    /** For background work: see {@link Tenure#mend}. Does nothing for another process's. */
    public void mend(long id) {
        if (isOwn(id)) {
            get(id).mend();
        }
    }

    public Platform platform() {
        return platform;
    }

    public ReadProof readProof() {
        return proof;
    }

    /** The witnesses of one of this process's tenures. Null if it uses none. */
    public @Nullable Panel panelOf(long id) {
        if (proof != ReadProof.WITNESSES) {
            return null;
        }
        synchronized (this) {
            if (!own.containsKey(id) || panels.containsKey(id)) {
                return panels.get(id);
            }
        }
        Witness self = members.get().stream()
                .filter(member -> member.id() == process)
                .findAny()
                .orElseThrow();
        Panel panel = new Panel(get(id), self, members, calls, hasWarned);
        synchronized (this) {
            return panels.computeIfAbsent(id, first -> panel);
        }
    }

    /** As a witness, whatever this process's own {@link ReadProof}. Waits for nothing. Empty if another process is meant. */
    public Optional<Witness.Answer> answer(Witness.Question question) {
        if (question.asked() != process) {
            return Optional.empty();
        }
        Tenure tenure = get(question.tenure());
        if (question.isRelease()) {
            tenure.lookAgainFirst();
        }
        return Optional.of(
                new Witness.Answer(!question.isRelease() && tenure.vouchesFor(question.term()), platform.machine()));
    }

    private boolean release(Tenure.Witnessed ended) {
        Function<Witness, Witness.Question> question =
                witness -> new Witness.Question(witness.id(), ended.tenure(), 0, true);
        return ended.witnesses().stream().map(question).map(this::answer).anyMatch(Optional::isPresent)
                || !calls.ask(ended.witnesses(), question, answer -> true).isEmpty();
    }

    private Tenure open(long id, boolean isNew) {
        return new Tenure(id, isNew, root, platform, resources.io(), this::release);
    }
}
