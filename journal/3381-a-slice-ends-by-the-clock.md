# 3381. A slice ends by the clock

## The problem

Work is counted in prices, so that a simulation repeats and nobody pays for a pause of the process. But a slice also *ended* only by its price. Whatever lacked one kept a core for as long as it took:
4 s for a sort by long JSON, and 11 s for averages of long numbers. The meter of [2541](2541-no-round-waits-for-a-large-change.md) corrects a price only after the slice, and only by eight times.

## The choice

- **The clock ends a slice** at twice its length, which is a millisecond. A view looks at the clock after each 32 units of work, and at once after a row of over 16 KiB. Other tasks look after each 12 µs of their prices, so a small one never does.
- **Time is charged** once two slices in a row have overrun: half of the shorter one's. One alone may have met a pause of the process.
- **Sorts can pause.** Each comparison of rows, and each computed cell, goes through the meter that tests already had.

| option | why it lost |
|---|---|
| only more prices | The next costly function would stall everybody again. |
| only the clock | A sort had no point at which to look. A simulation would not see the cost either. |
| a look at the clock for each row | It costs about a sixth of reading one. |
| preempting from a timer | A coroutine can only yield by itself. |

## The prices, measured

`BenchmarkPrices` opens each query on values at their limits, and divides its time by its price. The longest slice is from a run with the clock. The machine was shared, and busy.

| query | values | time, ms | time / price | longest slice, ms |
|---|---|--:|--:|--:|
| a scan | 50,000 short rows | 10 | 0.5 | 0.5 |
| a sort | the same | 16 | 0.6 | 2 |
| a sort in Levada's order of text | 50,000 of 40 bytes | 49 | 1.7 | 57, which loads that order's tables once |
| the same | 20 of 1 MiB | 17 | 0.05 | 3 |
| the least of such text | the same | 24 | 1.3 | 2 |
| groups of text | the same | 29 | 1.6 | 4 |
| the same, in Levada's order | the same | 896 | 1.4 | 57 |
| `ilike` that nearly matches everywhere | the same | 1,004 | 1.9 | 2 |
| a sort of numbers | 60 of 147,000 digits | 71 | 1.1 | 6 |
| a sum | 50,000 of 12 digits | 12 | 0.6 | 1 |
| a sum | 4,000 different scales | 150 | 1.0 | 4 |
| groups by their average | 20,000 of 12 digits | 84 | 1.5 | 4 |
| groups by their sum | 5 of 147,000 digits | 283 | 1.3 | 45 |
| groups by their average | the same | 571 | 1.3 | 77 |
| a sort by a product | 50,000 | 48 | 1.5 | 2 |
| a sort by 15 quotients | 1,000 of 90 digits | 509 | 3.7 | 13 |
| a sort by JSON text with one start | 20 of 1 MB | 432 | 1.5 | 4 |
| a sort by the last of 100,000 JSON fields | the same | 106 | 3.1 | 6 |
| a sum of that field | the same | 96 | 3.1 | 11 |
| a test of that field | the same | 95 | 1.5 | 6 |

The first measurement found four more wrong prices. A quotient took 110 times its price, a rank's key in Levada's order of text 18 times, and dense JSON 13 times. Our own new price for printing a sum was 600 times too high for many scales, since it added up their lengths.
The meter makes up what is still beyond twice. Long collated text is priced for its worst case, in which no start is equal byte for byte.

What cannot pause is one operation on one value. That is 77 ms for the average of numbers at Postgres's limit, 5 ms for each megabyte of JSON, and 45 ms for each megabyte of a rank in Levada's order of text.
A client can write 2 MiB. A backend can store 32 MiB in one value, and to rank groups by such a text would keep a core for over a second.

## What it costs

The first version read the clock at every report of work, and its benchmarks were 6 to 18% slower, within much noise. These are of the present one, with the change for time zones: the median and the range of seven alternating runs, on four cores of a busy machine.

| | before | after |
|---|--:|--:|
| `BenchmarkOpeningViews`, ms | 191 (143 to 221) | 174 (129 to 225) |
| `BenchmarkRepairingViews`, ms | 47 (28 to 53) | 42 (35 to 47) |
| a commit to 100 clients, µs | 216 (193 to 239) | 213 (184 to 237) |
| a commit to a list of 100, µs | 16.6 (15.4 to 20.8) | 15.3 (14.0 to 19.0) |

No difference shows beyond that noise.
