package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// exchange checks all that can be told from one answer alone, and returns the snapshots that it names.
func (j *judge) exchange(i int) []*reading {
	x := j.Exchanges[i]
	// A client that fails over always has a sound coordinator to turn to.
	if x.Coordinator == anyCoordinator || !j.troubled(node{coordinatorPart, x.Coordinator}, x.Sent, x.Received) {
		if took := x.Received.Sub(x.Sent); x.Refused {
			j.ofExchange(i, RefusesSoon, took <= refusalTime, "it was refused after %v", took)
		} else {
			j.ofExchange(i, Available, x.Failure == "" || j.outOfReach(x) || j.hasNoRises(x) || j.clockInDoubt(x) || j.refusedByRogue(x) || j.notAskedYet(x) || j.outdated(x), "%s", x.Failure)
		}
	}
	j.deadline(i)
	if x.Failure != "" {
		return nil
	}
	if x.History != nil {
		j.periods(i)
		return nil
	}
	if x.Scraped != nil {
		j.scrape(i)
	}
	missing := j.attendance(i)
	j.verification(i)
	j.rosterUsed(i)
	_, snapshots, listed := x.scope()
	_, tainted := snapshots[j.Rogue]
	snapshots = maps.Clone(snapshots)
	delete(snapshots, j.Rogue)
	var readings []*reading
	for name, snapshot := range snapshots {
		if r := j.read(i, name, snapshot); r != nil {
			r.missing = missing[name]
			if at := slices.IndexFunc(listed, func(m client.Missing) bool { return m.Branch == name }); at >= 0 {
				r.lost = listed[at].Lost
			}
			readings = append(readings, r)
		}
	}
	j.windowUsed(i, readings)
	j.lateStart(i)
	if len(readings) == len(snapshots) {
		unbounded := false
		for name := range missing {
			_, bounded := snapshots[name]
			unbounded = unbounded || !bounded && !(tainted && name == j.Rogue)
		}
		j.figures(i, readings, unbounded, tainted)
		if x.Question.Compare != 0 && !tainted {
			j.comparison(i, readings)
		}
	}
	return readings
}

// deadline checks that a question ends by its deadline, or within 20 s for each of two more rounds.
func (j *judge) deadline(i int) {
	x := j.Exchanges[i]
	// Outside a crowd a refused question is asked again, and a history is many questions. TPUT has no such limit.
	if !x.InCrowd || x.Points > 0 || x.Question.Plan == "tput" {
		return
	}
	const round, readiness = 20 * time.Second, 15 * time.Second
	limit := max(30*time.Second, x.Question.Wait) + 2*round
	asked := node{coordinatorPart, x.asked()}
	for _, f := range j.faults[asked] {
		if f.overlaps(x.Sent, x.Received) {
			limit += f.Ended.Sub(f.Began)
		}
	}
	if j.troubled(asked, x.Sent.Add(-readiness), x.Sent) {
		limit += readiness
	}
	took := x.Received.Sub(x.Sent)
	j.ofExchange(i, Deadline, took <= limit, "it took %v, and %s", took, x.outcome())
}

// A question that is over this quickly cannot have outlived its lease or its connection.
const quick = 2 * time.Second

// attendance checks that an answer accounts for just the branches asked about, and returns which of the missing did not answer.
func (j *judge) attendance(i int) map[string]bool {
	x := j.Exchanges[i]
	status, _, list := x.scope()
	j.ofExchange(i, MissingListed, (status == client.Exact) == (len(list) == 0 && !x.unverified()), "it is %s with %d branches missing", status, len(list))

	reasons := []client.Reason{client.Unreachable, client.Late, client.Restarted, client.Behind, client.OverBudget}
	missing, listed := map[string]bool{}, map[string]bool{}
	for _, m := range list {
		j.ofExchange(i, MissingListed, !listed[m.Branch] && slices.Contains(reasons, m.Reason), "%s is listed twice, or for the unknown reason %q", m.Branch, m.Reason)
		j.ofExchange(i, MissingListed, m.Violation == "" || m.Branch == j.Rogue, "%s is honest, but is blamed: %s", m.Branch, m.Detail)
		if m.Reason == client.Restarted && m.Branch != j.Rogue && x.Received.Sub(x.oldest()) < quick {
			cause := j.troubled(node{branchPart, slices.Index(j.Branches, m.Branch)}, x.oldest().Add(-time.Minute), x.Received)
			j.ofExchange(i, MissingListed, cause, "%s is said to have restarted, but nothing had been done to it: %s", m.Branch, m.Detail)
		}
		// A branch that cannot place a window's edge is called behind too.
		if m.Reason == client.Behind && m.Branch != j.Rogue && !x.windowed() && !j.Forgetful {
			j.ofExchange(i, MissingListed, j.hadAnotherDisk(m.Branch, x.Received), "%s is said to be behind, but has only ever had its own disk: %s", m.Branch, m.Detail)
		}
		j.ofExchange(i, MissingListed, !m.Unproven || x.Question.ByRise && m.Reason == client.OverBudget, "%s is called unproven", m.Branch)
		if m.Lost != nil && m.Branch != j.Rogue {
			accepted := j.troubled(node{branchPart, slices.Index(j.Branches, m.Branch)}, time.Time{}, x.Received, acceptLoss)
			j.ofExchange(i, MissingListed, accepted && x.windowed(), "%s tells of a loss that nobody wrote off, or outside a window", m.Branch)
		}
		missing[m.Branch], listed[m.Branch] = !m.Answered(), true
	}
	got, all := x.branches(), x.accountedFor()
	one, other := selected(j.Branches, x.Question.Where, 0), selected(j.Branches, x.Question.Where, 1)
	j.ofExchange(i, MissingListed, slices.Equal(all, one) || slices.Equal(all, other), "it accounts for %v, but the roster selects %v or %v", all, one, other)
	j.writtenOff(i)

	for branch, name := range j.Branches {
		for _, f := range j.faults[node{branchPart, branch}] {
			if f.Kind.silences() && f.Struck.Before(x.oldest()) && f.Lifted.After(x.Received) && slices.Contains(got, name) {
				j.ofExchange(i, MissingListed, missing[name], "%s is counted, but was out of reach (%s) all the while", name, f.Kind)
			}
		}
	}
	return missing
}

