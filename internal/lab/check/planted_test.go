package check

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Planted bugs show that the check can fail. They are off because each takes minutes. Turn them on after a change to the judge. Journal 62
// counts the violations that each caused.
var planted = flag.Bool("planted", false, "build the nodes with one bug after another, and see that the check finds each (slow)")

// An edit replaces text that occurs once in a file of the product.
type edit struct{ file, old, new string }

// greeting gives a member a way to spend one round trip.
var greeting = edit{"coordinator/fleet/member.go", "// Resume asks", "func (m *Member) Greet() {\nm.branch.mu.Lock()\nv := m.branch.judge()\nm.branch.mu.Unlock()\nif v.usable {\n_, _ = v.session.poll(context.Background(), link.Background)\n}\n}\n\n// Resume asks"}

// plantedBugs are mistakes that someone could really make. The faults of each run
// are narrowed only to make it short.
var plantedBugs = []struct {
	name   string
	breaks Promise
	faults []Kind
	edits  []edit
}{
	{"recovers without the last entry of the log", Durable, []Kind{kill}, []edit{
		{"branch/store/disk/log.go", "max(one, two)", "min(one, two)"},
		{"branch/store/disk/log.go", "current.replay(current.Synced, current.size,", "current.replay(current.Synced, current.Synced,"},
	}},
	{"applies a resent batch again", Once, []Kind{kill}, []edit{
		{"branch/repair/offer.go", "case o.Number <= last:", "case o.Number < last:"},
	}},
	{"names an old epoch after a restart", OneSnapshot, []Kind{kill}, []edit{
		{"coordinator/fleet/member.go", "\troom.parts = slices.Grow(room.parts[:0], len(reply.Parts))[:len(reply.Parts)]\n", "\troom.parts = slices.Grow(room.parts[:0], len(reply.Parts))[:len(reply.Parts)]\ns.branch.mu.Lock()\nif len(s.branch.sessions) > 0 {\ns = s.branch.sessions[0]\n}\ns.branch.mu.Unlock()\n"},
	}},
	{"reads rows that changed after the pin", Exact, []Kind{slow}, []edit{
		{"branch/store/snapshot.go", "&generationMask < generations", "&generationMask < 0"},
	}},
	{"breaks ties the wrong way", Exact, []Kind{pause}, []edit{
		{"core/proof/verdict.go", "strings.Compare(a.Key, b.Key)", "strings.Compare(b.Key, a.Key)"},
	}},
	{"takes an unknown branch for an empty one", Bounds, []Kind{kill}, []edit{
		{"core/proof/verdict.go", "return p.Source == nil })", "return false })"},
	}},
	{"calls every bounded row certain", Certain, []Kind{kill, pause, cutBoth}, []edit{
		{"core/proof/verdict.go", "(row.beats(v.rival) ||", "(true ||"},
	}},
	{"bounds another counter without the missing branches", Also, []Kind{kill, cutBoth}, []edit{
		{"coordinator/answer/compare.go", "countIf(amount.Bounded, amount.Upper)", "countIf(true, amount.Upper)"},
	}},
	{"gives a ratio of a counter that was left out", Also, []Kind{kill}, []edit{
		{"coordinator/question/coverage.go", "coverage.PartlyCounted[counter]; !partly", "coverage.PartlyCounted[counter]; partly || !partly"},
	}},
	{"adds a missing branch to the totals of those that answered", Also, []Kind{kill, cutBoth}, []edit{
		{"coordinator/answer/answer.go", "\t\ta.Items = append(a.Items, it)\n", "if it.Answered != nil {\nit.Answered.Values[a.By] = it.Lower\n}\na.Items = append(a.Items, it)\n"},
	}},
	{"counts a missing branch in the top of those that answered", Answered, []Kind{kill, cutBoth}, []edit{
		{"core/proof/answered.go", "s.Without(places).bound(", "s.bound("},
	}},
	{"takes a branch to have been counting before its first batch", Counted, []Kind{wipe}, []edit{
		{"coordinator/question/coverage.go", "selection.Since == 0 || p.sinceSeq > 0", "selection.Since >= 0"},
	}},
	{"takes a counter that a batch leaves out for 0", Counted, []Kind{kill}, []edit{
		{"branch/store/counters.go", "b.unnamed = ^named", "b.unnamed = 0"},
	}},
	{"takes an added counter to have been counted all along", Counted, []Kind{kill, addCounters}, []edit{
		{"branch/store/counters.go", "s.manifest.Counted[c].LeftOut = item.Span{1, s.manifest.Seq}", ""},
	}},
	{"dates a counter by the first branch to count it", Counted, []Kind{kill, addCounters}, []edit{
		{"coordinator/question/coverage.go", "\ts.Branches++\n", "s.Branches++\nif s.since != 0 && gap.Since != 0 {\ns.since = min(s.since, gap.Since)\ngap.Since = s.since\n}\n"},
	}},
	{"bounds a branch by its neighbour's report", OneSnapshot, []Kind{kill, cutBoth}, []edit{
		{"core/proof/question.go", "bounds.Branch != q.Branches[b] || ", ""},
		{"coordinator/schedule/views.go", "&j.selection, b.Number)", "&j.selection, b.Number^1)"},
	}},
	{"keeps a branch's first report", NewestReport, []Kind{cutBoth}, []edit{
		{"coordinator/schedule/views.go", "old.Report == nil || newer", "old.Report == nil || newer && false"},
	}},
	{"bounds a branch by a report from before its loss was accepted", AcceptedLoss, []Kind{wipe, cutBoth}, []edit{
		{"core/proof/question.go", "bounds.Generation < q.Generations[b]", "false"},
	}},
	{"forgets its views when it restarts", StaysBounded, []Kind{pause, blindStart}, []edit{
		{"coordinator/engine/files.go", "err = e.scheduler.Load(now, filepath.Base(path), body)", ""},
	}},
	{"bounds a missing branch in no window but a report's own", WindowBounded, []Kind{kill, cutBoth}, []edit{
		{"core/outline/bound.go", "\tif !known {\n", "if !known || q.Selection.Windowed() {\n"},
	}},
	{"leaves late branches off the list", MissingListed, []Kind{pause, slow}, []edit{
		{"coordinator/answer/answer.go", "\t\tcase p.Missing &&", "case p.Missing && o.Reasons[names[b]].Reason == client.Late:\ncontinue\ncase p.Missing &&"},
	}},
	{"calls a branch behind that is only out of reach", MissingListed, []Kind{kill, cutBoth}, []edit{
		{"coordinator/answer/answer.go", "\t\t\tm = o.Reasons[names[b]]\n", "if m = o.Reasons[names[b]]; m.Reason == client.Unreachable {\nm.Reason = client.Behind\n}\n"},
	}},
	{"dates a snapshot from its answer", OneSnapshot, []Kind{kill, cutBoth}, []edit{
		{"coordinator/engine/answer.go", ", s.TakenAtMillis)", ", time.Now().UnixMilli())"},
	}},
	{"applies its roster file at every start", Rosters, []Kind{kill, relabel}, []edit{
		{"coordinator/rosterfile.go", "file.Asked, file.AskedAt = asked, askedAt", "file.Asked, file.AskedAt = true, askedAt"},
	}},
	{"leaves a question in its queue for 71 s", Deadline, []Kind{cutBoth}, []edit{
		{"coordinator/engine/engine.go", "\tanswered := make", "if q.K == 5 && time.Now().UnixMicro()%20 == 0 {\ntime.Sleep(71 * time.Second)\n}\nanswered := make"},
	}},
	{"lets a recent answer serve without max_age", Fresh, []Kind{pause}, []edit{
		{"coordinator/schedule/answer.go", "q.MaxAge > 0 && q.arrived.Sub(o.Start) <= q.MaxAge", "q.arrived.Sub(o.Start) <= q.MaxAge+300*time.Millisecond"},
		{"coordinator/answer/answer.go", "q.Arrived.Add(-q.MaxAge))", "q.Arrived.Add(-q.MaxAge-300*time.Millisecond))"},
	}},
	{"keeps marks by seq alone", Behind, []Kind{rollBack}, []edit{
		// Either of these would hide it: tips, and an old disk's wait for its other producers.
		{"coordinator/fleet/tips.go", "if got.Run == 0 || ", "if true || "},
		{"branch/repair/process.go", "case !heard || number > max(last, call.newest):", "case !heard && last < 0:"},
		{"core/branchmark/mark.go", "m.Progress.Covers(other.Progress)", "m.Progress.seq() >= other.Progress.seq()"},
		{"core/branchmark/mark.go", "		m.Progress = m.Progress.Join(other.Progress)\n", "		if other.Progress.seq() > m.Progress.seq() {\nm.Progress = other.Progress\n}\n"},
		{"core/branchmark/progress.go", "// Join returns", "func (p Progress) seq() (n uint64) {\n	for _, batch := range p {\n		n += batch\n	}\n	return n\n}\n\n// Join returns"},
	}},
	{"lets an old acceptance excuse a newer loss", Behind, []Kind{amnesia}, []edit{
		{"core/branchmark/mark.go", "m.Forgiven[e.ID] <= other.Generation", "false"},
	}},
	{"lets any mark vouch for a restore", Behind, []Kind{blindRestore}, []edit{
		{"core/branchmark/mark.go", "m.Coverage != nil && m.Coverage.Seq > 0 && ", ""},
	}},
	{"lets no mark vouch for a restore", Recovers, []Kind{restore}, []edit{
		{"core/branchmark/mark.go", "m.Coverage.Seq > 0 && ", "false && "},
	}},
	{"forgets that a gap shows a loss", Behind, []Kind{rollBack, wipe, restore}, []edit{
		{"branch/repair/state.go", "return len(s.Owed) > 0 || len(s.Unheard) > 0", "return len(s.Owed) > 0"},
		{"branch/repair/offer.go", "return p.judgeSkip(s, d, o)", "_, c := p.judgeSkip(s, d, o)\nreturn KnownSkip, Change{Heard: c.Heard}"},
	}},
	{"serves a window that overlaps a replay", Windows, []Kind{rollBack, wipe}, []edit{
		{"branch/store/losses.go", "case endsBefore:", "case endsBefore, l.IsReplayed(lost):"},
	}},
	{"begins each hour late", Windows, []Kind{kill}, []edit{
		{"branch/store/clock.go", "max((r.uptimeMicros()+offset)/manifest.MicrosPerSecond, 1)", "max((r.uptimeMicros()+offset-300_000)/manifest.MicrosPerSecond, 1)"},
	}},
	{"takes a step for the hour that it is in", Windows, []Kind{kill}, []edit{
		{"branch/store/window.go", "\tif t%step == 0 {\n", "t -= t % p.store.hourSeconds()\nif t%step == 0 {\n"},
	}},
	{"rounds the start of last up", Last, []Kind{kill}, []edit{
		{"coordinator/question/window.go", "max(grid.Floor(from), 0)", "min(grid.Ceil(from), now.Unix())"},
	}},
	{"counts last back from a wrong clock", Last, []Kind{wrongClock}, []edit{
		{"coordinator/question/window.go", "if len(others) <= agreeing {", "if len(others)+agreeing >= 0 {"},
	}},
	{"wants any one of contains", Exact, []Kind{pause}, []edit{
		{"core/item/filter.go", "m.finder.in(key) == m.wanted", "m.finder.in(key)&^m.wanted == 0 && (m.wanted == 0 || m.finder.in(key) != 0)"},
		{"core/item/sifter.go", "kept &= s.having[i]", "if s.wanted>>i > 1 { s.having[i+1] |= s.having[i] } else { kept &= s.having[i] }"},
		{"core/item/sifter.go", "s.wanted>>i&1 == 1 && !s.maySpell(k, i)", "false"},
	}},
	{"looks for exclude only after the prefix", Exact, []Kind{pause}, []edit{
		{"core/item/filter.go", "m.finder.in(key) == m.wanted", "m.finder.in(key)&m.wanted|m.finder.in(key[len(m.prefix):]) == m.wanted"},
		{"core/item/filter.go", "m.finder.in(start)", "m.finder.in(start[min(len(m.prefix), len(start)):])"},
		{"core/item/sifter.go", "kept &^= s.having[i]", "for n := range k.n { if key := k.Key(n); bytes.Contains(key[min(len(s.prefix), len(key)):], []byte(text)) { kept &^= 1 << n } }"},
	}},
	{"finds a suffix anywhere", Exact, []Kind{pause}, []edit{
		{"core/item/filter.go", "string(key[len(key)-len(text):]) == text", "strings.Contains(string(key), text)"},
		{"core/item/filter.go", "return m.endings[0][last[2]] & m.endings[1][last[1]] & m.endings[2][last[0]]", "return 1<<len(m.suffix) - 1"},
	}},
	{"counts the depth from the start of the key", Exact, []Kind{pause}, []edit{
		{"core/item/filter.go", "end, left := len(m.prefix),", "end, left := 0,"},
	}},
	{"bounds a missing branch's groups by its keys", Bounds, []Kind{kill, cutBoth}, []edit{
		{"core/item/includes.go", "if s.Depth != 0 || other.Depth != 0 {", "other.Depth *= min(s.Depth, 1)\nif s.Depth != 0 {"},
	}},
	{"widens the end of a window inwards", Last, []Kind{kill}, []edit{
		{"coordinator/question/window.go", "until = grid.Ceil(to)", "until = grid.Floor(to)"},
	}},
	{"counts a missing branch's old traffic in its source", Bounds, []Kind{kill, cutBoth}, []edit{
		{"coordinator/question/sources.go", "if !p.missing {", "if true {"},
	}},
	{"bounds the traffic of a branch that did not answer", Bounds, []Kind{kill}, []edit{
		{"coordinator/question/traffic.go", "bounded && s.part != nil && ", "bounded && "},
	}},
	{"ends a history with the last whole period", Histories, []Kind{kill}, []edit{
		{"coordinator/question/history.go", "now, count-1-i)", "now, count-i)"},
	}},
	{"gives every point of a history the counts since its start", Windows, []Kind{kill}, []edit{
		{"coordinator/question/history.go", "found, err := svc.lookUp(ctx, q.in(w))", "found, err := svc.lookUp(ctx, q.in(item.Window{Since: w.Since}))\nif err == nil {\nfound.Until = windowEnd(w.Until)\n}"},
	}},
	{"dates a standing answer from its arrival", Fresh, []Kind{pause}, []edit{
		{"coordinator/standing.go", "state.rules = rules", "state.asked, state.rules = n.config.Uptime().Elapsed, rules"},
	}},
	{"rounds a scraped bound to the nearest float", Scraped, []Kind{kill}, []edit{
		{"coordinator/standing_metrics.go", "toFloat(*upper, big.ToPositiveInf)", "float64(*upper)"},
	}},
	{"reads each snapshot a fourth time and does not say so", ThreeRounds, []Kind{pause}, []edit{
		{"coordinator/engine/call.go", "\te.unsent = append(e.unsent, c)\n", "if !c.Reads.Take && !c.Paged {\nc.member.Call(c.Reads, link.Request{Priority: c.Priority}, func(fleet.Reply) { e.starts.push(c) })\n} else {\ne.starts.push(c)\n}\n"},
	}},
	{"greets every branch first and does not say so", ThreeRounds, []Kind{pause}, []edit{
		greeting,
		{"coordinator/engine/call.go", "\te.unsent = append(e.unsent, c)\n", "go func() {\nif c.Reads.Take {\nc.member.Greet()\n}\ne.starts.push(c)\n}()\n"},
	}},
	{"greets a branch before a job, but only beside other questions", ThreeRounds, []Kind{pause}, []edit{
		greeting,
		{"coordinator/engine/engine.go", "// ask waits for", "var underWay = make(chan bool, 1<<16)\n\n// ask waits for"},
		{"coordinator/engine/engine.go", "\tanswered := make", "underWay <- true\ndefer func() { <-underWay }()\nif len(underWay) > 1 {\ne.config.Fleet.Members().All[0].Greet()\n}\nanswered := make"},
	}},
	{"fails a question that loses a branch", Available, []Kind{kill, pause}, []edit{
		{"coordinator/schedule/answer.go", "\t\texplain.OwnSeconds -= r.Seconds\n", "if r.Answered < r.Asked {\nreturn nil, answer.ErrDefect\n}\n"},
	}},
	{"refuses a question after two seconds", RefusesSoon, []Kind{cutBoth, slow}, []edit{
		{"coordinator/engine/engine.go", "\t\te.metrics.failed(err)\n", "e.metrics.failed(err)\ntime.Sleep(2 * time.Second)\n"},
	}},
	{"drops a key that finds no room, in a full fleet", Exact, []Kind{kill}, []edit{
		{"branch/store/commit.go", "\t\t\tkey, id, slot, known := g.countedAs(b, u)\n", "key, id, slot, known := g.countedAs(b, u)\nif id != u.ID {\ncontinue\n}\n"},
	}},
	{"leaves what is unnamed out of the bounds, in a full fleet", Bounds, []Kind{kill}, []edit{
		{"coordinator/answer/answer.go", "\tverdict = verdict.WithUnnamed()\n", ""},
	}},
	{"takes a batch that overflowed for whole, in a full fleet", Counted, []Kind{kill}, []edit{
		{"branch/store/counters.go", "next.LeftOut |= next.Named", ""},
	}},
	{"takes every batch to overflow, in a full fleet", Counted, []Kind{kill}, []edit{
		{"branch/store/full.go", "g.hasNewKey(b)\n\t}", "true, nil\n\t}"},
	}},
	{"takes no notice of a witness", Rosters, []Kind{lostChange}, []edit{
		{"coordinator/roster/witness.go", "return ok && l.witness(e, by)", "return ok || l.witness(e, by)"},
	}},
	{"takes any roster file that has changed for an edit", Rosters, []Kind{oldRosterFile}, []edit{
		{"coordinator/roster/edit.go", "return ErrMayUndo", "return nil"},
	}},
	{"answers before its marks are saved", Behind, []Kind{lostMark}, []edit{
		{"coordinator/roster/save.go", "Save(ctx context.Context) error {\n", "Save(ctx context.Context) error {\nif true {\nreturn nil\n}\n"},
	}},
	{"takes a copy of its folder for its own", Behind, []Kind{copyBack}, []edit{
		{"branch/birthmark.go", "born != written", "false"},
	}},
	{"never clears a debt", Recovers, []Kind{rollBack}, []edit{
		{"branch/repair/state.go", "delete(s.Owed, producer)", ""},
	}},
	{"takes other contents for a duplicate", Durable, []Kind{kill}, []edit{
		{"branch/repair/offer.go", "return Differs, p.judgeOther", "return Duplicate, p.judgeOther"},
	}},
	{"notes no batches beside its identity", Behind, []Kind{lostFolder}, []edit{
		{"branch/branch.go", "(_ *Node, err error) {", "(_ *Node, err error) {\nconfig.ProgressFile = \"\""},
	}},
	{"asks its branches before it has read the store, with etcd", Rosters, []Kind{missedChange}, []edit{
		{"coordinator/roster/barrier.go", "f.unread = l.readAfresh(ctx)", ""},
		{"coordinator/roster/barrier.go", "len(l.shownSoFar()) > 0", "false"},
		{"coordinator/roster/ledger.go", "await(ctx, l.readDue, readEvery)", "sleep(ctx, 5*time.Second)"},
	}},
	{"keeps its rows certain while it is unverified, with etcd", Unverified, []Kind{withoutEtcd}, []edit{
		{"coordinator/question/reply.go", "a.Items[i].Total, a.Items[i].Certain, a.Items[i].CertainAmongAnswered = nil, false, false", "a.Items[i].Total, a.Items[i].CertainAmongAnswered = nil, false"},
	}},
}

