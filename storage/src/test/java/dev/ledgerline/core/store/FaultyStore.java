package dev.ledgerline.core.store;

import dev.ledgerline.core.store.StoreStep.Kind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One process's view of a store that fails on cue. Every call passes through {@linkplain StoreStep steps}, and a fault
 * is something that happens at a step:
 *
 * <pre>{@code
 * store.failAt(CREATE.of("log/"));    // an error, and nothing written
 * store.failAt(SYNC.of("log/"));      // an error, with the object visible but not durable
 * store.failAt(CREATED.of("log/"));   // a lost reply
 * store.delayWrite("log/");           // a timeout, and the write lands at landLateWrites()
 * store.pauseAt(ANSWER.of("log/"));   // a reader stands still with a stale answer
 * store.losePowerAt(7, StoreStep::isWrite);
 * }</pre>
 *
 * It promises no more than {@link Store} does: syncing one object says nothing about its neighbours. Thread-safe.
 */
public final class FaultyStore implements Store {
    /** What all processes share. */
    private static final class Disk {
        final MemoryStore objects;
        final Set<String> unsynced = new HashSet<>();
        final List<Runnable> lateWrites = new ArrayList<>();
        final List<Copy> copies = new ArrayList<>();
        final Map<String, OptionalLong> dates = new HashMap<>();
        volatile int powerCuts;
        volatile boolean keepsVersions;
        volatile Duration deletesRepeatWithin = Duration.ZERO;
        volatile boolean tellsObjectsApart;
        volatile Supplier<OptionalLong> clock = OptionalLong::empty;

        Disk(MemoryStore objects) {
            this.objects = objects;
        }
    }

    /**
     * Thrown from a hook at a {@code CREATE} step, it times the call out and keeps the write in flight. At a
     * {@code DELETE} step it keeps that attempt in flight, and the call makes another.
     */
    public static final class LateWrite extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** The second copy of a request that has been answered. */
    public record Copy(StoreStep request, Runnable landing) {}

    private final Disk disk;
    private final int powerCutsAtStart;
    private final List<Consumer<StoreStep>> hooks = new CopyOnWriteArrayList<>();
    private volatile Predicate<StoreStep> isDoubled = step -> false;
    private volatile boolean crashed;
    private volatile boolean remote;
    private volatile boolean showsOnlyDurable;

    private volatile boolean isThrottled;

    public FaultyStore() {
        this(new MemoryStore());
    }

    /** What {@code objects} holds already counts as durable. */
    public FaultyStore(MemoryStore objects) {
        this(new Disk(objects));
    }

    private FaultyStore(Disk disk) {
        this.disk = disk;
        this.powerCutsAtStart = disk.powerCuts;
    }

    /** The same objects as another process sees them, or this one after a restart: alive, with no faults set. */
    public FaultyStore newProcess() {
        return new FaultyStore(disk);
    }

    /** For looking at objects and damaging them, past all faults. */
    public MemoryStore objects() {
        return disk.objects;
    }

    /** Calls {@code hook} before every step, on the calling thread and outside any lock. It may block or throw. */
    public void onEveryStep(Consumer<StoreStep> hook) {
        hooks.add(hook);
    }

    /** Runs {@code action} once, at the matching step that has {@code skipped} matching steps before it from now. */
    public void at(long skipped, Predicate<StoreStep> matches, Runnable action) {
        AtomicLong left = new AtomicLong(skipped);
        onEveryStep(step -> {
            if (matches.test(step) && left.getAndDecrement() == 0) {
                action.run();
            }
        });
    }

    /** A live list of the steps from now on. */
    public List<StoreStep> recordSteps() {
        List<StoreStep> steps = new CopyOnWriteArrayList<>();
        onEveryStep(steps::add);
        return steps;
    }

    /** Fails the next matching step. */
    public void failAt(Predicate<StoreStep> matches) {
        at(0, matches, FaultyStore::fail);
    }

    /** Fails every matching step until {@link #heal}. */
    public void failAlways(Predicate<StoreStep> matches) {
        onEveryStep(step -> {
            if (matches.test(step)) {
                fail();
            }
        });
    }

    /** The next create of a name that contains {@code text} times out, and lands at {@link #landLateWrites}. */
    public void delayWrite(String text) {
        at(0, Kind.CREATE.of(text), () -> {
            throw new LateWrite();
        });
    }

    /** Delayed writes land, in order, each if its name is free. They outlive their process. */
    public void landLateWrites() {
        synchronized (disk) {
            disk.lateWrites.forEach(Runnable::run);
            disk.lateWrites.clear();
        }
    }

    /** Each matching {@code CREATE} or {@code DELETE} is answered as usual, and lands again at {@link #landCopies}. */
    public void doubleWrites(Predicate<StoreStep> matches) {
        isDoubled = matches;
    }

