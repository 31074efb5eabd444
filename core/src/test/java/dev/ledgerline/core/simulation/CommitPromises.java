package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.table.Model;
import dev.ledgerline.core.table.Model.Edit;
import java.util.Collections;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a writer may rely on. */
final class CommitPromises {
    private CommitPromises() {}

    record AnAcknowledgedCommitIsDurable(Truth truth) implements Promise {
        @Override
        public void acknowledged(Write.Attempt attempt, long version) {
            if (!attempt.write.skipped) {
                assertThat(attempt.write.versions).as(attempt.author).contains(version);
            }
        }
    }

    /** That goes for a repeat too. A copy of a slot that a fence has left out does not count. */
    record AnAcknowledgedCommitHasASecondRecord(Truth truth) implements Promise {
        @Override
        public void acknowledged(Write.Attempt attempt, long version) {
            if (!attempt.write.skipped) {
                assertThat(truth.hasSecondRecord(version)).as(attempt.author).isTrue();
            }
        }
    }

    record ACommitAppearsOnce(Truth truth) implements Promise {
        @Override
        public void landed(Truth.Version version) {
            if (!truth.mayBeForgotten(version.write()) || version.write().merge != null) {
                assertThat(version.write().versions).as(version.write().name).isEmpty();
            }
        }

        @Override
        public void refused(Write.Attempt attempt, LedgerlineException refusal) {
            if (attempt.isRepeat && !truth.mayBeForgotten(attempt.write)) {
                assertThat(refusal.code())
                        .as("the repeat %s: %s", attempt.author, refusal.detail())
                        .isIn(ErrorCode.BUSY, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.CORRUPT);
            }
        }
    }

    record ACommitIsWholeAndTakesTheNextVersion(Truth truth) implements Promise {
        @Override
        public void landed(Truth.Version version) {
            Write write = version.write();
            assertThat(version.number()).isEqualTo(truth.model.version() + 1);
            assertThat(write.options.version()).isIn(null, version.number());
            assertThat(truth.model.newest().keySet().containsAll(version.edit().removes()))
                    .as("version %d removes only live paths", version.number())
                    .isTrue();
            if (write.restored == null && write.merge == null) {
                assertThat(version.edit()).isEqualTo(write.edit);
            }
        }
    }

    record ARefusedRequestWritesNothing(Truth truth) implements Promise {
        @Override
        public void landed(Truth.Version version) {
            requireSender(version);
        }

        @Override
        public void refused(Write.Attempt attempt, LedgerlineException refusal) {
            attempt.write.versions.forEach(number -> requireSender(truth.version(number)));
        }

        private void requireSender(Truth.Version version) {
            if (!truth.mayBeForgotten(version.write())) {
                String author = version.commit().author();
                assertThat(version.write().attempts.stream()
                                .anyMatch(attempt -> attempt.author.equals(author) && !attempt.refused))
                        .as("version %d comes from %s, which must not have been refused", version.number(), author)
                        .isTrue();
            }
        }
    }

    /** It lasts, too: a later copy gets it for the cause that an earlier one had, and never lands. */
    record AConflictHasACause(Truth truth) implements Promise {
        private static final Pattern REPEATED = Pattern.compile("was refused at version (\\d+)");

        @Override
        public void landed(Truth.Version version) {
            Write write = version.write();
            assertThat(write.conflicted && write.keyed && !truth.mayBeForgotten(write))
                    .as("%s lands after a conflict", write.name)
                    .isFalse();
        }

        @Override
        public void refused(Write.Attempt attempt, LedgerlineException refusal) {
            Write write = attempt.write;
            if (refusal.code() != ErrorCode.CONFLICT) {
                return;
            }
            long current = refusal.currentVersion().orElseThrow();
            assertThat(current).isBetween(attempt.versionWhenSent, truth.model.version());
            write.conflicted = true;
            Matcher repeated = REPEATED.matcher(refusal.detail());
            if (repeated.find()) {
                // Without a key or a merge's id, only a copy of this very attempt shares its refusal.
                long earliest = write.keyed || write.merge != null ? write.versionWhenSent : attempt.versionWhenSent;
                assertThat(Long.parseLong(repeated.group(1))).isBetween(earliest, current);
                current = Long.parseLong(repeated.group(1));
            }
            boolean hasCause = write.merge != null
                    || write.restored != null
                    || (write.options.version() != null && write.options.version() != current + 1)
                    || !truth.model.at(current).keySet().containsAll(write.edit.removes())
                    || (truth.counts().containsKey("Claimed") && revivesAPath(write.edit))
                    || MergePromises.isOutdated(truth, write, write.edit);
            assertThat(hasCause).as("%s: %s", attempt.author, refusal.detail()).isTrue();
        }

        private boolean revivesAPath(Edit edit) {
            return truth.versionsAfter(0).stream()
                    .anyMatch(version -> !Collections.disjoint(
                            version.edit().removes(), edit.adds().keySet()));
        }
    }

    record AnEpochIsSkippedExactlyIfTheTableHasIt(Truth truth) implements Promise {
        @Override
        public void landed(Truth.Version version) {
            Write write = version.write();
            if (write.options.app() != null) {
                assertThat(write.options.epoch()).as(write.name).isGreaterThan(last(write, truth.model.version()));
                assertThat(write.skipped && !truth.mayBeForgotten(write))
                        .as("%s lands after it was skipped", write.name)
                        .isFalse();
            }
        }

        @Override
        public void skipped(Write write, long version) {
            assertThat(version).isBetween(write.versionWhenSent, truth.model.version());
            assertThat(write.options.epoch()).as(write.name).isLessThanOrEqualTo(last(write, version));
            if (!truth.mayBeForgotten(write)) {
                assertThat(write.versions).as(write.name).isEmpty();
            }
        }

        private long last(Write write, long version) {
            return truth.epochsAt(version).getOrDefault(write.options.app(), -1L);
        }
    }

    /** Whatever raced with it. */
    record ARestoreBringsItsVersionBack(Truth truth) implements Promise {
        @Override
        public void landed(Truth.Version version) {
            Write write = version.write();
            if (write.restored != null) {
                truth.count(version.number() > write.versionWhenSent + 1 ? "restore raced" : "restore alone");
                assertThat(Model.applied(truth.model.newest(), version.edit()))
                        .as("version %d restores %d", version.number(), write.restored)
                        .isEqualTo(truth.model.at(write.restored));
            }
        }
    }
}
