package dev.ledgerline.core.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.SpilledUpload;
import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.store.Deletion;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;

/**
 * Puts the local disk in front of any store's ranged reads and uploads. Whole reads, sizes and listings pass it by, so
 * it never decides whether an object exists. What is decoded from the bytes lives in the process's memory cache.
 * Thread-safe.
 */
public final class BlockCache extends ForwardingStore {
    /** What all folders of one cache, and their objects, have in common. */
    static final class Shared {
        /** What is known of an object takes about a kilobyte, and all of it a quarter of the memory cache's size. */
        private static final int MEMORY_CACHE_BYTES_PER_OBJECT = 4 << 10;

        final Platform platform;
        final LocalDisk disk;
        final IoScheduler io;
        final SmallRanges smallRanges;
        final SharedCache sharing;

        /** For blocks that a caller is waiting for. */
        final WaitingThreads fetchers;

        private final RecentObjects recent;
        private final WaitingThreads foregroundReaders;
        private final WaitingThreads backgroundReaders;
        private final Cache<String, CachedObject> objects;

        Shared(Resources resources) {
            this.platform = resources.platform();
            this.disk = resources.disk();
            this.io = resources.io();
            this.smallRanges = new SmallRanges(disk, resources.cache().capacityBytes() / 16);
            this.sharing = new SharedCache(resources);
            int calls = io.mostCalls();
            this.fetchers = new WaitingThreads(platform, calls / 2);
            this.recent = new RecentObjects(resources);
            this.foregroundReaders = new WaitingThreads(platform, calls / 8);
            this.backgroundReaders = new WaitingThreads(platform, calls / 8);
            this.objects = Caffeine.newBuilder()
                    .executor(Runnable::run)
                    .maximumSize(resources.cache().capacityBytes() / MEMORY_CACHE_BYTES_PER_OBJECT)
                    .<String, CachedObject>removalListener((location, object, cause) -> {
                        if (object != null) {
                            object.retire();
                        }
                    })
                    .build();
        }

        /** For reading ahead. Those of the background may be held back, and must not hold up the others. */
        WaitingThreads readers() {
            return IoClass.current().isBackground() ? backgroundReaders : foregroundReaders;
        }
    }

    private final Shared shared;
    private final Store metered;
    private final String prefix;

    /** From the store's root: empty, or with a closing slash. */
    private final String folder;

    public BlockCache(Store inner, Resources resources) {
        this(inner, new Shared(resources), "");
    }

    private BlockCache(Store inner, Shared shared, String folder) {
        super(inner);
        this.metered = new MeteredStore(inner, shared.sharing.fetchedBytes);
        this.folder = folder;
        this.shared = shared;
        this.prefix = inner.location() + "/";
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        object(name).readStored(offset, into, at, length);
    }

    /** What this process has written it need not fetch. */
    @Override
    public Upload upload(String name) {
        return new SpilledUpload(
                inner, Names.checked(name), shared.disk, copy -> object(name).adopt(copy), () -> {});
    }

    @Override
    public void distrust(String name) {
        CachedObject known = shared.objects.getIfPresent(prefix + name);
        forgetDamaged(name);
        if (known != null && known.hasBorrowed()) {
            shared.sharing.reportDamage(known);
        }
    }

    private void forgetDamaged(String name) {
        shared.sharing.distrust(prefix + name);
        forget(name);
    }

    private void forget(String name) {
        CachedObject known = shared.objects.asMap().remove(prefix + name);
        if (known != null) {
            known.retire();
        }
        new KeptCopies(shared.disk, prefix + name).delete();
        inner.distrust(name);
    }

    @Override
    public boolean delete(List<String> names) {
        return forgetting(names, inner.delete(names));
    }

    @Override
    public Deletion prepareDelete(List<Dated> objects) {
        List<String> names = objects.stream().map(Dated::name).toList();
        Deletion prepared = inner.prepareDelete(objects);
        return new Deletion(() -> forgetting(names, prepared.run()), prepared::close);
    }

    private boolean forgetting(List<String> names, boolean settled) {
        names.forEach(this::forget);
        return settled;
    }

    @Override
    public BlockCache under(String below) {
        return new BlockCache(inner.under(below), shared, folder + below + "/");
    }

    /** Common to all folders. */
    public SharedCache sharing() {
        return shared.sharing;
    }

    /**
     * Answers another member's request, on the store's root.
     *
     * @param isShared whether a folder and a name in it are those of an object that members may ask for
     */
    public byte[] lend(byte[] message, BiPredicate<String, String> isShared) {
        RangeRequest request = RangeRequest.decode(message);
        byte[] reply = request.answer(
                message,
                (item, into, at) -> item.folder().endsWith("/") && isShared.test(item.folder(), item.name())
                        ? lend(request.kind(), item, into, at)
                        : 0);
        shared.sharing.lentBytes.add(reply.length);
        return reply;
    }

    private int lend(RangeRequest.Kind kind, RangeRequest.Item item, byte[] into, int at) {
        if (kind == RangeRequest.Kind.DAMAGED) {
            folderOf(item).forgetDamaged(item.name());
            return 0;
        }
        CachedObject known = shared.objects.getIfPresent(prefix + item.folder() + item.name());
        CachedObject object = known == null ? folderOf(item).object(item.name(), item.blockBytes()) : known;
        int length = object.lend(item, into, at);
        if (length > 0 || kind == RangeRequest.Kind.LOCAL) {
            return length;
        }
        try {
            object.readStored(item.offset(), into, at, item.length());
            return item.length();
        } catch (LedgerlineException e) {
            // The borrower asks the store itself, and hears what is wrong.
            return 0;
        }
    }

    private BlockCache folderOf(RangeRequest.Item item) {
        return under(Names.checked(item.folder().substring(0, item.folder().length() - 1)));
    }

    /** Shared by all folders. Only those who may do without the store's word look here. */
    public RecentObjects recent() {
        return shared.recent;
    }

    /** Runs requests that a caller is waiting for side by side, on threads that background work does not tie up. */
    public void fetchSideBySide(int count, IntConsumer request) {
        shared.fetchers.forEach(count, request);
    }

    /** Drops an object's blocks, so that {@link #read} asks the store again. What is kept of it stays. */
    public void forgetBlocks(String name) {
        shared.objects.invalidate(prefix + name);
    }

    /** Asks the store nothing. */
    public CachedObject object(String name) {
        return object(name, Blocks.BLOCK_BYTES);
    }

    /** The same, with blocks of this size unless the object is known already. */
    public CachedObject object(String name, int blockBytes) {
        return shared.objects.get(
                prefix + name,
                location -> new CachedObject(metered, folder, Names.checked(name), location, blockBytes, shared));
    }
}
