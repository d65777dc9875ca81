package client

import (
	"context"
	"testing"
	"time"
)

// The backup is restored in mid-replay. Its last batch must not pass for the producer's newest.
func TestAnotherDiskSeesTheNewestBatchFirst(t *testing.T) {
	for name, lines := range map[string][]string{
		"after a failure":   {"p 2 [b 1] => lost", "p 4 [d 1] => 3"},
		"after a duplicate": {"p 2 [b 1] => duplicate", "p 4 [d 1] => 3"},
		"in another epoch":  {"p 2 [b 1] => ok anew", "p 4 [d 1] => 3"},
		"after another gap": {"p 2 [b 1] => 1", "p 4 [d 1] => 1", "p 1 [a 1] => ok", "p 2 [b 1] => ok"},
	} {
		t.Run(name, func(t *testing.T) {
			all := []string{"p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => ok", "p 3 [c 1] => ok", "p 4 [d 1] => 1", "p 1 [a 1] => ok"}
			scripted(t, 0, func(t *testing.T, p *Producer) {
				for i, key := range []string{"a", "b", "c", "d"} {
					flush(t, p, uint64(i+1), key)
				}
			}, append(append(all, lines...), "p 3 [c 1] => ok", "p 4 [d 1] => ok")...)
		})
	}
}

func TestAFailedReportOfAnotherBatchIsMadeAgain(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 1, "a")
		flush(t, p, 2, "b")
	}, "p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => 1", "p 1 [a 1] => another", "p.lost-1 2 [] => lost",
		"p 1 [a 1] => another", "p.lost-1 2 [] => 1", "p 2 [b 1] => ok")
}

// The program started while the branch ran on an empty folder. Then the real disk returns, with an earlier run's batches.
func TestBatchesOfAnInterimDiskAreReportedAsLost(t *testing.T) {
	for name, test := range map[string]struct {
		givesWay bool
		lines    []string
	}{
		"it has fewer": {false, []string{"p 3 [c 1] => 2", "p 1 [a 1] => busy", "p 1 [a 1] => another anew", "p.lost-2 2 [] => 1",
			"p 2 [b 1] => ok anew", "p 3 [c 1] => ok anew"}},
		"it has as many":     {false, []string{"p 3 [c 1] => ok anew", "p 2 [b 1] => another anew", "p.lost-3 2 [] => lost", "p.lost-3 2 [] => 1"}},
		"it has more":        {true, []string{"p 3 [c 1] => another anew", "p.lost-2 2 [] => 1"}},
		"it has many more":   {true, []string{"p 3 [c 1] => further anew", "p.lost-2 2 [] => 1"}},
		"it only restarted":  {false, []string{"p 3 [c 1] => ok anew", "p 2 [b 1] => duplicate anew", "p 1 [a 1] => duplicate anew"}},
		"the name is shared": {true, []string{"p 3 [c 1] => another"}},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, 0, func(t *testing.T, p *Producer) {
				flush(t, p, 1, "a")
				flush(t, p, 2, "b")
				_ = p.Add("c", 1)
				if _, err := p.Flush(t.Context()); (err != nil) != test.givesWay {
					t.Errorf("Flush = %v", err)
				}
			}, append([]string{"p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => ok"}, test.lines...)...)
		})
	}
}

// After the loss is accepted, the branch still has the other batch. A plain restart must not need a person again.
func TestSuchALossIsReportedOnce(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 1, "a")
		flush(t, p, 2)
		flush(t, p, 2)
	}, "p? => 1", "p 1 [a 1] => ok", "p 2 [] => ok anew", "p 1 [a 1] => another anew", "p.lost-1 2 [] => 1", "p 2 [] => duplicate")
}

// The disk is replaced between the skip and the first replayed batch.
func TestAReplayIsForTheProcessThatSawTheGap(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 1)
		flush(t, p, 2, "b")
		flush(t, p, 3, "c")
		flush(t, p, 4, "d")
	}, "p? => 1", "p 1 [] => ok", "p 2 [b 1] => ok", "p 3 [c 1] => ok", "p 4 [d 1] => gap to 2", "p 2 [b 1] => ok anew",
		"p 4 [d 1] => 3", "p 2 [b 1] => duplicate anew", "p 3 [c 1] => ok anew", "p 4 [d 1] => ok anew", "p 3 [c 1] => duplicate anew",
		"p 2 [b 1] => duplicate anew")
}