    /** Second copies land, in order. They outlive their process. */
    public void landCopies() {
        takeCopies().forEach(copy -> copy.landing().run());
    }

    /** The second copies that are on their way. The caller lands them. */
    public List<Copy> takeCopies() {
        synchronized (disk) {
            List<Copy> copies = List.copyOf(disk.copies);
            disk.copies.clear();
            return copies;
        }
    }

    private void copyIfDoubled(Kind kind, String name, Runnable effect) {
        StoreStep request = new StoreStep(kind, name);
        if (isDoubled.test(request)) {
            synchronized (disk) {
                disk.copies.add(new Copy(request, () -> {
                    synchronized (disk) {
                        effect.run();
                    }
                }));
            }
        }
    }

    /** Holds the thread that takes the next matching step. */
    public Pause pauseAt(Predicate<StoreStep> matches) {
        Pause pause = new Pause();
        at(0, matches, pause::hold);
        return pause;
    }

    public void crashAt(long skipped, Predicate<StoreStep> matches) {
        at(skipped, matches, this::crash);
    }

    public void losePowerAt(long skipped, Predicate<StoreStep> matches) {
        at(skipped, matches, this::losePower);
    }

    /** This process dies: its calls throw {@link SimulatedCrash}. What it left unsynced stays visible. */
    public void crash() {
        crashed = true;
    }

    /** Every process dies, and the objects that were not durable are gone. */
    public void losePower() {
        synchronized (disk) {
            disk.powerCuts++;
            dropUnsynced();
        }
    }

    /** The file server alone loses power: the objects that were not durable are gone, and processes live on. */
    public void dropUnsynced() {
        synchronized (disk) {
            disk.objects.delete(List.copyOf(disk.unsynced));
            disk.unsynced.clear();
        }
    }

    /** Whether the object exists and would survive a power cut. */
    public boolean isDurable(String name) {
        synchronized (disk) {
            return disk.objects.size(name) >= 0 && !disk.unsynced.contains(name);
        }
    }

    /** A copy of what a power cut would leave now. */
    public MemoryStore durableObjects() {
        synchronized (disk) {
            MemoryStore copy = disk.objects.copy();
            copy.delete(List.copyOf(disk.unsynced));
            return copy;
        }
    }

    public boolean hasCrashed() {
        return crashed || disk.powerCuts != powerCutsAtStart;
    }

    /** Removes every fault and hook. A dead process stays dead. */
    public void heal() {
        hooks.clear();
        isDoubled = step -> false;
    }

    @Override
    public boolean create(String name, ByteBuffer... content) {
        ByteBuffer bytes = ByteBuffer.wrap(MemoryStore.join(content));
        boolean won;
        try {
            won = step(Kind.CREATE, name, () -> land(name, bytes) && (showsOnlyDurable || markUnsynced(name)));
        } catch (LateWrite late) {
            synchronized (disk) {
                disk.lateWrites.add(() -> land(name, bytes));
            }
            throw new StoreException("The store timed out, as the test asked.");
        }
        copyIfDoubled(Kind.CREATE, name, () -> land(name, bytes));
        if (won && !step(Kind.SYNC, name, () -> sync(name))) {
            throw new StoreException("The object was lost before it was synced.");
        }
        return step(Kind.CREATED, name, () -> won);
    }

    /** A remote store has no condition on it, so it takes the place of other bytes. */
    @Override
    public void put(String name, ByteBuffer content) {
        try {
            Store.super.put(name, content);
        } catch (CorruptException taken) {
            if (!remote) {
                throw taken;
            }
            synchronized (disk) {
                disk.objects.delete(List.of(name));
                disk.objects.create(name, content);
            }
        }
    }

    @Override
    public Upload upload(String name) {
        return MemoryStore.bufferedUpload(this, name);
    }

    @Override
    public byte[] read(String name) {
        return ask(Kind.READ, name, () -> disk.objects.read(name));
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        step(Kind.READ_RANGE, name, () -> {
            disk.objects.read(name, offset, into, at, length);
            return true;
        });
    }

    @Override
    public long size(String name) {
        return ask(Kind.READ, name, () -> disk.objects.size(name));
    }

    @Override
    public void makeDurable(String name) {
        step(Kind.SYNC, name, () -> sync(name));
    }

    @Override
    public void distrust(String name) {}

    @Override
    public List<String> list(String prefix, String startAfter, int limit) {
        return ask(Kind.LIST, prefix, () -> disk.objects.list(prefix, startAfter, limit));
    }

    @Override
    public List<String> folders(String prefix) {
        return ask(Kind.LIST, prefix, () -> disk.objects.folders(prefix));
    }