func TestPlantedBugsAreFound(t *testing.T) {
	if !*planted {
		t.Skip("it takes minutes: give -planted")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			config := Config{Fleet: QuickFleet(*seed), Faults: 40, Answers: 1000, Kinds: bug.faults, Full: strings.HasSuffix(bug.name, "in a full fleet")}
			if strings.HasSuffix(bug.name, "with etcd") {
				config.Fleet.Coordinators = 2
			}
			if bug.breaks == RefusesSoon {
				config.Crowds, config.Answers = true, 4000
			}
			if bug.breaks == AcceptedLoss {
				config.Faults = 120 // only about one wipe in ten ends in an accepted loss
			}
			if bug.faults[0] == amnesia || bug.faults[0] == blindRestore {
				config.Faults = 2 // each takes up to a minute
			}
			config.Fleet.Binary = buildWith(t, bug.edits)
			// Most bugs show within seconds.
			short := config
			short.Faults, short.Answers = min(config.Faults, 6), 150
			var verdict *Verdict
			for _, config := range []Config{short, config} {
				record, err := Run(t.Context(), config)
				if err != nil {
					t.Fatal(err)
				}
				verdict = Judge(record)
				t.Logf("seed %d, %d faults: broken %v", *seed, config.Faults, verdict.Broken())
				if verdict.Broken()[bug.breaks] > 0 {
					return
				}
			}
			t.Errorf("the check did not find %q broken:\n%s", bug.breaks, report(verdict))
		})
	}
}

