package outline

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
)

var lives = flag.Uint64("lives", 12, "how many branches to put through random faults")

const testHour, firstSecond = 12, 24 * 12 * 1000

type batch struct {
	at     int64
	digest uint64
	counts map[string]uint64
}

// A life is a branch, the coordinator's record of it, and the replies that are on their way.
type life struct {
	*testing.T
	*rand.Rand
	millis int64

	epoch, losses uint64
	// batches has those of each process, by its epoch.
	batches  map[uint64][]batch
	meter    *item.Meter
	teller   *Teller
	reporter *report.Reporter
	// taken has each snapshot that was pinned, by its time.
	taken map[int64]Point
	last  *pinned

	// doubtsFrom, unless it is 0, is the first time whose edge the next request comes too late to confirm.
	doubtsFrom int64

	record      *Record
	unconfirmed bool
	underWay    []func()
	shelf       *Shelf
	files       map[string][]byte
	// Without keepsFiles, some outlines are lost.
	keepsFiles bool
	// recapBytes counts what recaps have taken of the replies.
	recapBytes int
}

func newLife(t *testing.T, seed uint64) *life {
	l := &life{T: t, Rand: rand.New(rand.NewPCG(seed, 48)), millis: 1000 * firstSecond, batches: map[uint64][]batch{}, files: map[string][]byte{}}
	l.taken = map[int64]Point{}
	l.start(nil)
	l.newShelf()
	return l
}

