package dev.ledgerline.core.table;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.log.StreamMark;
import dev.ledgerline.core.write.commit.StockAppend;
import java.util.Map;

/** A version, and how far each of Iceberg's streams had got by then. */
public record MarkedVersion(TableInfo info, Map<String, StreamMark> marksByApp) {
    public KafkaSinks sinks() {
        return new KafkaSinks(marksByApp);
    }

    public boolean takesAppends() {
        return StockAppend.isAllowedBy(info);
    }
}