// The long test is seldom run, so this one says when the code has moved from under a bug.
func TestPlantedBugsStillApply(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) { overlayWith(t, bug.edits) })
	}
}

// buildWith builds treetop as if the edits had been made, and leaves the source alone.
func buildWith(t *testing.T, edits []edit) (binary string) {
	binary = filepath.Join(t.TempDir(), "treetop")
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayWith(t, edits), "-o", binary, "github.com/fernway/treetop/cmd/treetop")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

// overlayWith writes edited copies of the source, and returns the file that has go build use them.
func overlayWith(t *testing.T, edits []edit) (path string) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, replace := t.TempDir(), map[string]string{}
	for _, e := range edits {
		source, err := filepath.Abs(filepath.Join("..", "..", e.file))
		must(err)
		current, edited := replace[source], filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		if current == "" {
			current = source
		}
		text, err := os.ReadFile(current)
		must(err)
		if n := strings.Count(string(text), e.old); n != 1 {
			t.Fatalf("internal/%s has %q %d times: plant this bug anew", e.file, e.old, n)
		}
		must(os.WriteFile(edited, []byte(strings.Replace(string(text), e.old, e.new, 1)), 0o600))
		replace[source] = edited
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(err)
	path = filepath.Join(dir, "overlay.json")
	must(os.WriteFile(path, overlay, 0o600))
	return path
}