func TestAReplayGoesOnBehindALimitOnTheRate(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 1, "a")
		flush(t, p, 2, "b")
	}, "p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => 1", "p 1 [a 1] => busy", "p 1 [a 1] => ok", "p 2 [b 1] => busy", "p 2 [b 1] => ok")
}

func TestAComparisonHoldsUpNoBatch(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 1, "a")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_ = p.Add("b", 1)
		if last, err := p.Flush(ctx); last != 2 || err != nil {
			t.Errorf("Flush = %d, %v", last, err)
		}
		flush(t, p, 3, "c") // it rests after using up a deadline
		time.Sleep(time.Minute)
		flush(t, p, 4, "d")
	}, "p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => ok anew", "p 1 [a 1] => busy", "p 3 [c 1] => ok anew", "p 4 [d 1] => ok anew",
		"p 1 [a 1] => another anew", "p.lost-4 2 [] => 1")
}

// The branch may have been restored, and would take the repeat for the producer's call.
func TestAFailedComparisonWaitsForTheNextBatch(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 1, "a")
		flush(t, p, 2, "b")
		flush(t, p, 3, "c")
	}, "p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => ok anew", "p 1 [a 1] => lost", "p 3 [c 1] => ok anew", "p 1 [a 1] => duplicate anew")
}

func TestEachReplayIsCompared(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 1, "a")
		flush(t, p, 2, "b")
		flush(t, p, 3, "c")
	}, "p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => 1", "p 1 [a 1] => unavailable", "p 1 [a 1] => ok", "p 2 [b 1] => ok",
		"p 3 [c 1] => 2", "p 1 [a 1] => duplicate", "p 2 [b 1] => ok", "p 3 [c 1] => ok")
}

// The comparison before the replay fails, and the branch then restarts. The batches from 2 on are ours by then.
func TestAComparisonStaysDueThroughARestart(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		for i, key := range []string{"a", "b", "c", "d"} {
			flush(t, p, uint64(i+1), key)
		}
	}, "p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => ok", "p 3 [c 1] => ok", "p 4 [d 1] => gap to 2", "p 1 [a 1] => lost", "p 2 [b 1] => ok", "p 3 [c 1] => lost",
		"p 4 [d 1] => 3", "p 2 [b 1] => duplicate anew", "p 1 [a 1] => another anew", "p.lost-3 2 [] => 1", "p 3 [c 1] => ok anew", "p 4 [d 1] => ok anew")
}

func TestNothingIsComparedAfterAFailedDelivery(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 1, "a")
		flush(t, p, 2, "b")
		_ = p.Add("c", 1)
		if _, err := p.Flush(t.Context()); err == nil {
			t.Error("a refused batch was flushed")
		}
	}, "p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => ok anew", "p 1 [a 1] => lost", "p 3 [c 1] => bad")
}

// The real disk has an earlier run's batches, of which the last equals this run's.
func TestBatchesAreComparedUntilAHistoryVouchesForTheRest(t *testing.T) {
	for name, lines := range map[string][]string{
		"another disk":       {"p 2 [b 1] => duplicate anew i", "p 1 [a 1] => another anew", "p.lost-3 2 [] => 1"},
		"an older release":   {"p 2 [b 1] => duplicate anew", "p 1 [a 1] => another anew", "p.lost-3 2 [] => 1"},
		"a restart":          {"p 2 [b 1] => duplicate anew h"},
		"too old to compare": {"p 2 [b 1] => 4"},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, 0, func(t *testing.T, p *Producer) {
				flush(t, p, 1, "a")
				flush(t, p, 2, "b")
				flush(t, p, 3, "c")
			}, append([]string{"p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => ok h", "p 3 [c 1] => ok anew"}, lines...)...)
		})
	}
}

func TestTheHistoryOfADiskInDoubtVouchesForNothing(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 1, "a")
		flush(t, p, 2, "b")
		flush(t, p, 3, "c")
	}, "p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => ok anew h", "p 1 [a 1] => lost",
		"p 3 [c 1] => ok", "p 2 [b 1] => duplicate h", "p 1 [a 1] => another", "p.lost-3 2 [] => 1")
}
