# 2003: A move that needs no refusal

The outside checker's story `move-new-first` fails since [coordinators keep a note](../bugs/fleet/1363-no-stamp-beside-the-identity.md), and so does `-move new-first`.
It stops a lone coordinator, starts the others on an empty etcd, and then starts the old one there. All share one note.

| | At `4b159d91` | Now |
| --- | --- | --- |
| The new coordinators | begin etcd with their roster file, without the marks | hear the note, and give 503 |
| The old one | refuses to start | hands its store over |
| A person | empties etcd and the new folders | does nothing |

The story ends in its own set-up unless the old coordinator refuses. No rule of its judge is broken.

## Can one rule give both?

No. `TestANoteShowsAMoveToEtcdInTheWrongOrderOnTheFirstDay` has the same steps, and demands the hand-over.

| Rule | Outcome |
| --- | --- |
| Hear another's note only once the roster file has begun etcd (`df2050c7`). | The story passed, but that test had to hide the old folder. After a lost etcd, `accept-roster` then wrote off a roster that nobody had made. |
| Refuse every hand-over at an etcd that has a veto. | Not built. It fails that test, and has a person empty an etcd that holds only the veto. |

## Is the hand-over as safe?

We ran a copy of the checker with the same judge, and only that step changed. It demands 503 from each new coordinator, starts the old one, and empties nothing.

| Run | Answers | Broken or excused |
| --- | --- | --- |
| `-strict -scenario move-new-first`, with 2 and with 3 coordinators | 3 and 4, with the wiped branch `behind` at each coordinator | 0 |
| `-seed 5 -coordinators 3 -branches 6 -faults 1 -move new-first -duration 150s` | 2,650, through 28 faults | 0 |

So we kept the hand-over. An etcd that another coordinator has really begun is still refused, with the same advice.