// hadAnotherDisk reports whether some process with a branch's identity had started on any but its first disk.
func (j *judge) hadAnotherDisk(name string, before time.Time) bool {
	branch := slices.Index(j.Branches, name)
	return branch >= 0 && slices.ContainsFunc(j.lives[branch], func(h *history) bool { return h.disk != j.lives[branch][0] && h.Started.Before(before) })
}

// read works out which batches a named snapshot stands for.
func (j *judge) read(i int, name string, snapshot client.Snapshot) *reading {
	r := &reading{Exchange: j.Exchanges[i], Snapshot: snapshot, exchange: i, starts: []Progress{{}}}
	r.since, r.until = r.window()
	if branch := slices.Index(j.Branches, name); branch >= 0 {
		for _, h := range j.lives[branch] {
			if h.Epoch == snapshot.Epoch {
				r.life, r.ends = h, h.at(snapshot.Seq)
			}
		}
	}
	if !j.ofExchange(i, OneSnapshot, len(r.ends) > 0, "%s never was at seq %d in epoch %s", name, snapshot.Seq, snapshot.Epoch) {
		return nil
	}
	if j.Forgetful && r.since.IsZero() {
		// Each branch answers from where the retention started when it took its snapshot.
		r.since, r.SinceSeq = j.floor(snapshot.TakenAt.Add(-j.retention()), j.Hour), cmp.Or(r.SinceSeq, new(uint64))
		origin := r.life
		for origin.parent != nil {
			origin = origin.parent
		}
		r.retained, r.mayStartEarly = true, origin != j.lives[r.life.Branch][0] && (r.life.slowest != 0 || r.life.fastest != 0)
	}
	if !r.since.IsZero() && !j.ofExchange(i, Windows, r.SinceSeq != nil, "%s has no since_seq", name) {
		return nil
	}
	if r.SinceSeq != nil {
		r.starts = r.life.at(*r.SinceSeq)
		sound := len(r.starts) > 0 && *r.SinceSeq <= r.Seq && (*r.SinceSeq == 0 || !r.since.IsZero())
		if !j.ofExchange(i, Windows, sound, "%s has a window from seq %d to seq %d", name, *r.SinceSeq, r.Seq) {
			return nil
		}
	}
	return r
}

// A span is the batches of one branch that are in end and not in start.
type span struct {
	branch     int
	start, end Progress
	// byName leaves out the keys that the branch has no room for.
	byName bool
	// of is the key space.
	of string
}

// spans returns the branch's spans from one of some starts to one of some ends.
func (r *reading) spans(starts, ends []Progress) (spans []span) {
	for _, end := range ends {
		for _, start := range starts {
			if end.covers(start) {
				spans = append(spans, span{branch: r.life.Branch, start: start, end: end, of: r.Question.Of})
			}
		}
	}
	return spans
}

// A finding is the outcome of one test of an answer's figures.
type finding struct {
	promise Promise
	broken  string // empty if the promise was kept
}

// maxWorlds limits how many orders of the batches in doubt are tried for one answer.
const maxWorlds = 1024

