package dev.ledgerline.core;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.MappedByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    /** From the bottom. The modules storage, format and planner end with cache, envelope and plan. */
    private static final List<String> LAYERS = List.of(
            "runtime",
            "memory",
            "io",
            "store",
            "disk",
            "cache",
            "keys",
            "run.codec",
            "run.lookup",
            "run",
            "run.merge",
            "action",
            "staging",
            "sort",
            "envelope",
            "condition",
            "interval",
            "index",
            "plan.encode",
            "plan",
            "format4",
            "catalog",
            "tenure",
            "cluster.members",
            "log.snapshot",
            "keyset",
            "log",
            "log.state",
            "log.replay",
            "proof",
            "sequence",
            "upkeep.job",
            "upkeep.indexing",
            "upkeep.checkpoint",
            "upkeep.compaction",
            "upkeep.fill",
            "upkeep.pack",
            "upkeep.cleanup",
            "write.commit",
            "write.merge",
            "legacy",
            "cluster",
            "upkeep.vacuum",
            "upkeep.erasure",
            "verify",
            "upkeep.prefetch",
            "table",
            "backup");

    private static final JavaClasses CORE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("dev.ledgerline.core");

    @Test
    void aLayerUsesOnlyThoseBelowIt() {
        for (int top = 0; top < LAYERS.size(); top++) {
            String[] allowed = LAYERS.subList(0, top + 1).stream()
                    .map(ArchitectureTest::layer)
                    .toArray(String[]::new);
            noClasses()
                    .that()
                    .resideInAPackage(allowed[top])
                    .should()
                    .dependOnClassesThat(
                            resideInAPackage("dev.ledgerline.core..").and(resideOutsideOfPackages(allowed)))
                    .check(CORE);
        }
    }

    @Test
    void everyPackageIsALayer() {
        classes()
                .that()
                .doNotHaveSimpleName("package-info")
                .should()
                .resideInAnyPackage(LAYERS.stream().map(ArchitectureTest::layer).toArray(String[]::new))
                .check(CORE);
    }

    @Test
    void theCoreKnowsNoNetworkAndNoQueryEngine() {
        classes()
                .should()
                .onlyDependOnClassesThat()
                .resideOutsideOfPackages(
                        "java.net.http..",
                        "org.eclipse.jetty..",
                        "org.apache.hadoop..",
                        "org.apache.spark..",
                        "software.amazon..")
                .check(CORE);
    }

    @Test
    void nothingIsMappedBecauseMappedPagesCountAsResident() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(MappedByteBuffer.class)
                .check(CORE);
    }

    @Test
    void timeAndRandomnessComeFromThePlatform() {
        noClasses()
                .that()
                .resideOutsideOfPackage(layer("runtime"))
                .should()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Thread.class, "sleep", long.class)
                .orShould()
                .callMethod(UUID.class, "randomUUID")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(ThreadLocalRandom.class)
                .check(CORE);
    }

    private static String layer(String name) {
        return "dev.ledgerline.core." + name;
    }
}
