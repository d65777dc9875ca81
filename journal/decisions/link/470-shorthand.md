# 470. Shorthand: each message as its differences from a confirmed one

## The problem

Tracing the slowest links, we found about 100 bytes of envelope around a familiar question's 55 of names and values, and that envelopes × 0.3 would take a simulated p99 from 5.1 to 3.4 s.

**The simulation had left out over half of a real reply.** A real standing has the coverage, the tip's digest, and each moving producer's name twice, with its claim.
Charging for those took a slowest link's way up from 695 to 758 KB, and the refusals from 25 to 39 of 781 (everyday benchmark, cold, seed 4701).

## What must be said

| | Down | Up |
| --- | --- | --- |
| any call | the time, 2 bytes | the seq and the time, 3 |
| after a batch | | the tip's digest and the claim's sums, 24 bytes that nothing predicts |
| a familiar read | which view, and which pin: 2 | the report's digest and the total: 11 |
| a first-time read | its prefix, and about 6 of limits | the same |

So the floor is about 4 down and 14 up, or 38 after a batch. The 24 bytes are what lets a replayed disk prove that it holds an answer's batches, so they stay.

## Options

| Option | Why it lost, or won |
| --- | --- |
| Handles for selections and bases, and a short form of each field of the standing | Each is a new way for a mark to be wrong, and each new field of an ask would need one. Not built. |
| A short base, checked only by the reply's digest | A wrong match garbles a report, and costs a round. Not built. |
| One digest for a call | Saves nothing for a call of one read. One stranger would garble every read of a dashboard, and finding strangers needs each report's own. Not built. |
| A ring of the last few thousand calls as templates | A byte less than slots, but over 1 MB at a branch, and one slow call holds the whole ring. Not built. |
| **A lossless difference of protobuf's bytes, from templates in slots** | The reader gets the very message, so marks, stamps and tips are untouched. It needs no fallback, since slots end with their connection and only the coordinator assigns them. |

It works on field numbers and wire types, not on a schema, so a field that the other end does not know passes through. A schema's indexes would have saved a byte for each new field, and tied the format to the build.

## What it gains alone

[The sizes of single calls](../../../docs/internals/wire.md#shorthand) are 14 bytes down and 13 or 50 up, for 73 and 51 or 116. The 10 bytes above the floor on the way down are the serial, four slots and the two masks.

| Everyday benchmark, simulated, cold, seed 4701 | Before | After |
| --- | --- | --- |
| a slowest link's envelopes, down and up, KB | 49, 65 | 20, 31 |
| all its bytes, with copies | 460, 758 | 403, 706 |
| refused, of 781 | 39 | 28 |
| p90; p99 of the rest, s | 9.9; 21.3 | 8.2; 19.6 |

That is × 0.44, not the × 0.3 that we hoped for, and one seed. **We guessed wrong about its worth:** at full size envelopes are a tenth of the bytes, and names and ceilings decide the tail.

## What it costs

- A call's coding takes a coordinator 21 µs, not 11, on a loaded machine (`BenchmarkShorthand`). Keeping fields in order of message, to spare a sort, gained nothing that we could measure.
- Templates take about 17 KB for a mean link [calculated], so a connection is now reckoned at 48 KB, not 32. Fast links get few slots.

`TestShorthandGivesTheVeryMessagesInAnyHistory` varies every field by reflection while calls are lost, repeated, overtaken and given up. Breaking any of five lines that keep the rules makes it fail.
Its first version stopped only four late requests in 6,495 calls, so calls that are given up now come back up to 200 steps later.

## One version

The hello had a range of protocol versions, and the link a name. Now the name is the only version. A coordinator of `bae4d86b` therefore cannot learn why a newer branch hangs up, and only the branch says so.
Offering five names put a hello with a stamp into another packet in 23 dials of 150, so a branch offers only the last release's beside the present one. A coordinator still knows them all.
