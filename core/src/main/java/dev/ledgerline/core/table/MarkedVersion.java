package dev.ledgerline.core.table;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.log.StreamMark;
import java.util.List;

/** A version, and how far each of Iceberg's streams had got by then. */
public record MarkedVersion(TableInfo info, List<StreamMark> marks) {}
