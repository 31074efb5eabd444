# Reading a condition's SQL

## The problem

JSqlParser took 0.73 ms of a small plan's own 3 ms at 50 plans a second, and 5% of a saturated coordinator. Its grammar is for whole statements of many dialects,
and tries dozens of productions for each value. At that rate the compiler never finishes with it.

Around it stood 570 lines that hid signs from its tokeniser, lifted values out of lists, turned its keywords back into names, and reached into a private table to save 4 MB.
Three bugs had come from its dialect: `//` began a comment, a name could hold no line break, and `\''` ended a string.

## Options

| Option | Why, or why not |
| --- | --- |
| Keep parsed conditions by their text | Each plan has other literals |
| Keep them by their shape, and fill the literals in | Needs a second tokeniser that must agree with the first |
| A quick reader for common forms, and the library for the rest | Two readers of one language |
| Calcite, or Trino's parser | 28 MB; Java 25 |
| **Recursive descent over the documented grammar** | Chosen. It is about as long as the code that adapted the library |

## Numbers

Four of the main job's conditions in turn, on one thread of a busy machine, one run each.

| | JSqlParser | Own |
| --- | --- | --- |
| The first, in ms | 657 | 43 |
| Each of the next 1,000, in µs | 1,086 | 72 |
| Of the next 4,000 | 525 | 11 |
| After 55,000 | 57 | 4 |

## The same language

Both readers were given 60,000 random conditions, made of some 40 kinds of name, 55 of literal, and every operator, with comments and forms of other dialects among them.
33,622 gave equal expressions, and 23,625 were refused by both. The first attempt had missed `LIKE BINARY`, `IN ((KEY_SET(…)))`, and a column named `interval` before `&&`.
The rest are now read, such as `+-1`, or `0x61` as a name, which binding then refuses. The library had put `day` and `year` in capitals.