func (l *life) check(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

func (l *life) newShelf() {
	l.shelf = NewShelf(func(name string) []byte { return l.files[name] })
	l.shelf.SetRoom(4 << 10)
}

// start begins a process on a disk with some batches.
func (l *life) start(disk []batch) {
	l.epoch++
	l.batches[l.epoch], l.meter, l.teller = nil, item.NewMeter(1, 0), &Teller{}
	l.reporter = report.NewReporter(reporttest.Secret, report.PageBytes)
	for _, b := range disk {
		l.apply(b)
	}
}

func (l *life) apply(b batch) {
	had := l.batches[l.epoch]
	if len(had) > 0 && had[len(had)-1].at != b.at {
		l.meter.Cut(uint64(len(had)))
	}
	for key, value := range b.counts {
		l.meter.Add(reporttest.Secret.ID([]byte(key)).Hi, 0, value)
	}
	l.batches[l.epoch] = append(had, b)
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func (l *life) count() {
	b := batch{l.millis / 1000, l.Uint64(), map[string]uint64{}}
	for range 3 {
		b.counts[pick(l.Rand, "a/", "b/")+pick(l.Rand, "", "x/", "y/")+pick(l.Rand, "1", "2", "3")] += pick[uint64](l.Rand, 1, 2, 5, 47, 1000)
	}
	l.apply(b)
}

func seqAt(batches []batch, time int64) uint64 {
	n, _ := slices.BinarySearchFunc(batches, time, func(b batch, time int64) int { return cmp.Compare(b.at, time) })
	return uint64(n)
}

func itemsOf(s item.Selection, batches []batch) map[string]uint64 {
	items, matcher := map[string]uint64{}, s.Matcher()
	for _, b := range batches {
		for key, value := range b.counts {
			if matcher.Keeps([]byte(key)) {
				items[cmp.Or(string(matcher.Group([]byte(key))), key)] += value
			}
		}
	}
	return items
}

type pinned struct {
	batches []batch
	recap   item.Recap
}

func (p *pinned) Recap() item.Recap { return p.recap }

func (p *pinned) End() (end lineage.Tip) {
	if n := len(p.batches); n > 0 {
		end.Seq, end.Digest = uint64(n), p.batches[n-1].digest
	}
	return end
}

func (p *pinned) LeadsThrough(end lineage.Tip) bool {
	return end.Seq == 0 || end.Seq <= uint64(len(p.batches)) && p.batches[end.Seq-1].digest == end.Digest
}

var testAsk = report.NewOutlineAsk(item.Directories{"", "a/", "a/x/", "b/y/"}, []int{1, 2, 1, 1})

// read has the branch answer a read of a new snapshot, and leaves the reply under way. It asks for an outline if the want has a window.
func (l *life) read(want Want) {
	l.millis++
	p := &pinned{l.batches[l.epoch], item.Recap{Step: l.millis / 1000, Roofs: l.meter.Roofs(), Losses: l.losses}}
	for _, time := range timesOf(p.recap.Step, testHour) {
		edges := &p.recap.Edges
		if l.doubtsFrom != 0 && time >= l.doubtsFrom {
			edges = &p.recap.Doubted
		}
		*edges = append(*edges, item.Edge{Time: time, Seq: seqAt(p.batches, time)})
	}
	for _, time := range datesOf(p.recap.Step) {
		p.recap.Further = append(p.recap.Further, item.Edge{Time: time, Seq: seqAt(p.batches, time)})
	}
	l.taken[l.millis], l.last = Point{l.epoch, uint64(len(p.batches))}, p
	l.readAgain(want)
}

// datesOf returns three times that are off the grid. They change often, and not when the grid's hours do.
func datesOf(step int64) []int64 {
	newest := (step-5)/testHour*testHour - 3*testHour + 5
	return []int64{newest, newest - testHour, newest - 2*testHour}
}

// readAgain is another read of the snapshot that has just been taken.
func (l *life) readAgain(want Want) {
	request, s, p := &report.Request{Ask: &wire.Ask{}}, want.Selection, l.last
	if s.Windowed() {
		request.AskForKeptOutline(testAsk, pick(l.Rand, 0, testAsk.Number))
	}
	request.Ask.Recap, l.unconfirmed = l.record.Ask(l.epoch, l.unconfirmed, s.Windowed()), false
	since, end := seqAt(p.batches, s.Since), seqAt(p.batches, cmp.Or(s.Until, 1<<40))
	l.check(l.reporter.Answer(reporttest.NewTable(itemsOf(s, p.batches[since:end])), request.Ask, func(tell *wire.Tell) error {
		tell.Recap = l.teller.Tell(p, request.Ask.Recap, testHour)
		l.recapBytes += proto.Size(tell.Recap) + proto.Size(request.Ask.Recap)
		reply, err := request.Read(reporttest.Secret, report.Page{
			Branch: "b", Read: &wire.Read{Ask: request.Ask, Selection: wire.NewSelection(s)}, Asked: time.UnixMilli(l.millis), Tell: reporttest.Recode(tell),
			Snapshot: proof.Snapshot{Epoch: l.epoch, SinceSeq: since, Seq: end, TakenAtMillis: l.millis}, Ahead: uint64(len(p.batches)) - end,
		})
		l.underWay = append(l.underWay, func() { l.hear(reply, request.Ask.Recap, want) })
		return err
	}))
}

func (l *life) hear(reply *report.Reply, asked *wire.RecapAsk, want Want) {
	record, err := l.record.Hear(reply, asked, testHour)
	l.check(err)
	l.record, l.unconfirmed = record, l.unconfirmed || reply.Recap != nil
	if reply.Outline != nil {
		var file bytes.Buffer
		stored, write := l.shelf.Put(reply, want.Slot, testAsk.Number)
		l.check(write(&file))
		l.record = l.record.With(stored)
		// A kill may lose the file, and leave the one that had its slot.
		if l.IntN(10) > 0 || l.keepsFiles {
			l.files[stored.File("b")] = file.Bytes()
		}
	}
}

func (l *life) deliver(i int) {
	hear := l.underWay[i]
	l.underWay = slices.Delete(l.underWay, i, i+1)
	hear()
}

func (l *life) exchange(want Want) {
	l.read(want)
	l.deliver(len(l.underWay) - 1)
}

func (l *life) wanted() (Want, bool) {
	return l.record.Wanted(1, l.millis/1000, testHour, func(*proof.Source) bool { return true })
}

// bound returns what the record makes of a selection, once that has faced the batches of the process that it names.
func (l *life) bound(s item.Selection, forgotten Point) *proof.Bounds {
	l.Helper()
	q := &proof.Question{Selection: s, Branches: []string{"b"}, Secret: reporttest.Secret, Bits: item.FingerprintBits}
	b := l.record.Bound(q, 0, Known{Shelf: l.shelf, Forgotten: forgotten})
	if b == nil {
		return nil
	}
	at, newest := b.Snapshot, l.batches[l.record.Head.Snapshot.Epoch]
	if at.SinceSeq != seqAt(newest, s.Since) || s.Until != 0 && at.Seq > seqAt(newest, s.Until) {
		l.Fatalf("%+v is not in %+v", at, s)
	}
	if taken := l.taken[at.TakenAtMillis]; taken.Epoch != at.Epoch || min(taken.Seq, seqAt(newest, cmp.Or(s.Until, 1<<40))) != at.Seq {
		l.Fatalf("%+v names %+v, but the snapshot that was taken then is %+v", s, at, taken)
	}
	for _, batches := range [][]batch{l.batches[at.Epoch], newest} {
		for key, value := range itemsOf(s, batches[at.SinceSeq:at.Seq]) {
			if _, most := b.Of(q.Secret.ID([]byte(key))); value > most {
				l.Fatalf("in %+v at %+v, %s is %d, and is bounded by %d", s, at, key, value, most)
			}
		}
	}
	return b
}

func (l *life) selection() item.Selection {
	edges := slices.Concat(window.Edges(l.record.Step, testHour), datesOf(l.record.Step))[pick(l.Rand, 0, 0, 0, 100):]
	edges = edges[:min(len(edges), pick(l.Rand, 4, 30, 80))]
	s := item.Selection{Prefix: pick(l.Rand, "", "a/", "a/x", "b/y/"), Depth: pick(l.Rand, 0, 0, 1, 2), Since: pick(l.Rand, 0, pick(l.Rand, edges...), pick(l.Rand, edges...))}
	if until := pick(l.Rand, edges...); until > s.Since && l.IntN(3) == 0 {
		s.Until = until
	}
	return s
}

func (l *life) save() (file []byte) {
	var records bytes.Buffer
	l.check(l.shelf.Write([]*Record{l.record})(&records))
	return records.Bytes()
}

// kill starts a coordinator on some records that were saved, and the present head.
func (l *life) kill(saved []byte) {
	l.newShelf()
	records, err := l.shelf.Read(bytes.NewReader(saved))
	l.check(err)
	l.record, err = l.record.SavedHead().Restore(append(records, nil)[0], testHour)
	l.check(err)
	l.underWay, l.teller = nil, &Teller{}
}

func TestRecordsAgreeWithBruteForce(t *testing.T) {
	t.Parallel()
	for seed := range *lives {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := newLife(t, seed)
			l.exchange(Want{})
			saved := l.save()
			for range 600 {
				disk := l.batches[l.epoch]
				switch n := l.IntN(100); {
				case n < 25:
					l.count()
				case n < 40:
					l.millis += pick[int64](l.Rand, 100, 400, 400, 1000, 30_000)
				case n < 50:
					l.read(Want{})
					for range l.IntN(3) {
						l.readAgain(Want{})
					}
				case n < 65:
					want, _ := l.wanted()
					l.read(want)
				case n < 90 && len(l.underWay) > 0:
					l.deliver(l.IntN(len(l.underWay)))
				case n < 92:
					l.underWay = nil
				case n < 93:
					l.start(disk)
				case n < 94 && seed%2 == 1:
					// It comes back with any disk that it has had, perhaps an old one, and may never notice.
					disk = l.batches[1+l.Uint64N(l.epoch)]
					l.start(disk[:len(disk)-l.IntN(min(len(disk), 9)+1)])
					l.losses += l.Uint64N(2)
				case n < 95:
					l.teller = &Teller{}
				case n < 98:
					saved = l.save()
				default:
					l.kill(saved)
				}
				head := Point{l.record.Head.Snapshot.Epoch, l.record.Head.Snapshot.Seq}
				s := l.selection()
				l.bound(s, Point{})
				// Only a kill can leave a record without its older edges.
				b := l.bound(s, head)
				if (l.record.ID != 0 || !s.Windowed()) && (b == nil || s.Until == 0 && b.Snapshot.Seq != head.Seq) {
					t.Fatalf("%+v is bounded by %+v, and the head is %+v", s, b, head)
				}
			}
		})
	}
}

