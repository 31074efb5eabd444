package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.table.TableStatus;
import java.util.Map;
import java.util.Set;

/** What a reader may rely on. */
final class ReadPromises {
    private ReadPromises() {}

    record AReadSeesExactlyItsVersion(Truth truth) implements Promise {
        @Override
        public void served(Read read, long version, Map<String, Long> files) {
            assertThat(read.asked()).isIn(null, version);
            assertThat(version).as("a durable version").isLessThanOrEqualTo(truth.model.version());
            assertThat(files).as("version %d", version).isEqualTo(truth.model.at(version));
        }
    }

    /** Stricter than promised: it counts every version that any coordinator held, whether or not it had told anyone. */
    record VersionsNeverGoBackwards(Truth truth) implements Promise {
        @Override
        public void served(Read read, long version, Map<String, Long> files) {
            if (read.asked() == null) {
                assertThat(version).isGreaterThanOrEqualTo(read.versionWhenSent());
            }
        }

        @Override
        public void refused(Read read, LedgerlineException refusal) {
            if (refusal.code() == ErrorCode.NOT_FOUND) {
                assertThat(read.asked()).as(refusal.detail()).isGreaterThan(read.versionWhenSent());
            }
        }
    }

    record NoPowerCutTakesBackWhatACoordinatorKnows(World world) implements Promise {
        @Override
        public void afterStep() {
            for (Network.Coordinator coordinator : world.network.coordinators()) {
                for (TableStatus table : coordinator.ledger().status()) {
                    if (table.name().equals(TableFixture.NAME) && table.version() > world.truth.model.version()) {
                        throw new AssertionError(coordinator.machine().address + " is at version " + table.version());
                    }
                }
            }
        }
    }

    record ARetainedVersionStaysReadable(Truth truth) implements Promise {
        @Override
        public void refused(Read read, LedgerlineException refusal) {
            if (refusal.code() == ErrorCode.VERSION_EXPIRED) {
                assertThat(read.asked() != null
                                && truth.mayHaveExpired(
                                        read.asked(), read.trueMillis().getAsLong()))
                        .as(refusal.detail())
                        .isTrue();
            }
        }
    }

    record OnlyLostDataIsCalledCorrupt(Truth truth) implements Promise {
        @Override
        public void refused(LedgerlineException refusal) {
            if (Set.of(ErrorCode.CORRUPT, ErrorCode.INTERNAL, ErrorCode.BAD_REQUEST, ErrorCode.TOO_LARGE)
                    .contains(refusal.code())) {
                throw new AssertionError("A sound request got " + refusal.code(), refusal);
            }
        }
    }

    record VacuumDeletesOnlyWhatNobodyCanRead(Truth truth) implements Promise {
        @Override
        public void landed(Truth.Version version) {
            assertThat(version.edit().adds().keySet())
                    .as("paths of version %d that a late delete may take", version.number())
                    .noneMatch(truth.doomed::contains);
        }

        @Override
        public void deleting(String dataFile) {
            long last = lastListing(truth, dataFile);
            assertThat(truth.mayHaveExpired(last))
                    .as("%s is in version %d", dataFile, last)
                    .isTrue();
        }

        @Override
        public void served(Read read, long version, Map<String, Long> files) {
            assertThat(version).as("a version whose files all exist").isGreaterThan(read.vacuumedWhenSent());
        }
    }

    record ACommitNamesNoFileThatVacuumDeleted(World world) implements Promise {
        @Override
        public void landed(Truth.Version version) {
            if (version.write().storedItsFiles) {
                assertThat(version.edit().adds().keySet())
                        .as("files of version %d", version.number())
                        .allMatch(path -> world.store.objects().size(TableFixture.NAME + "/" + path) >= 0);
            }
        }
    }

    static long lastListing(Truth truth, String dataFile) {
        long version = truth.model.version();
        while (!truth.model.at(version).containsKey(dataFile)) {
            version--;
        }
        return version;
    }
}
