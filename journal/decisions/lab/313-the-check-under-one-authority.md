# 313: The check under one authority

**The problem.** The judge had two modes. The plain one gave coordinators 5 s to learn of a change or a mark, and both excused a 503 when etcd and half of the branches were away. With one authority neither allowance describes the product.

| Before | Now |
| --- | --- |
| 5 s to learn of a roster or a mark, unless the run had sequences | None, for a verified answer, unless the store was lost |
| A 503 for a lost majority | Never excused |
| | `unverified` only near a fault of etcd, or a pause; no certain row; bounds still recounted |
| Producers sent no headers | They call their newest batch so, and at times send other contents, which must get 412 |
| | Two sequences: a folder rolled back under a surviving note, and an answer without etcd |

One allowance is wider. A lost store excuses a 503 even if no roster was edited, since an empty store now always needs `accept-roster`. So does an old disk that returns later with a stamp that was not written off.

**The false alarm of `three-rounds` (bug 520).** Two earlier cures taught the judge to excuse queueing, and both let a hidden round through. We left the judge alone and looked at why eight small questions queue on links of 100 Mb/s. The coordinator prices a question by what its kind has lately cost, and had learned that on the slow links of the run. With `--rogue --forgetful --branches 8 --hour 12s --faults 30 --answers 150 --only slow,throttle,congest,kill --seed 593690`, two trials queued for 1.6 to 5.0 s at each of four askings. The trials now get a new process, and with that command none queued for over 0.02 s.
