# Forecasts

[Compiled slices](compiling-slices.md) gained little, because looking pages up and reading the program's tables then cost more than the steps had. And [stamps in the future](looking-far-ahead.md#how-a-page-is-kept) guessed when a thread would
get to a page, so a wrong guess clogged the cache. We rebuilt both, and [the manual](../docs/internals/runahead.md#continuous-runahead) has the design.

| Single runs at 25% on a busy host: seconds, thousands of pages fetched | Before | After |
|---|---|---|
| PageRank | 41.3, 4,762 | 23.9, 3,528 |
| sort | 43.2, 4,099 | 20.6, 2,125 |
