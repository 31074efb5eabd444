# The main job at full size, on each store

Changes had been timed on small tables and busy machines. These runs had 60M files and a machine of their own; [performance](../docs/performance.md#method) has the method.
Each build wrote its own table and ran its own load generator. Every answer was right. "Starved" is how long the machine waited for its host's processors.

## On a directory

| build and layout, in order | small plans p99 | commits p50; p99 | older p99 | merge; its commit, s | RSS, MiB | starved, s |
| --- | --- | --- | --- | --- | --- | --- |
| `e138fde1`, flat | 21.9 | 4.6; 22.3 | 25 | 8.1; 0.86 | 900 | 29 |
| `e138fde1`, hashed | 17.9 | 6.0; 22.3 | 30 | 7.4; 0.59 | 897 | 45 |
| `f3ecdf3`, dated | 205 | 4.8; 39 | 279 | 7.5; 2.30 | 875 | 14 |
| *another machine, all dated* | | | | | | |
| `307fced9` | 95 | 8.7; 42 | 248 | 6.6; 0.79 | 885 | 0.3 |
| `7026d3df` | 21.6 | 6.0; 24.2 | 42 | 9.6; 1.97 | 901 | 1.7 |
| `307fced9` | 70 | 9.3; 40 | 105 | 6.0; 0.55 | 882 | 1.0 |
| `7026d3df` | 21.4 | 6.0; 23.2 | 46 | 10.0; 1.97 | 918 | 7.5 |
| `307fced9` | 120 | 10.6; 49 | 214 | 8.0; 0.66 | 875 | 4.8 with the next |
| `7026d3df` | 26.4 | 6.1; 23.6 | 37 | 9.8; 2.10 | 901 | |

The merge's commit grew by over a second after `e138fde1`. The suspect is its [new wait for the results' indexes](merges-on-the-members.md), but that was not traced.
In every run, one commit between seconds 50 and 70 took 145 to 360 ms, in the old builds too. Its cause is unknown.

## On the relayed stores

At `a198f88b`, MinIO used up to 2.8 cores, the relay 1.3 and the load 2.8, so the rig had room. Waits settled only at about second 120, and by the end each member held all 11.8 GiB.
The slowest plans mostly waited for their proof. In one of three distant runs with a merge, plans for an id or a range just after its commit waited about 700 ms for the store and 455 for a permit.

The job with scattered keys on a directory did not run: a limit of seven minutes ended `synth` at 97%.
