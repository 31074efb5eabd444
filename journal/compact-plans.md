# Compact plans

## The problem

A file takes 184 bytes as JSON and 123 as plain Arrow, so a link of 75 MB/s carries 0.4M or 0.6M a second. The target of 2M allows 37.5 bytes. A UUID, a size and a time hold about 24.

| option | bytes a file | verdict |
| --- | --- | --- |
| Arrow's own zstd | not tried | Arrow for Java needs another module for it, and it would cost more time than all the rest |
| The prototype: a known template and a UUID of 16 bytes | 38 | Only for one UUID in a path, and just over the limit |
| Size and time both as 32-bit offsets | 30 | Every reader wants the size, and should get it plain |
| **Templates that each batch learns, the digits that differ, and the time as an offset** | 33.7 | Chosen |

Paths of one length that differ only in lowercase hexadecimal digits share a template, and only the digits that do differ are sent. That covers UUIDs, hashes and counters, in any number and place.
Any other path shares its start and its end with the others of its partition, so names in base 62 gain less. A plan with a partition for each file takes about as much as JSON.

Chunks are encoded in parallel, so each brings its own dictionary. pyarrow and Arrow for Java read that. A template is JSON text because runs keep partition values as such.
It has a media type of its own, so the plain reply is as it was. The Java client reads six flatbuffer fields itself, since an Arrow dependency would meet Spark's.

## What it gained

All 3M files of `synth`'s dated table to `curl` on loopback, from a warm coordinator on four cores, at a load average of 30 to 95. Medians of three seconds, twice:

| | bytes a file | first byte, ms | M files/s | ns of processor a file |
| --- | --- | --- | --- | --- |
| JSON | 183.6 | 5 | 11.2, 11.5 | 271 |
| plain Arrow | 123.4 | 5 to 6 | 15.6, 17.5 | 177, 196 |
| compact, first build | 33.7 | 10 | 11.0, 12.5 | 230, 252 |
| compact, a path checked in one pass | 33.7 | 8 to 9 | 13.1, 14.4 | 200, 212 |

By its size, 75 MB/s carries 2.2M files a second; no such link was tried. On loopback it stays below plain Arrow and the target of 15M.
`bench large-plans` at this size gave only 4 to 5M in any format, since its days have 150,000 files and the code is still being compiled.

Arrow has no place for an `error` line. So a `Plan` that gives up asks once more, and a coordinator that met lasting damage then names it.

## Named columns

No reader of the project asked for statistics that it did not use: `query`, `merge` and Spark ask for none, and `verify --data` checks all. The Iceberg catalog decoded a block of counts and partition values
for each scattered file, and now decodes its row.
