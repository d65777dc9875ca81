# Going back to the first coordinator

**Problem.** After a failover, clients stayed spread over three coordinators. In a stress test the median new question went from 0.8 s to between 1.3 and 1.7 s.
A coordinator without etcd now answers `unverified` in place of 503, which a client would have taken as final.

| Option | Why not, or why |
| --- | --- |
| Always try the first | Each question would lose 2 s while it hangs. |
| Ask every coordinator after an unverified answer | While etcd is down, that triples the load on the links and gains nothing. |
| **Ask `/readyz`** | Chosen. Only a coordinator that says `ready` is asked again. A question also starts such a look at earlier ones, at most every 10 s, and does not wait for it. |

Only the last was built, and it is timed only on a virtual clock. A client returns one question late. An unverified answer with most of the branches beats a verified one without them.
