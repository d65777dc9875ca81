package check

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A story is a small, honest record written by hand. Time moves in seconds from an hour's edge.
//
//	 1-2   b0 and b1 each take batch 1 of producers 0 and 1
//	 3     exchange 0: exact
//	11     b0 takes batch 2 of producer 0
//	12     exchange 1: exact, for the window since 10
//	13     b0 is sent batch 3 of producer 0 and batch 2 of producer 1, and answers neither
//	14     exchange 2: exact, with just one of those two
//	15-20  b0 is dead; exchange 3 is incomplete, and bounds it at its first snapshot
//	20     b0 is back with both
//	31     b1 is back from a wipe; exchange 4 leaves it out as behind
type story struct{ *Record }

func at(seconds float64) time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func newStory() story {
	s := story{&Record{Seed: 1, Calendar: Calendar{ShortHour}, Branches: []string{"b0", "b1"}, Coordinators: 1}}
	post := func(t float64, epoch string, producer int, number, seq uint64) Post {
		p := Post{Producer: producer, Number: number, Sent: at(t), Received: at(t + 0.1)}
		if seq > 0 {
			p.Status, p.Epoch, p.Seq = http.StatusOK, epoch, seq
		}
		return p
	}
	s.Lives = []*Life{
		{Origin: fromNothing, Epoch: "a", Started: at(0), Ended: at(15), Reads: map[string]float64{"1": 3}, Posts: []Post{
			post(1, "a", 0, 1, 1), post(11, "a", 0, 2, 3), post(13, "a", 0, 3, 0), post(2, "a", 1, 1, 2), post(13, "a", 1, 2, 0)}},
		{Branch: 1, Origin: fromNothing, Epoch: "b", Started: at(0), Ended: at(30), Posts: []Post{post(1, "b", 0, 1, 1), post(2, "b", 1, 1, 2)}},
		{Origin: fromOwnDisk, CopiedAt: at(15), Epoch: "c", Started: at(20), Ended: at(40), Base: Progress{3, 2}, BaseSeq: 5},
		{Branch: 1, Origin: fromNothing, Epoch: "d", Started: at(31), Ended: at(40)},
	}
	s.Faults = []*Fault{{Part: branchPart, Kind: kill, Began: at(15), Struck: at(15), Lifted: at(20), Ended: at(20)}}
	s.Exchanges = []*Exchange{
		answered(3, "a", Progress{}, Progress{1, 1}, "b", Progress{}, Progress{1, 1}),
		answered(12, "a", Progress{1, 1}, Progress{2, 1}, "b", Progress{1, 1}, Progress{1, 1}),
		answered(14, "a", Progress{}, Progress{2, 2}, "b", Progress{}, Progress{1, 1}),
		without("b0", client.Unreachable, answered(17, "a", Progress{}, Progress{1, 1}, "b", Progress{}, Progress{1, 1})),
		without("b1", client.Behind, answered(33, "c", Progress{}, Progress{3, 2}, "b", Progress{}, Progress{1, 1})),
	}
	since(s.Exchanges[1], at(10))
	dated(s.Exchanges[3], "b0", at(3))
	s.Trials = []*Trial{{RoundTrip: 200 * time.Millisecond, Exchanges: []int{0}}}
	return s
}

// answered is an exact answer over the given batches of b0 and b1, counted apart from the judge.
func answered(t float64, epoch0 string, start0, end0 Progress, epoch1 string, start1, end1 Progress) *Exchange {
	traffic, totals := newTraffic(1, 2), map[string]client.Count{}
	answer := &client.Answer{Status: client.Exact, Rounds: 2, RosterVersion: 1, Snapshots: map[string]client.Snapshot{}}
	for _, s := range []span{{branch: 0, start: start0, end: end0}, {branch: 1, start: start1, end: end1}} {
		for p := range named {
			for n := s.start[p] + 1; n <= s.end[p]; n++ {
				for _, u := range traffic.batch(s.branch, p, n) {
					totals[traffic.keys[u.key]] += client.Count(u.values[0])
				}
			}
		}
		answer.Snapshots[[]string{"b0", "b1"}[s.branch]] = client.Snapshot{
			Epoch: []string{epoch0, epoch1}[s.branch], Seq: s.end.seq(), SinceSeq: new(s.start.seq()), TakenAt: at(t)}
	}
	keys := slices.DeleteFunc(slices.Sorted(slices.Values(traffic.keys)), func(key string) bool { return totals[key] == 0 })
	slices.SortStableFunc(keys, func(a, b string) int { return int(totals[b]) - int(totals[a]) })
	if len(keys) == 0 {
		keys = []string{""}
	}
	k := len(keys) - 1
	for i, key := range keys[:k] {
		total := totals[key]
		answer.Items = append(answer.Items, client.Item{Rank: i + 1, Key: key, Total: new(total), Lower: total, Upper: new(total), Certain: true})
	}
	for _, total := range totals {
		answer.AllTraffic += float64(total)
	}
	answer.UnlistedUpper = new(totals[keys[k]])
	return &Exchange{Question: client.Question{By: counters[0], K: k}, Sent: at(t), Received: at(t + 0.5), Answer: answer}
}

