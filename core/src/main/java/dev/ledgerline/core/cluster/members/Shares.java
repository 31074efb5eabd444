package dev.ledgerline.core.cluster.members;

import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.cache.Owners;
import dev.ledgerline.core.cache.SharedCache;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Places a remote store's objects on the living members, and carries their requests for each other's bytes. Thread-safe. */
public final class Shares implements Owners {
    private static final int LENDERS = 2;

    /** Reaches {@link #lend} in another process. */
    public interface Line {
        /** Does not block, and completes within {@link Owners#TIMEOUT}. */
        CompletableFuture<byte[]> borrow(String address, long asked, long asker, byte[] request, boolean isUrgent);
    }

    private record Seat(Member member, long hash) {}

    /** What is derived from one list of members. */
    private record Ring(List<Member> source, List<Seat> seats, List<String> addresses) {}

    private final Members members;
    private final Store root;
    private final Line line;
    private volatile Ring ring = new Ring(List.of(), List.of(), List.of());

    private Shares(Members members, Store root, Line line) {
        this.members = members;
        this.root = root;
        this.line = line;
    }

    /** Joins the store's block cache, if it has one, to those of the other members. */
    public static Shares attach(Members members, Store root, LocalDisk disk, Line line) {
        Shares shares = new Shares(members, root, line);
        if (root instanceof BlockCache cache) {
            cache.sharing().join(shares);
        }
        members.measureDiskWith(() -> shares.useOf(disk));
        return shares;
    }

    private DiskUse useOf(LocalDisk disk) {
        SharedCache.Traffic traffic = SharedCache.trafficOf(root);
        return new DiskUse(
                disk.shareBytes(),
                disk.heldBytes(),
                disk.usedBytes(),
                disk.capBytes(),
                traffic.fetchedBytes(),
                traffic.borrowedBytes());
    }

    /** Returns no bytes unless this is the process that was meant, on the asker's store. Lends only objects of runs. */
    public byte[] lend(long asked, long asker, byte[] request) {
        return root instanceof BlockCache cache && members.accepts(asked, asker)
                ? cache.lend(
                        request,
                        (folder, name) -> folder.contains("/" + Placement.METADATA) && name.startsWith(RunId.FOLDER))
                : new byte[0];
    }

    @Override
    public List<String> addresses() {
        return ring().addresses;
    }

    @Override
    public int rankOf(int key) {
        return (int) order(key).stream()
                .takeWhile(seat -> seat.member.id() != members.id())
                .count();
    }

    /**
     * Those that are not ready come last. A newcomer may still be filling its share from those who had it before, so it
     * takes no other's place. A slow member has its share.
     */
    @Override
    public List<String> lendersOf(int key) {
        List<String> lenders = new ArrayList<>();
        int ready = 0;
        int holders = 0;
        for (Seat seat : order(key)) {
            Member member = seat.member;
            boolean isHolder = member.isReady() || member.report().isWarm();
            if (member.id() != members.id() && (isHolder ? holders : lenders.size()) < LENDERS) {
                lenders.add(member.isReady() ? ready++ : lenders.size(), member.address());
                holders += isHolder ? 1 : 0;
            }
        }
        return lenders;
    }

    @Override
    public boolean isCold(String address) {
        return members.all().stream()
                .anyMatch(member ->
                        member.address().equals(address) && !member.report().isWarm());
    }

    @Override
    public CompletableFuture<byte[]> ask(String address, byte[] request, boolean isUrgent) {
        return members.all().stream()
                .filter(member -> member.address().equals(address))
                .findFirst()
                .map(member -> ask(member, request, isUrgent))
                .orElseGet(() -> CompletableFuture.completedFuture(new byte[0]));
    }

    private CompletableFuture<byte[]> ask(Member lender, byte[] request, boolean isUrgent) {
        Supplier<CompletableFuture<byte[]>> loan =
                () -> line.borrow(lender.address(), lender.id(), members.id(), request, isUrgent);
        return isUrgent ? members.timed(lender.id(), lender.report(), loan) : loan.get();
    }

    private List<Seat> order(int key) {
        List<Seat> seats = new ArrayList<>(ring().seats);
        seats.sort(Comparator.comparingLong(seat -> Rendezvous.weight(key, seat.hash)));
        return seats;
    }

    @SuppressWarnings("ReferenceEquality") // Members hands out one list until it hears news.
    private Ring ring() {
        List<Member> all = members.all();
        Ring known = ring;
        if (known.source != all) {
            List<Seat> seats = all.stream()
                    .filter(Member::isAlive)
                    .map(member -> new Seat(member, Rendezvous.hash(member.address())))
                    .toList();
            known = new Ring(
                    all,
                    seats,
                    seats.stream().map(seat -> seat.member.address()).toList());
            ring = known;
        }
        return known;
    }
}
