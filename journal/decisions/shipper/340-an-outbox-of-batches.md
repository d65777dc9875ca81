# 340. An outbox of finished batches

## The problem

The outbox of `bae4d86b` kept only which bytes of the log each batch was made of. Three faults followed.

- Reading waited for the branch, so rotation could outrun a shipper whose branch was down.
- A replay needed the rotated files, and every earlier parser.
- bbolt checks no page. Of 21 flipped bits, one turned 120 requests into an exact 220, and three made the shipper panic.

## Options

Only the chosen ones were built. The others were rejected on paper.

| Question | Option | Verdict |
| --- | --- | --- |
| Where do batches go? | bbolt, with a sum in each value | A damaged page still panics, and the file never shrinks. |
| | Segments of checksummed frames | Chosen. Damage costs one batch, and trimming deletes a file. |
| Where does the state go? | In the last frame | A flipped bit there looks like a torn write. Going back one commit reuses a number that was sent. |
| | A file that is renamed into place | A full disk then stops the sender, whose progress alone frees room. |
| | Two copies, overwritten in turn | Chosen. One damaged copy costs nothing. |
| What is sent first after a start? | The newest batch | After a backlog, the branch takes the skipped numbers for a loss. |
| | The last one known to be acknowledged | A restored branch takes it for the newest, and ends its repair early. |
| | The last one offered, saved before each send | Chosen, at two more syncs for each batch. |
| Unsent batches fill the outbox | Drop the oldest | That loses lines which the log still has. |
| | Pause the reading | Chosen. |
| The branch has batches of another outbox | Start at the end, with a gap | A shop with a new disk would lose all that it counted before its backup was restored. |
| | Keep the batches that are later than the branch's newest line, with a gap | Chosen. The bookmark shrinks to that time and a tag. |

So the plan to delete the namesakes, the bookmark and the branch's condition was wrong. Without them a new outbox replays over a restored backup, and lower bounds double.

## Numbers

`treetop ship --once` to a real branch, the two builds in turn, on 32 cores that other work was using. The large log has 1.8 million lines in 400 MB: ten minutes at 3,000 a second, with Zipf keys out of 5 million. Both builds gave the same sum for the top 100.

| | `bae4d86b` | Now |
| --- | --- | --- |
| 100 lines | 0.38, 0.38, 0.34 s | 0.20, 0.13, 0.24 s |
| 1.8 million lines | 41.9, 29.3, 26.1 s | 8.5, 8.1, 11.9 s |
| their CPU | 25 to 27 s | 10 to 13 s |
| their peak memory | 75 to 79 MB | 45 to 48 MB |
| the same in gzip, one run | 26.7 s | 8.7 s |
| the outbox afterwards | 0.13 MB | 19.9 MB, or 2.9 GB a day |

The gain is that of [the new parser](361-fields-not-patterns.md) together with reading beside sending. They were not timed apart. A batch now costs six syncs at the shipper, where it cost three.

## The migration

Old batches are made again with today's parser, less errors and times. Version 1 counted errors, and old parsers spelt odd keys otherwise, so such a batch can differ in a replay. A branch with digests notices that, and stays behind. Keeping six dialects of the parser was not worth it.

Flipping bits in an old outbox found two double counts in the first converter. A damaged first line made a counted file pass for unread, and a damaged last line hid its time.
