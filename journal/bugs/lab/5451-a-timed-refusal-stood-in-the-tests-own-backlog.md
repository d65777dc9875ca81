# Bug 5451: a timed refusal stood in the test's own backlog

**Found by** CI at a load of 320: in `TestARefusalComesWithinASecondWhileEtcdStalls`, all eight refusals took over a second.

**Cause.** The test sends 100 questions a second until one is refused, and then timed eight more at once. A starved coordinator had yet to receive up to 470 of the first, so the timed ones waited for those, and not for etcd. With cores to spare, a refusal takes 0.1 to 0.15 s. The test takes as much processor time on `935504bb` as now.

**Fix.** The test stalls etcd only once each earlier question is answered or in the queue. Its limits are unchanged.

**Test.** With four runs on one core, the old form failed four times and the new one once. A second of real time needs an idle machine, so it is also marked `//test:alone`.

**Also.** In about a third of runs the other coordinator became active, and the test passed even with a wait of 1.5 s put into the product. That coordinator is now stopped first, and eight of eight such runs fail.

**Cost.** About 10 s in CI's last stage.
