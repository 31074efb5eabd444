package dev.ledgerline.bench.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.model.TableSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that one or more load generators saw in a run. On disk it is JSON Lines: the header, then an observation a line.
 *
 * @param earlier the history of the run that this one continues, if there is one and it has been read too
 */
public record History(
        Header header,
        List<Observation> observations,
        @Nullable History earlier) {
    /**
     * What a run was. The load began at {@code baseVersion}, which holds the files that the {@code earlier} run left,
     * or else those that {@code synth} left.
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Header(
            TableSpec table,
            LoadSettings load,
            long baseVersion,
            @Nullable Header earlier) {
        public Header {
            if (earlier != null
                    && (!earlier.table().equals(table)
                            || earlier.baseVersion() > baseVersion
                            || earlier.load().filesPerCommit() != load.filesPerCommit()
                            || Double.isInfinite(earlier.load().commitRate()))) {
                throw LedgerlineException.badRequest("A run can continue only the last one on the same table,"
                        + " with the same --files-per-commit, and only if that had a finite --commit-rate.");
            }
        }

        public Header(TableSpec table, LoadSettings load, long baseVersion) {
            this(table, load, baseVersion, null);
        }
    }

    public History(Header header, List<Observation> observations) {
        this(header, observations, null);
    }

    /** The runs so far, oldest first. */
    List<History> runs() {
        List<History> runs = new ArrayList<>(earlier == null ? List.of() : earlier.runs());
        runs.add(this);
        return runs;
    }

    public List<Observation> answered(RequestClass type) {
        return observations.stream()
                .filter(observation -> observation.type() == type && observation.succeeded())
                .toList();
    }

    public void writeTo(Path file) {
        try (SequenceWriter lines =
                Json.mapper().writer().withRootValueSeparator("\n").writeValues(file.toFile())) {
            lines.write(header).writeAll(observations);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads and joins the histories of a run's load generators, and those of the runs that it continues. */
    public static History read(List<Path> files) {
        Map<Header, List<Observation>> byRun = new LinkedHashMap<>();
        files.stream().map(History::read).forEach(shard -> byRun.computeIfAbsent(
                        shard.header(), first -> new ArrayList<>())
                .addAll(shard.observations()));
        Set<Header> last = new LinkedHashSet<>(byRun.keySet());
        byRun.keySet().forEach(run -> last.remove(run.earlier()));
        if (last.size() > 1) {
            throw LedgerlineException.badRequest(
                    "These histories are not of one run, or of runs that continue each other: " + last
                            + ". Give every shard the same options.");
        }
        return join(last.iterator().next(), byRun);
    }

    private static History join(Header run, Map<Header, List<Observation>> byRun) {
        List<Observation> observations = byRun.get(run);
        if (observations == null) {
            throw LedgerlineException.badRequest(
                    "Add the histories of the earlier run, which began at version " + run.baseVersion() + ".");
        }
        return new History(run, observations, run.earlier() == null ? null : join(run.earlier(), byRun));
    }

    /** One load generator's, without those of earlier runs. */
    public static History read(Path file) {
        try (var parser = Json.mapper().createParser(file.toFile())) {
            Header header = Json.mapper().readValue(parser, Header.class);
            MappingIterator<Observation> lines = Json.mapper().readValues(parser, Observation.class);
            return new History(header, lines.readAll());
        } catch (IOException e) {
            throw LedgerlineException.badRequest("Cannot read the history " + file + ": " + e.getMessage());
        }
    }
}