// fetchAll lets some steps pass, each with its batches and all the outlines that are wanted.
func (l *life) fetchAll(steps int) {
	for range steps {
		l.count()
		l.millis += 1000 - l.millis%1000
		l.exchange(Want{})
		for want, wanted := l.wanted(); wanted; want, wanted = l.wanted() {
			l.exchange(want)
		}
	}
}

func TestOutlinesKeepToTheirSlotsAndLeaveNoGap(t *testing.T) {
	t.Parallel()
	l := newLife(t, 1)
	l.fetchAll(3*24*testHour + 7)
	if len(l.files) > Slots || len(l.record.Outlines) > Slots {
		t.Errorf("%d files and %d outlines for %d slots", len(l.files), len(l.record.Outlines), Slots)
	}
	// A window takes the longest pieces that fit it, and then shorter ones.
	for back, want := range map[int64]int{3: 3, 7: 7, 7 + testHour: 8, 7 + 24*testHour: 8, 7 + 72*testHour: 10, 8 + testHour: 9} {
		since, end, _ := l.record.Window(item.Selection{Since: l.record.Step - back})
		tiles := l.record.tile(0, since, end)
		if len(tiles) != want || tiles[0].SinceSeq > since || tiles[want-1].Seq != end {
			t.Errorf("the last %d steps take %+v, want %d outlines", back, tiles, want)
		}
	}
}

