package dev.ledgerline.ingest;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A broker, and a Kafka Connect worker with Iceberg's sink. */
final class Kafka {
    private static final String OTHERS_JARS = ".*flink.*";

    private final Site site;
    private final String broker;
    private final String worker;

    Kafka(Site site) throws IOException, InterruptedException {
        this.site = site;
        broker = site.freeAddress();
        worker = site.freeAddress();
        String settings = write("broker.properties", """
                process.roles=broker,controller
                node.id=1
                controller.quorum.voters=1@%2$s
                listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
                controller.listener.names=CONTROLLER
                log.dirs=%3$s
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.num.partitions=1
                transaction.state.log.min.isr=1
                group.initial.rebalance.delay.ms=0
                """.formatted(broker, site.freeAddress(), site.file("kafka")));
        site.run(Site.java(
                OTHERS_JARS, "kafka.tools.StorageTool", "format", "-t", "AAAAAAAAAAAAAAAAAAAAAw", "-c", settings));
        site.start("broker", Site.java(OTHERS_JARS, "kafka.Kafka", settings));
    }

    Program startSink(Map<String, String> catalog) throws IOException {
        String ofWorker = write("worker.properties", """
                bootstrap.servers=%s
                listeners=http://%s
                key.converter=org.apache.kafka.connect.storage.StringConverter
                value.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter.schemas.enable=false
                offset.flush.interval.ms=500
                offset.storage.file.filename=%s
                plugin.discovery=service_load
                consumer.enable.metrics.push=false
                consumer.session.timeout.ms=6000
                consumer.heartbeat.interval.ms=1000
                """.formatted(broker, worker, site.file("offsets")));
        String ofCatalog = catalog.entrySet().stream()
                .map(entry -> "iceberg.catalog." + entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining("\n"));
        String ofSink = write("sink.properties", """
                name=sink
                connector.class=org.apache.iceberg.connect.IcebergSinkConnector
                topics=events
                iceberg.tables=default.events
                iceberg.control.commit.interval-ms=1000
                iceberg.control.commit.timeout-ms=5000
                iceberg.kafka.auto.offset.reset=earliest
                iceberg.kafka.enable.metrics.push=false
                iceberg.kafka.session.timeout.ms=6000
                iceberg.kafka.heartbeat.interval.ms=1000
                """ + ofCatalog);
        return site.start(
                "connect", Site.java(OTHERS_JARS, "org.apache.kafka.connect.cli.ConnectStandalone", ofWorker, ofSink));
    }

    /** Kafka Connect leaves a task stopped once a commit has failed. */
    void restartFailedTasks() throws InterruptedException {
        site.send("POST", worker + "/connectors/sink/restart?includeTasks=true&onlyFailed=true", "");
    }

    void produce(int events) throws Exception {
        try (var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", broker, "enable.metrics.push", false),
                new StringSerializer(),
                new StringSerializer())) {
            for (int id = 0; id < events; id++) {
                producer.send(new ProducerRecord<>("events", event(id))).get(3, TimeUnit.MINUTES);
                Thread.sleep(1000 / IngestTest.EVENTS_PER_SECOND);
            }
        }
    }

    private static String event(int id) {
        String seal = Base64.getEncoder().encodeToString(Integer.toString(id).getBytes(StandardCharsets.UTF_8));
        return """
                {"source":"kafka","id":%1$d,"day":%2$d,"ok":%3$b,"tiny":%4$d,"small":%5$d,"whole":%1$d,"ratio":%6$s,"kg":%7$s,
                 "fee":"%8$s","seen":%1$d,"clock":%1$d,"seal":"%9$s","box":{"width":%1$d},"tags":["kafka"],"extras":{"k":%1$d}}
                """.formatted(
                id, id % 2, id % 2 == 0, id % 100, id % 1000, id / 2d, id / 4d, BigDecimal.valueOf(id, 2), seal);
    }

    private String write(String name, String content) throws IOException {
        return Files.writeString(site.file(name), content).toString();
    }
}
