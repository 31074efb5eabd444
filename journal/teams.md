# Namespaces, limited admins and comments

**The problem.** In a trial, a team that added a column had to be able to drop every table. Spark needed dotted names in quotes, and the status page showed the first 100 tables by name, with one coordinator's rates.

| Choice | Instead of | Why |
| --- | --- | --- |
| A namespace is the name before its last dot, and nothing stores it | A separator of its own, with records in the catalog | Tokens' `finance.*`, folders and 0.4.0's dotted tables all keep working. The price is `default.x`, which can mean two tables and costs a look-up |
| Spark's connector notes each spelling of a table, and renews the caches of all | Rewriting names to one spelling in the analyzer | Spark matches caches by name in several commands, which a rule would have to follow |
| A limited admin is refused on `/internal/`, and is never shown to peers | Checking only the table in the path | A peer's message carries its own sender, and would let the token act as any other |
| It cannot give a table a `root` | | Workers would read another team's files for it |
| Comments are a property and field metadata, and change no schema id | One more kind of column change | That would count as a revision, which stops streams. A sequencer of 0.4.0 passes the new field over, so the receiver checks the version that was made |
| Members are asked for their rates while somebody looks | Putting rates into greetings | Greetings stay small and compatible, and an unwatched cluster pays nothing |
| The page searches and ranks all names itself, and describes 25, three at a time | Describing 100 at once | A browser has six connections, so requests timed out in its queue and sound tables read "No answer" |

The page first listed the tables every five seconds. A listing of 20,000 takes some 250 requests, so the pause now grows with their number.

A limited token still learns the cluster's total rate of commits from `Ledgerline-Sequencing`, by which clients choose a coordinator.