func TestOutlinesOutliveARestartButNoLoss(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault func(*life)
		kept  bool
	}{
		"a restart":            {func(l *life) { l.start(l.batches[1]) }, true},
		"a coordinator's kill": {func(l *life) { l.kill(l.save()) }, true},
		"a loss":               {func(l *life) { l.losses++ }, false},
		"an old disk":          {func(l *life) { l.start(l.batches[1][:4]); l.count() }, false},
		"a process that went back while the coordinator was down": {func(l *life) {
			l.kill(l.save())
			l.batches[1] = l.batches[1][:4]
			l.count()
		}, false},
	} {
		l := newLife(t, 1)
		l.fetchAll(5)
		c.fault(l)
		l.exchange(Want{})
		if kept := len(l.record.tile(0, 0, 5)) == 5; kept != c.kept || !kept && len(l.record.Outlines)+len(l.record.Older) > 0 {
			t.Errorf("after %s it has %+v", name, l.record)
		}
	}
}

func TestALateRequestTakesNoConfirmedEdgeAway(t *testing.T) {
	t.Parallel()
	const steps = 8 // more than every recap has
	for name, c := range map[string]struct {
		fault func(*life)
		kept  bool
	}{
		"nothing":            {func(*life) {}, true},
		"a restart":          {func(l *life) { l.start(l.batches[1]) }, true},
		"a loss":             {func(l *life) { l.losses++ }, false},
		"a shift of batches": {func(l *life) { l.start(l.batches[1][1:]) }, false},
	} {
		l := newLife(t, 1)
		l.exchange(Want{})
		saved := l.save()
		want := func(when string, last int64) {
			for time := int64(firstSecond + 1); time <= l.millis/1000; time++ {
				s := item.Selection{Since: time}
				_, _, confirmed := l.record.Window(s)
				if bounded := l.bound(s, Point{}) != nil; confirmed != (time <= last) || !bounded {
					t.Errorf("after %s and %s, step %d is confirmed: %t, and bounded: %t", name, when, time-firstSecond, confirmed, bounded)
				} else if !confirmed {
					l.wantBoundedFrom(last, s)
				}
			}
		}
		l.fetchAll(steps)
		c.fault(l)
		last := int64(firstSecond)
		if c.kept {
			last += steps
		}
		l.doubtsFrom = firstSecond + 1
		for range 3 {
			l.count()
			l.millis += 1000
			l.exchange(Want{})
			want("a late request", last)
		}
		l.kill(saved)
		want("a coordinator's kill", last)
		l.doubtsFrom = 0
		l.exchange(Want{})
		want("a prompt request", l.millis/1000)
	}
}

// A pause may have made the branch's clock slow, so any batch since the last confirmed edge may be in the window.
func TestADoubtedEdgeIsBoundedWhereverItReallyIs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		l := newLife(t, seed)
		l.fetchAll(4)
		saved, confirmed := l.save(), l.millis/1000
		l.doubtsFrom = confirmed + 1
		l.fetchAll(6)
		if seed%2 == 1 {
			l.kill(saved)
		}
		for _, s := range []item.Selection{{Since: confirmed + 6}, {Since: confirmed + 3, Depth: 1}, {Since: confirmed, Until: confirmed + 1}} {
			l.wantBoundedFrom(confirmed, s)
		}
	}
}

