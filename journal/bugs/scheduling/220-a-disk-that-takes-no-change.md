# Bug 220: a coordinator whose disk took no change ranked nothing, even with etcd

**How it showed.** The disk was read-only, or hung for 20 s. Rankings got 503, although the coordinator could save its marks in etcd.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** The fix of bug 136: an answer leaves only once the next process cannot go back behind it, and only the disk could see to that.

**Fix.** A small file, the *deed*, gives the folder of views an id and a number. If the disk takes neither the roofs nor the file that disowns them, the coordinator declares that number void in etcd, and answers.
A process reads etcd before it starts anyway, and now drops a folder whose deed is void. So a plain kill or power cut loses no bounds.
Once the disk has all the roofs again, the folder gets the next number. That is drawn before the roofs are gathered, and an answer voids the highest that has been drawn, so a write that hangs and lands late does no harm.

At first etcd was told only once. If it then lost its disk, answers went on with nothing to void the folder. Now each answer under a void deed confirms the note, and writes it again if it is gone.
So does the coordinator each second, since etcd may lose its disk after the last answer (`TestAnEtcdThatHasLostTheVoidDeedIsToldAgainWithoutAnAnswer`).

A note on the disk alone cannot do this. Written at the start, it would be there after every kill, and written later, it needs the disk.
So with no etcd, or none that answers, rankings still get 503. That is [bug 103](103-nowhere-to-write.md).

**Tests.** `engine/deed_test.go`, and `test/e2e/views_deeds_test.go` with a real etcd.

`TestACoordinatorWhoseDiskHangsStillRanks` had no etcd while it was marked, and has one now. A second reader found that right. The bug was a 503 "even with etcd", and without one the test contradicted
`TestNoAnswerLeavesThatCanBeNeitherSavedNorDisowned`, which has the same steps and protects the answer. The new test hangs the disk in the same way, and also checks what a kill would leave.

**Cost.** One more read of etcd at a start. If that fails for a minute, the saved views are dropped. On a disk that hangs, the first rankings wait 20 s for it.
While the deed is void, each ranking reads etcd once more, and a restart leaves branches that are away unbounded. Each ranking on a healthy disk still waits for its sync.

**What is not claimed.** Like marks that only etcd took, the note is lost if etcd loses its disk and the coordinator is killed before it can write there again, or if etcd is left out of the next start, before the coordinator's disk works again. That is part of [bug 103](103-nowhere-to-write.md).
