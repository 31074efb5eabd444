# Test the store, and do not guess it

## The problem

`Bucket` took the server's kind from its `Server` header, which [a proxy replaces](bugs/proxy-hid-minio.md). `Attempts` judged a failure by its status alone, and [missed those inside a 200](bugs/error-inside-a-200.md).
`StoreException` told a denial and a full store by searching a message that includes the object's name. Each was a guess that held on the servers at hand.

## What is tested, and what is assumed

`StoreCheck` runs once in each process, before its first write.

| Question | How it is answered | Until then, or if not shown |
| --- | --- | --- |
| Does a delete heed its ETag? | One with a wrong ETag must leave an object alone | Deletes are signed for 4 s |
| Do contested creates go in parts? | Only where deletes do not, and an upload in parts is refused over an existing object | A plain PUT, which the check has raced |
| Can two creates win? | Races of eight small ones, and of eight that take the way of larger objects | The store is refused |
| Are versions kept? | The check's first write is answered with a version's id, or its delete with a marker | Deletes are signed, and a later marker still changes the answer |

Going in parts only affects timing: MinIO locks a key while it waits for a PUT's body. To test that itself would take a stalled request at every start, so it follows the delete's answer.
Only the ballast still goes by the header, and only `AmazonS3` switches it off.

A failure has a `Kind`, from the status and code or from the system's reason. Text decides only for a failure that another process has passed on.
Whatever the SDK would repeat is repeated, but the repeats stay in `Attempts`, since one inside the SDK would hide that a create has met its own first attempt. The SDK follows a bucket's redirect to its region.

The direct listing and its XML reader are gone. They saved 4% of a restarted coordinator's processor time, decided where a log ends, and had never seen a reply from Amazon.

## What cannot be tested

These come from a model reviewer's reading of MinIO's source and Amazon's manual. None was run, and each is now among [the store's requirements](../docs/stores.md#s3).

- **MinIO with several pools** tests a condition in the one pool that it draws. The races catch that if two racers draw different pools at once, but not a pool that is added later.
- **MinIO without a read quorum** ignores the condition, before its fix of 24 October 2025. No request shows that on a sound server.
- **Amazon** may deny new objects for 15 minutes after versioning is first turned on. A check that meets this refuses the store, but a running process has passed its check.

## Options

| Option | Verdict |
| --- | --- |
| Upload in parts on every server but Amazon | A server that ignores the condition there would be refused, though its plain PUTs are sound |
| `NAME~id` for every table where deletes ignore conditions | It would also end a stall inside MinIO. But writers store files in `STORE/NAME` before they create the table |
| Ask MinIO's admin interface for its pools | It needs rights that no coordinator should have |

## Cost

The check takes no further round trip where deletes heed their conditions, and about five more elsewhere. A server that ignores them and is not MinIO now also takes 4 s for a store's first table, and a listing for each batch of deletes. Not timed.
