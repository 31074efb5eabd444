package dev.ledgerline.client;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Summary;
import dev.ledgerline.api.SummaryRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what an engine needs to answer counts, minima and maxima, without reading most files. */
public final class Summaries {
    private Summaries() {}

    /**
     * A complete summary whose counted rows cannot change the minima and maxima that the request names, or nothing if
     * too many files would have to be read. A bound in the log need not be a value of its file: writers cut, round and
     * loosen them. So the files with the outermost bounds are read, and only what they hold rules others out.
     *
     * @param beyond reads the files of {@link Summary#extremes}, and gives a condition that holds for any row which is further out
     */
    public static Optional<Summary> settle(
            TableClient table, SummaryRequest request, Function<List<DataFile>, String> beyond) {
        Summary summary = table.summary(request);
        if (!summary.complete()
                || (request.lowest().isEmpty() && request.highest().isEmpty())) {
            return Optional.of(summary).filter(Summary::complete);
        }
        String rivals = "(%s) AND (%s)"
                .formatted(
                        Objects.requireNonNullElse(request.where(), "TRUE"),
                        beyond.apply(filesOf(summary.extremes().stream())));
        Set<String> paths =
                filesToRead(summary).stream().map(DataFile::path).collect(Collectors.toCollection(HashSet::new));
        int listed = paths.size();
        try (Plan plan = table.plan(PlanRequest.where(rivals).at(At.version(summary.version())))) {
            for (DataFile file : plan) {
                if (paths.add(file.path()) && paths.size() > Summary.MOST_UNCOUNTED) {
                    return Optional.empty();
                }
            }
        }
        return Optional.of(
                        paths.size() == listed
                                ? summary
                                : table.summary(new SummaryRequest(
                                        request.where(),
                                        summary.version(),
                                        null,
                                        request.byPartition(),
                                        List.of(),
                                        List.of(),
                                        List.copyOf(paths),
                                        null)))
                .filter(Summary::complete);
    }

    /** The files whose rows a summary has not counted. */
    public static List<DataFile> filesToRead(Summary summary) {
        return filesOf(Stream.concat(summary.uncounted().stream(), summary.extremes().stream()));
    }

    private static List<DataFile> filesOf(Stream<Summary.ListedFile> files) {
        return files.map(file -> new DataFile(
                        file.path(),
                        file.size(),
                        file.modificationTime(),
                        file.partitionValues(),
                        null,
                        true,
                        file.root(),
                        Map.of(),
                        file.deletionVector(),
                        file.crc32c()))
                .toList();
    }
}
