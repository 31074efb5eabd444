package dev.ledgerline.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of the data files that Ledgerline's writers have stored and not committed.
 *
 * @param next asks for those that follow. Null if none do
 */
public record UncommittedFiles(List<String> paths, @Nullable String next) {}