// wantBoundedFrom demands bounds that hold whichever of the batches since some time are in the window.
func (l *life) wantBoundedFrom(time int64, s item.Selection) {
	l.Helper()
	b, batches := l.bound(s, Point{}), l.batches[l.epoch]
	if b == nil {
		l.Fatalf("%+v is unbounded", s)
	}
	for key, value := range itemsOf(s, batches[seqAt(batches, time):]) {
		if least, most := b.Of(reporttest.Secret.ID([]byte(key))); least > 0 || value > most {
			l.Fatalf("in %+v, %s may be 0 to %d, and is bounded by %d and %d", s, key, value, least, most)
		}
	}
}

func TestADoubtedEdgeNeedsNoConfirmedOneBeforeIt(t *testing.T) {
	l := newLife(t, 1)
	l.doubtsFrom = item.NoStart
	l.fetchAll(4)
	for time := int64(firstSecond + 1); time <= l.millis/1000; time++ {
		l.wantBoundedFrom(firstSecond, item.Selection{Since: time})
	}
}

// The late recap has just the edges that the branch knows the record to have. But that has gained more since.
func TestALateRecapBuildsOnNoEarlierOne(t *testing.T) {
	t.Parallel()
	l := newLife(t, 1)
	l.fetchAll(8)
	l.exchange(Want{})
	l.exchange(Want{})
	known := l.millis / 1000
	l.millis += 8000
	l.read(Want{})
	l.doubtsFrom = known + 1
	l.read(Want{})
	l.deliver(0)
	l.deliver(0)
	for time := int64(firstSecond + 1); time <= l.millis/1000; time++ {
		if l.bound(item.Selection{Since: time}, Point{}) == nil {
			t.Errorf("step %d is unbounded", time-firstSecond)
		}
	}
}

func TestFewRepliesCarryARecap(t *testing.T) {
	t.Parallel()
	l := newLife(t, 1)
	const steps, replies = 10, 300
	for step := range 1 + steps {
		for range replies {
			l.count()
			l.exchange(Want{})
		}
		l.millis += 1000 - l.millis%1000
		l.recapBytes *= min(step, 1)
	}
	if each := l.recapBytes / steps; each > 5*replies/2 {
		t.Errorf("recaps take %d bytes in a step of %d replies", each, replies)
	}
}

func TestAMalformedRecapIsRefused(t *testing.T) {
	for name, m := range map[string]*wire.Recap{
		"an edge ahead":    {Step: firstSecond, Edges: []int64{7}},
		"a date ahead":     {Step: firstSecond, Edges: make([]int64, 6), Further: []int64{5, 7}},
		"too many edges":   {Step: firstSecond, Edges: make([]int64, 999)},
		"a roof ahead":     {Roofs: []*wire.Roof{{SinceSeq: 2, Batches: new(uint64(1<<64 - 1))}}},
		"too many roofs":   {Roofs: []*wire.Roof{{}, {}, {}, {}}},
		"too many levels":  {Roofs: []*wire.Roof{{Levels: make([]byte, 17)}}},
		"tiers cut short":  {Roofs: []*wire.Roof{{SinceSeq: 2, Earlier: 1, Tiers: make([]byte, 21)}}},
		"tiers too early":  {Roofs: []*wire.Roof{{SinceSeq: 2, Earlier: 3, Tiers: make([]byte, 22)}}},
		"tiers by nothing": {Roofs: []*wire.Roof{{SinceSeq: 2, Tiers: make([]byte, 22)}}},
		"an end ahead":     {End: &wire.LineageEnd{Seq: 6}},
		"a step off scale": {Step: -1 << 63},
	} {
		reply := &report.Reply{Source: proof.Source{Snapshot: proof.Snapshot{Epoch: 1, Seq: 5}}, Recap: m}
		if record, err := (*Record)(nil).Hear(reply, nil, testHour); err == nil || record != nil {
			t.Errorf("%s is taken: %+v", name, record)
		}
	}
}

// The former certificate may have been revoked.
func TestARecordKeepsNoSnapshotOfAnotherCertificate(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		l := newLife(t, 1)
		l.fetchAll(4)
		if len(l.record.Passed) == 0 {
			t.Fatal("the record has no earlier snapshot")
		}
		l.record.Head.Sender++
		if restarts {
			l.start(l.batches[l.epoch])
		}
		l.count()
		l.millis++
		l.exchange(Want{})
		if len(l.record.Passed) > 0 {
			t.Errorf("after a restart (%t), it has %+v", restarts, l.record.Passed)
		}
	}
}
