/** What stands between processes in a benchmark: a relay that slows an S3 server, and gates that cut connections. */
package dev.ledgerline.bench.relay;
