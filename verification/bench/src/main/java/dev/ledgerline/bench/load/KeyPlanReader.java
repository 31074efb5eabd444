package dev.ledgerline.bench.load;

import dev.ledgerline.bench.model.FileNumbers;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads the plan for one scattered id. It may have false files, which are set apart for the checker. */
final class KeyPlanReader {
    private KeyPlanReader() {}

    static Answer read(Plan plan, Shipments table, long id) {
        long firstNanos = System.nanoTime();
        List<DataFile> files = new ArrayList<>();
        plan.forEach(files::add);
        long lastNanos = System.nanoTime();
        Set<Long> holders = table.journeys().holding(id).boxed().collect(Collectors.toSet());
        Fingerprint.Builder holding = new Fingerprint.Builder();
        List<Long> falseFiles = new ArrayList<>();
        for (DataFile file : files) {
            long number = table.names().numberOf(file.path());
            if (holders.contains(FileNumbers.position(number))) {
                holding.add(file.path(), file.size());
            } else {
                falseFiles.add(number);
            }
        }
        return new Answer(plan.version(), holding.build().withFalseFiles(falseFiles), firstNanos, lastNanos);
    }
}
