# One record with an empty partition value stopped Kafka Connect for good

Open by default. The operator now has a way on.

**Found by** an independent model tester.

**How it showed.** 61 of 410 records arrived, also after a restart. So it went with 40000 in a `short` column.

**Cause.** Iceberg's schema cannot state these rules, so the writer learns of them only at its commit, and then sends the same file for good.

**What was weighed.**

| Option | Why not |
| --- | --- |
| Store `""` as a partition value | Every released client and the API take it for null |
| Commit it as null | It changes a value, and the file would then contradict its entry |
| Refuse `iceberg.appends` with text partitions, `byte` or `short` | It stops streams that work |
| Always leave the file out | It drops records unasked, and a file with one bad `short` has sound rows too |

**Fix.** The refusal names the file and the property `iceberg.skipUnfitFiles`. With it, Flink's and Kafka Connect's commits land without their unfit files, which the coordinator logs. Other writers can write anew, and are still refused, as is a missing file.

**Test.** `test_a_streams_unfit_files_are_left_out_only_if_the_table_says_so`, and the expected failure `test_an_empty_partition_value_is_appended`.