// figures recounts an answer from the batches themselves. It must be true in
// at least one world: one choice, for each branch, of what its seq stands for.
// Tainted means that the figures also hold something that the rogue has said.
func (j *judge) figures(i int, readings []*reading, unbounded, tainted bool) {
	choices, worlds := make([][]span, len(readings)), 1
	for b, r := range readings {
		choices[b] = r.spans(r.starts, r.ends)
		worlds = min(worlds*len(choices[b]), maxWorlds)
	}
	if !j.ofExchange(i, Windows, worlds > 0, "a window ends before it starts") {
		return
	}
	var findings []finding
	for world := range worlds {
		spans := make([]span, len(choices))
		for b, options := range choices {
			spans[b], world = options[world%len(options)], world/len(options)
		}
		switch x := j.Exchanges[i]; {
		case x.Item != nil:
			findings = j.itemFigures(x, spans, tainted)
		case x.Question.ByRise: // comparison checks the rest
			findings = j.otherFigures(x, spans, unbounded)
		case tainted:
			findings = j.taintedFigures(x, spans, unbounded)
		default:
			findings = slices.Concat(j.topFigures(x, spans, unbounded), j.otherFigures(x, spans, unbounded), j.answeredFigures(x, spans))
		}
		findings = append(findings, j.coverage(j.Exchanges[i], readings, spans, tainted), j.fullness(j.Exchanges[i], spans))
		if !slices.ContainsFunc(findings, func(f finding) bool { return f.broken != "" }) {
			break
		}
	}
	for _, f := range findings {
		j.ofExchange(i, f.promise, f.broken == "", "%s", f.broken)
	}
}

// count adds one counter of a span's batches to totals, by key.
func (j *judge) count(totals []uint64, s span, counter int) {
	for p, batches := range j.batches[s.branch] {
		for _, batch := range batches[min(s.start[p], maxBatches):min(s.end[p], maxBatches)] {
			for _, u := range batch {
				if !s.byName || !j.traffic.lacks(s.branch, u.key) {
					totals[u.key] += j.traffic.valueIn(s.of, u, counter)
				}
			}
		}
	}
}

// items returns the totals of one counter for every item that a question is about.
func (j *judge) items(q client.Question, spans []span, counter int) map[string]uint64 {
	totals := make([]uint64, len(j.traffic.keys))
	for _, s := range spans {
		j.count(totals, s, counter)
	}
	items := map[string]uint64{}
	for i, key := range j.traffic.keys {
		if name, selected := itemOf(q, key); selected {
			items[name] += totals[i]
		}
	}
	return items
}

// itemOf returns the item that a key counts for, if the question is about that key.
func itemOf(q client.Question, key string) (item string, selected bool) {
	if q.ByPath {
		key, _, _ = strings.Cut(key, "?")
	}
	in := func(text string) bool { return strings.Contains(key, text) }
	rest, selected := strings.CutPrefix(key, q.Prefix)
	if !selected || slices.ContainsFunc(q.Exclude, in) || slices.ContainsFunc(q.Contains, func(text string) bool { return !in(text) }) {
		return "", false
	}
	if len(q.Suffix) > 0 && !slices.ContainsFunc(q.Suffix, func(text string) bool { return strings.HasSuffix(key, text) }) {
		return "", false
	}
	if q.Depth == 0 {
		return key, true
	}
	parts := strings.SplitAfter(rest, "/")
	return q.Prefix + strings.Join(parts[:min(q.Depth, len(parts))], ""), true
}

