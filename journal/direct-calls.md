# Requests to S3 without the SDK's pipeline

## The problem

A coordinator that starts with an empty disk spent 14% of its processor time on ranged GETs for plans, of which under a quarter was the HTTP client. The rest was the SDK: marshalling, endpoint rules,
interceptors and signing. The optimizing compiler took another 31%. Only a GET that repeated an earlier one within 5 s skipped that work.
An absent object's size cost a HEAD and then a GET, since a HEAD's 404 does not say whether the bucket is missing. At 256 MiB those were a tenth of a coordinator's time.

## The options

| Option | Verdict |
| --- | --- |
| Our own client and signer | The quickest, but credentials, regions, access points and proxies would all be ours. Not built |
| Leave `Range` unsigned, so that one signature serves a whole object | Helps neither the log's PUTs nor the first read of each object. Not built |
| **Take a request that the SDK has sent as a precedent** | Chosen. Others of that method get its endpoint, headers, credentials, signer and date, with their own key, range and body |

A precedent lasts 5 s. Only the usual replies are read directly. After any other the precedent is dropped, and the SDK repeats the request and explains the failure, so only requests that are harmless to repeat go this way:
GET, HEAD, and the PUT without a condition. A 503 or 429 is not repeated at once, but goes to the pacing like any other.

The log asks for a size with a GET of one byte. Data files keep the HEAD, since a GET fails on an archived object and costs a call to KMS.

## What it gained

One thread against MinIO over loopback, the third round of 700 calls, so the code is half warm. Three runs of each build, side by side on a busy machine.

| Processor ms; kB allocated | Before | After |
| --- | --- | --- |
| A range not read before | 1.97 to 1.99; 72 | 0.84 to 1.03; 36 |
| A PUT of 4 KiB | 1.65 to 1.80; 108 | 0.74 to 1.05; 73 |
| The size of an absent object of the log, each name asked three times | 2.94 to 3.64; 199 | 0.34 to 0.59; 33 |
| The same absent object again | 0.29 to 0.36; 28 | 0.31 to 0.59; 28 |

The last row takes the same way in both builds, and is no better. What is left is Apache's client, whose allocations are spread over dozens of places, and the SDK's signer. Conditional creates still use the pipeline.
Amazon's own service has not been tried.

## Listings

In the fault check at 256 MiB, listings still took 8.6% of a coordinator's processor time and about 15% of its allocation. The GET that confirms an absent data file took 2.6 and 4.5%. Both now follow a precedent.

A listing's reply is read by `PlainXml`, which knows only elements, text and escaped quotation marks. A listing decides where a log ends, so anything else is asked for again through the SDK, and one rule says for both when a page is whole.
After eight such replies in a row, a bucket's listings are left to the SDK.

In the seconds after a restart, listings took 8.6% of the processor time before and 4.2% after, in one profile each. Only MinIO's replies have been tried.
