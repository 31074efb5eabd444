package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.command.StandardOutput;
import dev.ledgerline.command.StoreOption;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.verify.Inspector;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "inspect",
        description =
                "Print a stored object readably, or list a table's objects. Needs no coordinator, and writes nothing.")
final class InspectCommand implements Callable<Integer> {
    private static final int PAGE = 1000;
    private static final Pattern WHOLE_PATH =
            Pattern.compile("(.+/" + Placement.METADATA + "(?:/[0-9a-f]{16})?|.+/_catalog)/(.*)");

    @Parameters(
            index = "0",
            paramLabel = "TABLE",
            description = "The table's name, or the whole path of a stored object, which needs no --store.")
    private String table = "";

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "OBJECT",
            description =
                    "A name under the table's log folder, or its full path. A folder, such as checkpoints/, is listed.")
    private String object = "";

    @Option(names = "--rows", paramLabel = "N", description = "How many rows of a run to show (${DEFAULT-VALUE}).")
    private int rows = 20;

    @Mixin
    private StoreOption store = new StoreOption();

    @Override
    public Integer call() throws IOException {
        Matcher path = WHOLE_PATH.matcher(table);
        Matcher inTable = WHOLE_PATH.matcher("./" + object);
        boolean isPath = path.matches();
        Store folder = isPath ? Stores.open(path.group(1)) : logFolder();
        String name = isPath ? path.group(2) : inTable.matches() ? inTable.group(2) : object;
        if (name.isEmpty() || name.endsWith("/")) {
            list(folder, name);
        } else {
            Inspector.describe(folder, name, rows, System.out::println);
        }
        return 0;
    }

    private Store logFolder() {
        Store root = Stores.open(store.location());
        return Catalog.placementOf(root, table).logFolder(root);
    }

    private static void list(Store folder, String prefix) throws IOException {
        List<String> page = folder.list(prefix, "", PAGE);
        if (page.isEmpty()) {
            throw LedgerlineException.notFound("There is nothing under " + folder.location() + "/" + prefix + ".");
        }
        while (!page.isEmpty()) {
            StandardOutput.print(String.join("\n", page) + "\n");
            page = folder.list(prefix, page.get(page.size() - 1), PAGE);
        }
    }
}