func (j *judge) topFigures(x *Exchange, spans []span, unbounded bool) []finding {
	q, answer := x.Question, x.Answer
	totals := j.items(q, spans, slices.Index(counters[:], q.By))
	var ranking []string
	var all float64
	for key, total := range totals {
		if total > 0 {
			ranking, all = append(ranking, key), all+float64(total)
		}
	}
	slices.SortFunc(ranking, func(a, b string) int { return cmp.Or(cmp.Compare(totals[b], totals[a]), strings.Compare(a, b)) })
	top := ranking[:min(q.K, len(ranking))]

	findings := []finding{{promise: Bounds}}
	broken := func(promise Promise, format string, args ...any) {
		// The first flaw in an answer says enough.
		if !slices.ContainsFunc(findings, func(f finding) bool { return f.promise == promise && f.broken != "" }) {
			findings = append(findings, finding{promise, fmt.Sprintf(format, args...)})
		}
	}
	exact := answer.Status == client.Exact
	if exact {
		findings = append(findings, finding{promise: Exact})
		if len(answer.Items) != len(top) {
			broken(Exact, "it lists %d items of %d", len(answer.Items), len(top))
		}
	} else if slices.ContainsFunc(answer.Items, func(it client.Item) bool { return it.Certain }) {
		findings = append(findings, finding{promise: Certain})
	}
	// Shares are given of this sum. It may leave out a missing branch, but may not count other keys.
	if answer.AllTraffic > all*(1+1e-5) || exact && answer.AllTraffic < all*(1-1e-5) {
		broken(Bounds, "all_traffic is given as %g, and is %g", answer.AllTraffic, all)
	}
	// holds reports whether an upper bound is true of a total, and is null when it has to be.
	holds := func(upper *client.Count, total uint64) bool {
		if upper == nil {
			return !exact
		}
		return !unbounded && uint64(*upper) >= total
	}

	listed, inTop := map[string]bool{}, map[string]bool{}
	for _, key := range top {
		inTop[key] = true
	}
	for row, it := range answer.Items {
		key := it.Key
		total, known := totals[key]
		if !known || listed[key] || it.Rank != row+1 || row >= q.K || row > 0 && it.Lower > answer.Items[row-1].Lower {
			broken(Bounds, "row %d, %.60q with rank %d, does not belong there", row+1, it.Key, it.Rank)
			continue
		}
		listed[key] = true
		if uint64(it.Lower) > total || !holds(it.Upper, total) {
			broken(Bounds, "%.60q is given as %d to %s, and is %d (some branch has no snapshot: %t)", it.Key, it.Lower, show(it.Upper), total, unbounded)
		}
		if it.Certain && (unbounded || !inTop[key]) {
			broken(Certain, "%.60q is called certain, and is number %d (some branch has no snapshot: %t)", it.Key, slices.Index(ranking, key)+1, unbounded)
		}
		switch {
		case !exact:
			if it.Total != nil {
				broken(Bounds, "%.60q has a total in an incomplete answer", it.Key)
			}
		case row < len(top) && key != top[row]:
			broken(Exact, "number %d is %.60q with %d, not %.60q with %d", row+1, top[row], totals[top[row]], it.Key, total)
		case it.Total == nil || it.Upper == nil || uint64(*it.Total) != total || it.Lower != *it.Total || *it.Upper != *it.Total:
			broken(Exact, "%.60q is given as %s (%d to %s), and is %d", it.Key, show(it.Total), it.Lower, show(it.Upper), total)
		}
	}
	name, most := "", uint64(0)
	if at := slices.IndexFunc(ranking, func(key string) bool { return !listed[key] }); at >= 0 {
		name, most = ranking[at], totals[ranking[at]]
	}
	for _, o := range answer.Outsiders {
		if listed[o.Key] || uint64(o.Lower) > totals[o.Key] || !holds(o.Upper, totals[o.Key]) {
			broken(Bounds, "the outsider %.60q is listed, or is given as %d to %s, and is %d", o.Key, o.Lower, show(o.Upper), totals[o.Key])
		}
	}
	if !holds(answer.UnlistedUpper, most) {
		broken(Bounds, "unlisted_upper is %s, and the unlisted %.60q is %d (some branch has no snapshot: %t)", show(answer.UnlistedUpper), name, most, unbounded)
	}
	return findings
}

// itemFigures recounts one key. A point of a history has no holders, so what the rogue has added to it is not known.
func (j *judge) itemFigures(x *Exchange, spans []span, tainted bool) []finding {
	promise, sums := Bounds, x.Item.Lower
	if x.Item.Status == client.Exact {
		promise, sums = Exact, x.Item.Totals
	} else if len(x.Item.Totals) > 0 {
		return []finding{{Bounds, "it has totals, though incomplete"}}
	}
	if x.Traffic != nil && upperFlaw(x.Traffic) != "" {
		return []finding{{promise, upperFlaw(x.Traffic)}}
	}
	for c, counter := range counters {
		if _, given := sums[counter]; !given && c >= firstCounters && !x.Added {
			continue
		}
		held := map[string]client.Count{}
		for _, holder := range x.Item.Holders {
			held[holder.Branch] = holder.Values[counter]
		}
		sum := held[j.Rogue]
		for _, s := range spans {
			name, value := j.Branches[s.branch], client.Count(j.held(x, s, c))
			sum += value
			if held[name] != value && x.Points == 0 {
				return []finding{{promise, fmt.Sprintf("%s at %s is given as %d, and is %d", counter, name, held[name], value)}}
			}
		}
		if sums[counter] < sum || sums[counter] > sum && !(tainted && x.Points > 0) {
			return []finding{{promise, fmt.Sprintf("%s is given as %d, and is %d", counter, sums[counter], sum)}}
		}
	}
	// A point has no ratios, and the rogue can make them anything.
	if x.Points > 0 || tainted {
		return []finding{{promise: promise}}
	}
	return []finding{{promise: promise}, {Also, ratiosFlaw(x, sums, x.Item.HitRatio, x.Item.ByteHitRatio, true)}}
}

func show(count *client.Count) string {
	if count == nil {
		return "null"
	}
	return fmt.Sprint(*count)
}