func since(x *Exchange, t time.Time) { x.Question.Since, x.Answer.Since = t, &t }
func until(x *Exchange, t time.Time) { x.Question.Until, x.Answer.Until = t, &t }

func dated(x *Exchange, branch string, t time.Time) {
	snapshot := x.Answer.Snapshots[branch]
	snapshot.TakenAt = t
	x.Answer.Snapshots[branch] = snapshot
}

func without(branch string, reason client.Reason, x *Exchange) *Exchange {
	x.Answer.Status, x.Answer.Missing = client.Incomplete, []client.Missing{{Branch: branch, Reason: reason}}
	for i := range x.Answer.Items {
		x.Answer.Items[i].Total = nil
	}
	return x
}

// TestJudge tells the story with one lie at a time.
func TestJudge(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	if v := Judge(newStory().Record); len(v.Violations) > 0 {
		t.Fatalf("the honest story is condemned:\n%s", report(v))
	}
	none, first := Progress{}, Progress{1, 1}
	wiped := func() *Exchange {
		x := answered(33, "c", none, Progress{3, 2}, "d", none, none)
		x.Answer.LateStart = &client.LateStart{Branches: 1, Never: 1}
		return x
	}
	refused := func(s story, after time.Duration) {
		s.Exchanges = append(s.Exchanges, &Exchange{Sent: at(5), Received: at(5).Add(after), InCrowd: true, Refused: true, Failure: errRefused.Error()})
	}
	unboundedSince := func(s story, start float64) {
		x := without("b0", client.Unreachable, answered(18, "a", first, first, "b", first, first))
		since(x, at(start))
		delete(x.Answer.Snapshots, "b0")
		x.Answer.UnlistedUpper, s.Exchanges = nil, append(s.Exchanges, x)
	}
	// slowlyCounted has b0 last counted at 12.3 s, when its slow clock said shown, and unbounded in the window from start.
	slowlyCounted := func(s story, slow time.Duration, shown, start float64) {
		s.Lives[0].Skew = -slow
		s.Exchanges[1].Sent, s.Exchanges[1].Received = at(12.3), at(12.4)
		dated(s.Exchanges[1], "b0", at(shown))
		dated(s.Exchanges[1], "b1", at(12.3))
		s.Exchanges = slices.Delete(s.Exchanges, 2, 3)
		unboundedSince(s, start)
	}
	unboundedUntil := func(s story, end float64) {
		unboundedSince(s, 10)
		until(s.Exchanges[len(s.Exchanges)-1], at(end))
	}
	// lateLoss wipes b1 and the coordinator. b1 is counted in the window since 32 at 33, and is unbounded in it at 36. A producer gets a 409 at some time.
	lateLoss := func(s story, t float64, skips bool) {
		x, later := answered(33, "c", Progress{3, 2}, Progress{3, 2}, "d", none, none), answered(36, "c", Progress{3, 2}, Progress{3, 2}, "d", none, none)
		since(x, at(32))
		since(without("b1", client.Behind, later), at(32))
		delete(later.Answer.Snapshots, "b1")
		x.Answer.LateStart, later.Answer.UnlistedUpper = &client.LateStart{Branches: 1, Never: 1}, nil
		s.Exchanges, s.Trials = []*Exchange{x, later}, nil
		s.Lives[3].Posts = []Post{{Number: 2, Skips: skips, Status: http.StatusConflict, Expected: 1, Sent: at(t), Received: at(t + 0.1)}}
	}
	// endedLoss is lateLoss with a loss that ends at once. b1 is then counted in a window that starts at another time.
	endedLoss := func(s story, t, start float64) {
		lateLoss(s, t, false)
		since(s.Exchanges[0], at(start))
		s.Faults = append(s.Faults, &Fault{Part: branchPart, Index: 1, Kind: acceptLoss, Began: at(t + 0.1), Ended: at(t + 0.2)})
	}
	cutUntil := func(s story, end float64) {
		s.Faults = append(s.Faults, &Fault{Part: branchPart, Kind: cutBoth, Began: at(16), Struck: at(16), Lifted: at(end), Ended: at(end)})
	}
	// retained asks without a window, long after b1 has had its batches replayed. It counts b1 from start.
	retained := func(s story, start Progress) {
		s.Forgetful, s.Trials, s.Lives[2].Ended, s.Lives[3].Ended = true, nil, at(200), at(200)
		for i, p := range []Post{{Number: 1, Sent: at(32)}, {Producer: 1, Number: 1, Sent: at(33)}, {Number: 2, Sent: at(90)}} {
			p.Received, p.Status, p.Epoch, p.Seq = p.Sent.Add(time.Millisecond), http.StatusOK, "d", uint64(i+1)
			s.Lives[3].Posts = append(s.Lives[3].Posts, p)
		}
		s.Exchanges = []*Exchange{answered(100, "c", Progress{3, 2}, Progress{3, 2}, "d", start, Progress{2, 1})}
		s.Exchanges[0].Answer.KeptSince = new(at(40))
	}
	// recut has b1 counted at 91, when the retention starts before its replay. It is cut off at some time, and at 100 that snapshot bounds it from start.
	recut := func(s story, cutAt float64, start Progress) {
		retained(s, start)
		dated(without("b1", client.Unreachable, s.Exchanges[0]), "b1", at(91))
		s.Faults = append(s.Faults, &Fault{Part: branchPart, Index: 1, Kind: cutBoth, Began: at(cutAt), Struck: at(cutAt), Lifted: at(110), Ended: at(110)})
		for _, x := range []*Exchange{
			answered(91, "c", Progress{3, 2}, Progress{3, 2}, "d", none, Progress{2, 1}),
			answered(92.1, "c", Progress{3, 2}, Progress{3, 2}, "d", none, Progress{2, 1}),
			answered(94.1, "c", Progress{3, 2}, Progress{3, 2}, "d", first, Progress{2, 1}),
		} {
			x.Answer.KeptSince = new(s.floor(x.Sent.Add(-s.retention()), s.Hour))
			if x.Received.Before(at(cutAt)) {
				s.Exchanges = append(s.Exchanges, x)
			}
		}
	}
	// between has b1 start between its two replayed batches, of which the second came at some time. No other answer shows an edge.
	between := func(s story, second float64, faults ...Kind) {
		recut(s, 99, Progress{1, 0})
		s.Exchanges = s.Exchanges[:1]
		s.Lives[3].Posts[1].Sent, s.Lives[3].Posts[1].Received = at(second), at(second+0.001)
		for _, kind := range faults {
			s.Faults = append(s.Faults, &Fault{Part: branchPart, Index: 1, Kind: kind, Began: at(92.5), Struck: at(92.5), Lifted: at(97), Ended: at(97)})
		}
	}
	// withMisses asks for the misses too, which no batch has named, and owns to that.
	withMisses := func(s story) *client.Answer {
		x := s.Exchanges[0]
		x.Question.Also = []string{"misses"}
		for i := range x.Answer.Items {
			x.Answer.Items[i].Also = map[string]client.Bounds{"misses": {Upper: new(client.Count)}}
		}
		x.Answer.PartlyCounted = map[string]client.PartialCount{"misses": {Branches: 2, Never: 2}}
		return x.Answer
	}
	last := func(s story, d time.Duration) {
		s.Exchanges[1].Question.Since, s.Exchanges[1].Question.Last = time.Time{}, d
	}
	// history asks about a key that nobody has counted, in the hour from 10.
	history := func(s story) *Exchange {
		zeros := map[string]client.Count{"requests": 0, "bytes_saved": 0}
		point := client.Point{Status: client.Exact, Since: at(10), Until: at(12), Lower: zeros, Totals: zeros, Snapshots: s.Exchanges[1].Answer.Snapshots}
		x := &Exchange{Key: "/zero/0", Points: 1, Sent: at(11.5), Received: at(11.6), History: &client.History{Status: client.Exact, Points: []client.Point{point}}}
		s.Exchanges = append(s.Exchanges, x)
		return x
	}
	// standing reads at 14 the answer that was found at 3.
	standing := func(s story, age float64) *Exchange {
		x := answered(14, "a", none, first, "b", none, first)
		dated(x, "b0", at(3))
		dated(x, "b1", at(3))
		x.Standing, x.Answer.AgeSeconds, x.Scraped = "all", age, map[string]string{"treetop_standing_age_seconds{": fmt.Sprint(age)}
		for series, value := range seriesOf(x.Answer) {
			x.Scraped[series] = fmt.Sprint(value)
		}
		s.Exchanges = append(s.Exchanges, x)
		return x
	}
	// corrected has b0's clock ahead, and yet a batch that came at 10.5 is left out of the window since 10.
	corrected := func(s story, coordinatorSkew time.Duration) {
		s.Lives[0].Skew, s.Lives[0].Posts[1].Sent, s.Lives[0].Posts[1].Received = time.Hour, at(10.5), at(10.6)
		s.Exchanges[1] = answered(12, "a", Progress{2, 1}, Progress{2, 1}, "b", first, first)
		since(s.Exchanges[1], at(10))
		s.Faults = append(s.Faults, &Fault{Part: coordinatorPart, Kind: wrongClock, Skew: coordinatorSkew, Began: at(4), Ended: at(5)})
	}
	slowly := func(s story, took time.Duration) {
		s.Exchanges[2].InCrowd, s.Exchanges[2].Received = true, s.Exchanges[2].Sent.Add(took)
	}
	// edited has version 2 of the roster confirmed at 31. The last answer names some version, and has the branches of the first roster.
	edited := func(s story, named int64, shift int, faults ...Kind) {
		s.Edits = []*Edit{{Shift: shift, Sent: at(31), Received: at(31.1), Version: 2}}
		x := answered(33, "c", none, Progress{3, 2}, "b", none, none)
		delete(x.Answer.Snapshots, "b1")
		s.Exchanges[4], x.Question.Where, x.Answer.RosterVersion = x, []string{"region=r00"}, named
		for _, kind := range faults {
			s.Faults = append(s.Faults, &Fault{Part: coordinatorPart, Kind: kind, Began: at(31.2), Ended: at(32)})
		}
	}
	// sentAgain leaves that edit unconfirmed, and has a later one report version 2.
	sentAgain := func(s story, shift int, unchanged bool) {
		edited(s, 2, 0)
		s.Edits[0].Version = 0
		s.Edits = append(s.Edits, &Edit{Shift: shift, Sent: at(40), Received: at(40.1), Version: 2, Unchanged: unchanged})
	}
	wrongCoordinator := &Fault{Part: coordinatorPart, Kind: wrongClock, Began: at(11), Ended: at(13)}
	for _, test := range []struct {
		lie    string
		breaks Promise // "" if the promises allow it
		tell   func(story)
	}{
		{"a restart loses an acknowledged batch", Durable, func(s story) { s.Lives[2].Base, s.Lives[2].BaseSeq = first, 2 }},
		{"a restart undoes what an answer showed", Durable, func(s story) { s.Lives[2].Base, s.Lives[2].BaseSeq = Progress{2, 1}, 3 }},
		{"a new batch is called a duplicate", Durable, func(s story) { s.Lives[1].Posts[1].Duplicate = true }},
		{"a resent batch is applied again", Once, func(s story) {
			s.Lives[2].Posts = []Post{{Number: 3, Status: http.StatusOK, Epoch: "c", Seq: 6, Sent: at(35), Received: at(36)}}
		}},
		{"seq skips", Once, func(s story) { s.Lives[1].Posts[1].Seq++ }},
		{"a snapshot that never was", OneSnapshot, func(s story) { s.Exchanges[0].Answer.Snapshots["b1"] = client.Snapshot{Epoch: "b", Seq: 3} }},
		{"an epoch used twice", OneSnapshot, func(s story) { s.Lives[3].Epoch = "b" }},
		{"figures from a later snapshot", Exact, func(s story) { s.Exchanges[2].Answer.Snapshots = s.Exchanges[0].Answer.Snapshots }},
		{"the other batch in doubt went first", "", func(s story) { s.Exchanges[2] = answered(14, "a", none, Progress{3, 1}, "b", none, first) }},
		{"a total is off by one", Exact, func(s story) { *s.Exchanges[0].Answer.Items[0].Total++ }},
		{"a tie is broken the wrong way", Exact, func(s story) {
			items := s.Exchanges[0].Answer.Items
			a, b := &items[len(items)-1], &items[len(items)-2]
			a.Key, b.Key = b.Key, a.Key
		}},
		{"a lower bound is too high", Bounds, func(s story) { s.Exchanges[3].Answer.Items[0].Lower++ }},
		{"an upper bound is too low", Bounds, func(s story) { *s.Exchanges[3].Answer.Items[0].Upper-- }},
		{"an unlisted key is above its bound", Bounds, func(s story) { *s.Exchanges[3].Answer.UnlistedUpper-- }},
		{"bounds without a snapshot", Bounds, func(s story) {
			s.Exchanges[3] = without("b0", client.Late, answered(17, "a", none, none, "b", none, first))
			delete(s.Exchanges[3].Answer.Snapshots, "b0")
		}},
		{"a loser is called certain", Certain, func(s story) {
			x := s.Exchanges[3]
			x.Question.K, x.Answer.Items = 1, x.Answer.Items[1:2]
			x.Answer.Items[0].Rank, x.Answer.UnlistedUpper = 1, nil
		}},
		{"another counter that was never counted", "", func(s story) { withMisses(s) }},
		{"another counter is off by one", Also, func(s story) {
			withMisses(s).Items[0].Also["misses"] = client.Bounds{Lower: 1, Upper: new(client.Count(1))}
		}},
		{"another counter is open in an exact answer", Also, func(s story) { withMisses(s).Items[0].Also["misses"] = client.Bounds{} }},
		{"a ratio of what was not counted", Also, func(s story) { withMisses(s).Items[0].HitRatio = new(1.0) }},
		{"a counter that was left out passes for whole", Counted, func(s story) { withMisses(s).PartlyCounted = nil }},
		{"a counter is dated before a batch left it out", Counted, func(s story) { withMisses(s).CountedSince = map[string]time.Time{"misses": at(0)} }},
		{"the totals of the branches that answered, in an exact answer", Also, func(s story) { withMisses(s).Items[0].Answered = new(client.Answered) }},
		{"a branch that started late is passed over", Counted, func(s story) { since(s.Exchanges[0], at(0)) }},
		{"a branch that started late", "", func(s story) {
			since(s.Exchanges[0], at(0))
			s.Exchanges[0].Answer.LateStart = &client.LateStart{Branches: 2}
		}},
		{"a whole counter is put in doubt", Counted, func(s story) { withMisses(s).PartlyCounted["requests"] = client.PartialCount{Branches: 1} }},
		{"a missing branch goes back to an older report", NewestReport, func(s story) { s.Exchanges[2].Question.K = s.Exchanges[3].Question.K }},
		{"a report from before an accepted loss", AcceptedLoss, func(s story) {
			s.Faults = append(s.Faults, &Fault{Part: branchPart, Index: 1, Kind: acceptLoss, Began: at(32), Ended: at(32.1), AcceptedBy: new(0)})
			for _, x := range s.Exchanges {
				if x.Answer != nil && x.Sent.After(at(32)) {
					x.Answer.WrittenOff = []client.WriteOff{{Branch: "b1"}}
				}
			}
		}},
		{"an accepted loss is not named", AcceptedLoss, func(s story) {
			s.Faults = append(s.Faults, &Fault{Part: branchPart, Index: 1, Kind: acceptLoss, Began: at(0), Ended: at(0.1), AcceptedBy: new(0)})
		}},
		{"a loss is named that nobody accepted", AcceptedLoss, func(s story) { s.Exchanges[0].Answer.WrittenOff = []client.WriteOff{{Branch: "b1"}} }},
		{"a branch that was counted is forgotten", StaysBounded, func(s story) {
			s.Exchanges[0].Question.K = 100
			delete(s.Exchanges[3].Answer.Snapshots, "b0")
		}},
		{"a branch is unbounded in a window in which it was counted", WindowBounded, func(s story) { unboundedSince(s, 10) }},
		{"a branch is unbounded in a window while it stays cut off", WindowBounded, func(s story) { unboundedSince(s, 10); cutUntil(s, 19.5) }},
		{"a branch is unbounded in a window after a cut has held its requests", WindowBounded, func(s story) { unboundedSince(s, 10); cutUntil(s, 17.9) }},
		{"a branch is unbounded in a window whose end only a held request has passed", WindowBounded, func(s story) { unboundedUntil(s, 16); cutUntil(s, 17.9) }},
		{"a branch is unbounded in a window that has ended while it is cut off", WindowBounded, func(s story) { unboundedUntil(s, 16); cutUntil(s, 19.5) }},
		{"a branch is unbounded in a window whose end was confirmed before a cut", WindowBounded, func(s story) { unboundedUntil(s, 12); cutUntil(s, 17.9) }},
		{"a branch is unbounded in a window in which only a wrong clock has counted it", WindowBounded, func(s story) {
			unboundedSince(s, 12)
			s.Faults = append(s.Faults, &Fault{Part: coordinatorPart, Kind: wrongClock, Began: at(13.5), Ended: at(15)})
		}},
		{"a branch is unbounded in that window with no wrong clock", WindowBounded, func(s story) { unboundedSince(s, 12) }},
		{"a branch is unbounded in a window in which a corrected clock has counted it", WindowBounded, func(s story) {
			unboundedSince(s, 10)
			s.Faults = append(s.Faults, wrongCoordinator)
		}},
		{"a branch that once had a wrong clock is unbounded in part of a window that it has answered for", WindowBounded, func(s story) {
			since(s.Exchanges[1], at(8))
			unboundedSince(s, 10)
			s.Faults = append(s.Faults, &Fault{Part: branchPart, Kind: wrongClock, Began: at(4), Ended: at(5)})
		}},
		{"a branch is unbounded from an edge just after its restart with a wrong clock", WindowBounded, func(s story) {
			since(s.Exchanges[1], at(8))
			unboundedSince(s, 10)
			s.Faults = append(s.Faults, &Fault{Part: branchPart, Kind: wrongClock, Began: at(9), Ended: at(9.9)})
		}},
		{"a branch is unbounded in a window that its slow clock had not reached", "", func(s story) { slowlyCounted(s, 600*time.Millisecond, 11.8, 12) }},
		{"a branch is unbounded in a window that its slow clock had just reached", WindowBounded, func(s story) { slowlyCounted(s, 600*time.Millisecond, 12, 12) }},
		{"a branch is unbounded in a window that only a far slower clock had not reached", WindowBounded, func(s story) { slowlyCounted(s, time.Hour, 9, 10) }},
		{"a branch is unbounded once a producer has shown it a loss", "", func(s story) { lateLoss(s, 35, false) }},
		{"it is unbounded before that", WindowBounded, func(s story) { lateLoss(s, 37, false) }},
		{"it is unbounded though it was counted after that", WindowBounded, func(s story) { lateLoss(s, 31.5, false) }},
		{"it is unbounded in the very window that holds the loss, and in which it was counted", WindowBounded, func(s story) { endedLoss(s, 32.5, 32) }},
		{"it is unbounded in a part of that window", "", func(s story) { endedLoss(s, 32.5, 30) }},
		{"it is unbounded in a part of a window after the loss", WindowBounded, func(s story) { endedLoss(s, 29, 30) }},
		{"it is unbounded after a producer's mistake", WindowBounded, func(s story) { lateLoss(s, 35, true) }},
		{"a branch is unbounded in the misses of groups", WindowBounded, func(s story) {
			unboundedSince(s, 10)
			q := &s.Exchanges[len(s.Exchanges)-1].Question
			q.By, q.Depth = counters[misses], 1
		}},
		{"a branch is unbounded in a window that began after it left", "", func(s story) { unboundedSince(s, 16) }},
		{"a dead branch is not listed", MissingListed, func(s story) { s.Exchanges[3] = answered(17, "a", none, Progress{3, 2}, "b", none, first) }},
		{"a branch is passed over", MissingListed, func(s story) { delete(s.Exchanges[1].Answer.Snapshots, "b1") }},
		{"exact with a branch missing", MissingListed, func(s story) { s.Exchanges[3].Answer.Status = client.Exact }},
		{"an old snapshot", Fresh, func(s story) { s.Exchanges[2] = answered(14, "a", none, first, "b", none, first) }},
		{"an old snapshot within max_age", "", func(s story) {
			s.Exchanges[2] = answered(14, "a", none, first, "b", none, first)
			s.Exchanges[2].Question.MaxAge = 5 * time.Second
			dated(s.Exchanges[2], "b0", at(10))
		}},
		{"a wiped branch is counted", Behind, func(s story) { s.Exchanges[4] = wiped() }},
		{"a wiped branch is counted once its loss is accepted", "", func(s story) {
			s.Exchanges[4] = wiped()
			s.Faults = append(s.Faults, &Fault{Part: branchPart, Index: 1, Kind: acceptLoss, Began: at(32), Ended: at(32.1)})
		}},
		{"a coordinator that knows a branch will not vouch for it", Recovers, func(s story) {
			s.Faults = append(s.Faults, &Fault{Part: branchPart, Index: 1, Kind: acceptLoss, Unvouched: at(34), Began: at(34), Ended: at(34.1), AcceptedBy: new(0)})
		}},
		{"a wiped coordinator cannot vouch for a branch", "", func(s story) {
			s.Faults = append(s.Faults, &Fault{Part: coordinatorPart, Kind: wipe, Began: at(31), Ended: at(32)},
				&Fault{Part: branchPart, Index: 1, Kind: acceptLoss, Unvouched: at(34), Began: at(34), Ended: at(34.1), AcceptedBy: new(0)})
		}},
		{"a wiped branch is counted that nobody can know of", "", func(s story) { s.Exchanges, s.Trials = []*Exchange{wiped()}, nil }},
		{"a wiped branch is counted after a gap", Behind, func(s story) {
			s.Exchanges, s.Trials = []*Exchange{wiped()}, nil
			s.Lives[3].Posts = []Post{{Number: 2, Status: http.StatusConflict, Expected: 1, Sent: at(32), Received: at(32.1)}}
		}},
		{"a disk that has shown a gap counts before its other producer has called", Behind, func(s story) {
			s.Lives[2] = &Life{Origin: fromCopy, CopiedAt: at(5), Epoch: "c", Started: at(20), Ended: at(40), Base: first, BaseSeq: 2, Posts: []Post{
				{Producer: 1, Number: 3, Status: http.StatusConflict, Expected: 2, Sent: at(21), Received: at(21.1)},
				{Producer: 1, Number: 2, Status: http.StatusOK, Epoch: "c", Seq: 3, Sent: at(22), Received: at(22.1)},
			}}
			s.Exchanges, s.Trials = []*Exchange{answered(25, "c", none, Progress{1, 2}, "b", none, first)}, nil
		}},
		{"a window is cut short", Windows, func(s story) { since(s.Exchanges[1], at(0)) }},
		{"another window than was asked", Windows, func(s story) { s.Exchanges[1].Question.Since = at(0) }},
		{"last starts at the step before", "", func(s story) { last(s, 1600*time.Millisecond) }},
		{"last is cut short", Last, func(s story) { last(s, 3*time.Second) }},
		{"last starts a step too early", Last, func(s story) { last(s, time.Second) }},
		{"last is counted back from a wrong clock", Last, func(s story) {
			last(s, 10*time.Second)
			s.Faults = append(s.Faults, wrongCoordinator)
		}},
		{"widen moves an edge inwards", Last, func(s story) { s.Exchanges[1].Question.Since, s.Exchanges[1].Question.Widen = at(9.5), true }},
		{"a wrong clock ends up on the other side", Windows, func(s story) { corrected(s, 0) }},
		{"it was corrected by a clock that was nearly right", "", func(s story) { corrected(s, -time.Second) }},
		{"it cannot have been corrected by one that was far off", Windows, func(s story) { corrected(s, -3*time.Second) }},
		{"a window starts early", Windows, func(s story) { since(s.Exchanges[2], at(10)) }},
		{"a window runs over", Windows, func(s story) { until(s.Exchanges[2], at(10)) }},
		{"a batch is in two windows after a clock's leap", Windows, func(s story) {
			s.Lives[2].Skew = -time.Hour
			s.Exchanges[4] = without("b1", client.Behind, answered(33, "c", none, Progress{2, 1}, "b", none, first))
			until(s.Exchanges[4], at(10))
		}},
		{"a replay has left the retention", "", func(s story) { retained(s, first) }},
		{"a replay never leaves the retention", Windows, func(s story) { retained(s, none) }},
		{"a missing branch starts where the retention did at its snapshot", "", func(s story) { recut(s, 95, none) }},
		{"it starts where the retention did when it was last heard", "", func(s story) { recut(s, 95, first) }},
		{"it starts where the retention did only after it had left", Windows, func(s story) { recut(s, 93, first) }},
		{"it starts where the retention never did", Windows, func(s story) { recut(s, 95, Progress{1, 0}) }},
		{"it starts at an hour that only the receipts show", "", func(s story) { between(s, 35) }},
		{"it starts between two batches of one hour", Windows, func(s story) { between(s, 33) }},
		{"it starts where the retention did while it was paused", Windows, func(s story) { between(s, 35, pause) }},
		{"it starts where the retention did while its replies were held up", "", func(s story) { between(s, 35, cutUp) }},
		{"kept_since is later than the retention", Windows, func(s story) {
			retained(s, first)
			s.Exchanges[0].Answer.KeptSince = new(at(42))
		}},
		{"kept_since is later, for a clock that was ahead", "", func(s story) {
			retained(s, first)
			s.Exchanges[0].Answer.KeptSince, s.Lives[0].Skew = new(at(42)), 2*time.Second
		}},
		{"kept_since is before a batch that is forgotten", Windows, func(s story) {
			retained(s, first)
			s.Exchanges[0].Answer.KeptSince = new(at(10))
		}},
		{"a filter is ignored", Exact, func(s story) { s.Exchanges[0].Question.Exclude = []string{"/tree/"} }},
		{"a filter that keeps every key", "", func(s story) { s.Exchanges[0].Question.Contains = []string{"/"} }},
		{"a depth is ignored", Exact, func(s story) { s.Exchanges[0].Question.Depth = 3 }},
		{"a history", "", func(s story) { history(s) }},
		{"a history lacks a period", Histories, func(s story) { history(s).Points++ }},
		{"a history ends in the past", Histories, func(s story) {
			x := history(s)
			x.Sent, x.Received = at(12.1), at(12.2)
		}},
		{"a history hides an incomplete point", Histories, func(s story) { history(s).History.Points[0].Status = client.Incomplete }},
		{"a point is off by one", Exact, func(s story) { history(s).History.Points[0].Totals["requests"]++ }},
		{"a standing answer", "", func(s story) { standing(s, 11) }},
		{"a standing answer is older than it says", Fresh, func(s story) { standing(s, 1) }},
		{"a scrape has another bound", Scraped, func(s story) { standing(s, 11).Scraped["treetop_standing_unlisted_upper{"] = "0" }},
		{"a scrape has a key that has left", Scraped, func(s story) { standing(s, 11).Scraped[`treetop_standing_rank{key="/old",`] = "1" }},
		{"a prompt refusal", "", func(s story) { refused(s, refusalTime) }},
		{"a slow refusal", RefusesSoon, func(s story) { refused(s, refusalTime+time.Millisecond) }},
		{"four rounds owned to", ThreeRounds, func(s story) { s.Exchanges[1].Answer.Rounds = 4 }},
		{"four rounds seen by a branch", ThreeRounds, func(s story) { s.Lives[0].Reads["more"] = 1 }},
		{"a round hidden", ThreeRounds, func(s story) { s.Exchanges[0].Answer.Rounds = 1 }},
		{"a sound coordinator fails", Available, func(s story) { s.Exchanges[1].Answer, s.Exchanges[1].Failure = nil, "503" }},
		{"a window that is kept is refused", Available, func(s story) { s.Exchanges[1].Answer, s.Exchanges[1].Failure = nil, "no (HTTP 400)" }},
		{"a window from long ago is refused", "", func(s story) {
			since(s.Exchanges[1], at(-100))
			s.Exchanges[1].Answer, s.Exchanges[1].Failure = nil, "no (HTTP 400)"
		}},
		{"an honest branch is blamed", MissingListed, func(s story) { s.Exchanges[3].Answer.Missing[0].Violation = client.ViolationBody }},
		{"a rogue adds to an item, and makes one up", "", func(s story) {
			s.Rogue = "b1"
			a := s.Exchanges[0].Answer
			a.Snapshots["b1"], a.UnlistedUpper = client.Snapshot{Epoch: "never", Seq: 1 << 60}, a.Items[0].Upper
			a.Items[0].Key = "/made up"
		}},
		{"a rogue takes from an honest branch's count", Bounds, func(s story) {
			s.Rogue = "b1"
			for i := range s.Exchanges[0].Answer.Items {
				it := &s.Exchanges[0].Answer.Items[i]
				it.Lower, it.Upper, it.Total = 0, new(client.Count), new(client.Count)
			}
		}},
		{"a rogue hides an honest branch's items", Bounds, func(s story) {
			s.Rogue, s.Exchanges[0].Answer.Items = "b1", nil
		}},
		{"a rogue fails a question", Available, func(s story) {
			s.Rogue, s.Exchanges[1].Answer, s.Exchanges[1].Failure = "b1", nil, "no (HTTP 400)"
		}},
		{"a question ends at its last deadline", "", func(s story) { slowly(s, 70*time.Second) }},
		{"a question outlasts its last deadline", Deadline, func(s story) { slowly(s, 71*time.Second) }},
		{"a snapshot is dated after a batch that it lacks", OneSnapshot, func(s story) { dated(s.Exchanges[3], "b0", at(17)) }},
		{"a snapshot is dated before a batch that it holds", OneSnapshot, func(s story) { dated(s.Exchanges[2], "b0", at(9)) }},
		{"a snapshot is dated after its answer", OneSnapshot, func(s story) { dated(s.Exchanges[0], "b1", at(6)) }},
		{"a branch that has lost nothing is called behind", MissingListed, func(s story) { s.Exchanges[3].Answer.Missing[0].Reason = client.Behind }},
		{"a new roster", "", func(s story) { edited(s, 2, 0) }},
		{"a confirmed roster is lost in a crash", Rosters, func(s story) { edited(s, 1, 0, kill) }},
		{"a confirmed roster is lost with the disk", "", func(s story) { edited(s, 1, 0, wipe) }},
		{"an unconfirmed edit is sent again later", "", func(s story) { sentAgain(s, 0, true) }},
		{"a version is named before the edit that makes it", Rosters, func(s story) { sentAgain(s, 0, false) }},
		{"a version turns out to have other labels", Rosters, func(s story) { sentAgain(s, 1, true) }},
		{"a new roster's version with the old one's labels", Rosters, func(s story) { edited(s, 2, 1) }},
		{"never exact again", Recovers, func(s story) { s.Stuck = []string{"b1 is still behind"} }},
	} {
		t.Run(test.lie, func(t *testing.T) {
			t.Parallel()
			s := newStory()
			test.tell(s)
			if v := Judge(s.Record); test.breaks == "" && len(v.Violations) > 0 || test.breaks != "" && v.Broken()[test.breaks] == 0 {
				t.Errorf("%s: want %q broken, got\n%s", test.lie, test.breaks, report(v))
			}
		})
	}
}

