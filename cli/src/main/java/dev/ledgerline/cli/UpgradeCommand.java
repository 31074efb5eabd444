package dev.ledgerline.cli;

import dev.ledgerline.command.StoreOption;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.cluster.members.StoreUpgrade;
import dev.ledgerline.core.store.Store;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade",
        description = "Switch a store to format 5, while it is in use. Release 0.4.0 then refuses its tables,"
                + " and only a backup leads back.")
final class UpgradeCommand implements Callable<Integer> {
    @Option(names = "--force", description = "Go on although the store lists coordinators of an earlier release.")
    private boolean isForced;

    @Mixin
    private StoreOption store = new StoreOption();

    @Override
    public Integer call() {
        Store root = Stores.open(store.location());
        System.out.println(
                StoreUpgrade.run(root, isForced)
                        ? "Switched " + root.location()
                                + " to format 5. Tables in use follow within seconds, and others with their next write."
                        : root.location() + " has format 5 already.");
        return 0;
    }
}
