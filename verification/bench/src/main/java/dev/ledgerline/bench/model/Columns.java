package dev.ledgerline.bench.model;

import java.util.ArrayList;
import java.util.List;

/** The schema: 12 whole numbers, 8 doubles, 2 decimals, 6 times and dates and 12 strings, the queried ones first. */
public final class Columns {
    public static final Column EVENT_DATE = new Column(0, "event_date", Shape.EVENT_DATE);
    public static final Column EVENT_TIME = new Column(1, "event_time", Shape.EVENT_TIME);
    public static final Column SHIPMENT_ID = new Column(2, "shipment_id", Shape.NARROW_ID);
    public static final Column TRACKING_NO = new Column(3, "tracking_no", Shape.NARROW_CODE);
    public static final Column WEIGHT_KG = new Column(4, "weight_kg", Shape.WEIGHT);

    public static final List<Column> QUERIED = List.of(EVENT_DATE, EVENT_TIME, SHIPMENT_ID, TRACKING_NO, WEIGHT_KG);

    private static final String OTHERS = """
            order_id:ID status:WORD volume_m3:MEASURE freight_cost:MONEY picked_up_at:TIME pieces:COUNT
            origin_depot:PLACE container_no:SERIAL customer_id:ID temperature_c:SENSOR due_date:DATE pallets:COUNT
            carrier:WORD latitude:MEASURE longitude:MEASURE route_id:ID destination_depot:PLACE invoice_no:SERIAL
            stop_number:COUNT expected_at:TIME insured_value:MONEY vehicle_id:ID humidity:SENSOR service:WORD
            dwell_minutes:COUNT speed_kmh:MEASURE seal_no:SERIAL driver_id:ID scanned_at:TIME postcode:PLACE
            delay_minutes:COUNT distance_km:MEASURE device_no:SERIAL scan_count:COUNT legacy_reference:UNUSED""";

    private Columns() {}

    /** The first {@code count} columns. Past 40, those that are not queried repeat under numbered names. */
    public static List<Column> first(int count) {
        List<Column> columns = new ArrayList<>(QUERIED);
        String[] others = OTHERS.split("\\s+", -1);
        for (int other = 0; columns.size() < count; other++) {
            String[] nameAndShape = others[other % others.length].split(":", -1);
            String suffix = other < others.length ? "" : "_" + (other / others.length + 1);
            columns.add(new Column(columns.size(), nameAndShape[0] + suffix, Shape.valueOf(nameAndShape[1])));
        }
        return List.copyOf(columns.subList(0, count));
    }
}
