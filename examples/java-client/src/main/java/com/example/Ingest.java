package com.example;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import java.util.List;

/** Creates a table, commits two files, and plans a scan that needs only one of them. */
public final class Ingest {
    private Ingest() {}

    public static void main(String[] arguments) {
        TableDefinition definition =
                TableDefinition.of(List.of(Field.of("weight_kg", DataType.parse("double"))), List.of());
        try (LedgerlineClient client = LedgerlineClient.connect(arguments[0])) {
            TableClient table = client.create("example", definition);

            List<DataFile> files = List.of(file("light.parquet", 0.4, 12), file("heavy.parquet", 850, 912.5));
            System.out.println("Committed version " + table.commit(Actions.of(files, List.of())));

            try (Plan plan = table.plan(PlanRequest.where("weight_kg > 900"))) {
                plan.forEach(file -> System.out.println("To read: " + file.path()));
            }
        }
    }

    private static DataFile file(String path, double lightest, double heaviest) {
        String stats = "{\"minValues\":{\"weight_kg\":%s},\"maxValues\":{\"weight_kg\":%s}}";
        return DataFile.of(path, 48_211).withStats(stats.formatted(lightest, heaviest));
    }
}