    @Override
    public boolean delete(List<String> names) {
        return deleteIf(names, name -> true);
    }

    /** From now on a prepared delete spares the next object of its name. MinIO's does not, so by default neither does this. */
    public void tellObjectsApart() {
        disk.tellsObjectsApart = true;
    }

    @Override
    public Deletion prepareDelete(List<Dated> objects) {
        List<String> names = objects.stream().map(Dated::name).toList();
        Map<String, Object> meant = new HashMap<>();
        names.forEach(name -> meant.put(name, disk.objects.identityOf(name)));
        return Deletion.of(() ->
                deleteIf(names, name -> !disk.tellsObjectsApart || meant.get(name) == disk.objects.identityOf(name)));
    }

    private boolean deleteIf(List<String> names, Predicate<String> isMeant) {
        boolean settled = true;
        for (String name : names) {
            while (!tryDelete(name, isMeant)) {
                settled = false;
            }
        }
        return settled;
    }

    private boolean tryDelete(String name, Predicate<String> isMeant) {
        try {
            step(Kind.DELETE, name, () -> remove(name, isMeant));
            copyIfDoubled(Kind.DELETE, name, () -> remove(name, isMeant));
            return true;
        } catch (LateWrite late) {
            synchronized (disk) {
                disk.lateWrites.add(() -> remove(name, isMeant));
            }
            return false;
        }
    }

    private boolean remove(String name, Predicate<String> isMeant) {
        if (!isMeant.test(name)) {
            return false;
        }
        disk.objects.delete(List.of(name));
        return disk.unsynced.remove(name);
    }

    /** From now on it says, for all processes, that a delete may land again for so long. */
    public void repeatDeletesWithin(Duration period) {
        disk.deletesRepeatWithin = period;
    }

    /** From now on it says that it is a versioned bucket, for all processes. */
    public void keepVersions() {
        disk.keepsVersions = true;
    }

    @Override
    public Duration deletesRepeatWithin() {
        return disk.deletesRepeatWithin;
    }

    @Override
    public boolean keepsVersions() {
        return disk.keepsVersions;
    }

    public void hideClock() {
        disk.clock = OptionalLong::empty;
    }

    /** Gives the store a clock, for all processes. */
    public void setClock(LongSupplier nowMillis) {
        disk.clock = () -> OptionalLong.of(nowMillis.getAsLong());
    }

    @Override
    public OptionalLong clockMillis(String prefix) {
        return disk.clock.get();
    }

    /** Only what was created here, while the store had a clock, has a date. */
    @Override
    public OptionalLong storedMillis(String name) {
        synchronized (disk) {
            return disk.objects.size(name) < 0
                    ? OptionalLong.empty()
                    : disk.dates.getOrDefault(name, OptionalLong.empty());
        }
    }

    /** Dates every object anew, as copying the store does. */
    public void touchAll() {
        synchronized (disk) {
            disk.objects.names().forEach(name -> disk.dates.put(name, disk.clock.get()));
        }
    }

    /** From now on it says that it is remote, and like S3 shows none of its objects before they are durable. */
    public void moveFarAway() {
        remote = true;
        showsOnlyDurable = true;
    }

    /** Though it is far away, it shows its objects before they are durable, as a file server may. */
    public void showObjectsEarly() {
        showsOnlyDurable = false;
    }

    /** Has this process believe that the store asks it to slow down. */
    public void throttle() {
        isThrottled = true;
    }

    @Override
    public boolean isThrottled() {
        return isThrottled;
    }

    @Override
    public boolean isRemote() {
        return remote;
    }

    @Override
    public String location() {
        return disk.objects.location();
    }

    private boolean land(String name, ByteBuffer bytes) {
        boolean won = disk.objects.create(name, bytes);
        if (won) {
            disk.dates.put(name, disk.clock.get());
        }
        return won;
    }

    private boolean markUnsynced(String name) {
        disk.unsynced.add(name);
        return true;
    }

    private boolean sync(String name) {
        disk.unsynced.remove(name);
        return disk.objects.size(name) >= 0;
    }

    private <T> T ask(Kind kind, String name, Supplier<T> question) {
        T answer = step(kind, name, question);
        return step(Kind.ANSWER, name, () -> answer);
    }

    private <T> T step(Kind kind, String name, Supplier<T> effect) {
        StoreStep step = new StoreStep(kind, name);
        requireAlive(step);
        hooks.forEach(hook -> hook.accept(step));
        synchronized (disk) {
            requireAlive(step);
            return effect.get();
        }
    }

    private void requireAlive(StoreStep step) {
        if (hasCrashed()) {
            throw new SimulatedCrash("The process was dead at " + step);
        }
    }

    private static void fail() {
        throw new StoreException("The store failed, as the test asked.");
    }
}