func TestAnEdgeIsNeverWidenedPastOneThatIsKept(t *testing.T) {
	hour := func(h float64) time.Time { return time.Unix(1000*86400+int64(h*3600), 0) } // from a midnight
	for _, test := range []struct {
		asked, used, now float64
		near             bool
	}{
		{5, 0, 60, true}, {5, 24, 80, true}, {5, -1, 60, false}, {5, 25, 80, false}, {0, 24, 80, false},
		{5.5, 5, 50, true}, {5.5, 4.75, 50, false}, {5, 0, 50, false},
	} {
		if (Calendar{time.Hour}).isNear(hour(test.asked), hour(test.used), hour(test.now)) != test.near {
			t.Errorf("want %+v", test)
		}
	}
}

func TestOnlyALeapBackFreesTheHoursAhead(t *testing.T) {
	leap := Calendar{ShortHour}.leap()
	right := newHistory(&Life{Origin: fromNothing, Started: at(0)}, nil)
	ahead := newHistory(&Life{Origin: fromOwnDisk, Started: at(20), Skew: 2 * leap}, right)
	back := newHistory(&Life{Origin: fromOwnDisk, Started: at(40)}, ahead)
	if ahead.era(at(10), leap) != right || ahead.era(at(50), leap) != right || back.era(at(10), leap) != right || back.era(at(50), leap) != back {
		t.Error("an hour is held to the wrong life's mark")
	}
}
