# Bug 2760: accepted losses held a question past its deadline

**How it showed.** 36 shops had lost their disks, and their losses were accepted in turn. One question took 90 s, where 70 are promised.

**Found by** a model running an outside check of the promises.

**Cause.** A question is asked again when a part of its answer becomes void. That was limited for each branch, but not in all.

**Fix.** All askings share the time that the first was promised. After that the question gets 503, and clients ask again.

**Not chosen.** A limit on the number of askings would let two lying branches stop all answers. To leave out every branch that is behind would end sooner, but takes away bounds that are promised.

**Test.** `e2e.TestAcceptedLossesDoNotPutOffAQuestionsEnd`.

**What is left.** An outside check that accepts losses all the time on slow links got that 503 for seven large questions, and counts it against availability. To answer from the last replies, without the void parts, would end that. It needs the proof to be run again on fewer branches, and was not built.
