package dev.ledgerline.check.load;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Where the load goes.
 *
 * @param store the store's directory if this process can reach it, so that data files can be written there
 */
public record Target(List<String> coordinators, Tokens tokens, String table, Optional<Path> store) {
    /** Counts round the list. */
    public String coordinator(int number) {
        return coordinators.get(number % coordinators.size());
    }
}
