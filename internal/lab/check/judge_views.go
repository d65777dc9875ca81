package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// unfold returns the exchanges with those that are made of other questions put in their terms, so that every promise
// is held against them. A standing question was sent when its age says. Each point of a history is a question
// about one item, and these follow all the others. The record is left as it was.
func unfold(recorded []*Exchange) []*Exchange {
	all := slices.Clone(recorded)
	for i, x := range recorded {
		if x.Standing != "" && x.Answer != nil {
			all[i] = new(*x)
			all[i].read, all[i].Sent = x.Sent, x.Sent.Add(-seconds(x.Answer.AgeSeconds))
		}
		if x.History == nil {
			continue
		}
		for _, p := range x.History.Points {
			point := *x
			point.History, point.Question.Since, point.Question.Until = nil, p.Since, p.Until
			point.Item = &client.ItemAnswer{
				Status: p.Status, Lower: p.Lower, Totals: p.Totals, Snapshots: p.Snapshots, Missing: p.Missing, Since: &p.Since, Until: &p.Until, Coverage: p.Coverage,
				Unverified: p.Unverified,
			}
			all = append(all, &point)
		}
	}
	return all
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// periods checks that a history has the periods that were asked for, but for those that are no longer kept.
func (j *judge) periods(i int) {
	x := j.Exchanges[i]
	points, length := x.History.Points, j.Hour
	if x.Period == client.Day {
		length *= 24
	}
	exact := !slices.ContainsFunc(points, func(p client.Point) bool { return p.Status != client.Exact })
	j.ofExchange(i, Histories, len(points) > 0 && exact == (x.History.Status == client.Exact), "it is %s with %d points, of which all are exact: %t", x.History.Status, len(points), exact)
	if len(points) == 0 {
		return
	}
	present := points[len(points)-1].Since
	if j.clockIsRight(x) {
		j.ofExchange(i, Histories, !present.Before(j.floor(x.Sent, length)) && !present.After(x.Received), "its last period starts at %v", present)
	}
	for back := x.Points - 1; back >= 0; back-- {
		since := j.floor(present, length).Add(-time.Duration(back) * length)
		if len(points) > 0 && points[0].Since.Equal(since) && points[0].Until.Equal(since.Add(length)) {
			points = points[1:]
			continue
		}
		kept := j.leap()
		if j.Forgetful {
			kept = j.retention() - j.Hour
		} else if x.Period == client.Day {
			kept = keptDays * length
		}
		j.ofExchange(i, Histories, !j.clockIsRight(x) || j.olderThan(x, since, kept) || j.aboutRogueAlone(x), "it lacks the period from %v", since)
	}
	j.ofExchange(i, Histories, len(points) == 0, "%d of its points are not periods that were asked for", len(points))
}

// notAskedYet reports whether a standing question fairly had no answer, because its coordinator had only just started.
func (j *judge) notAskedYet(x *Exchange) bool {
	recently := x.Sent.Add(-patience / 2)
	fresh := j.Lives[0].Started.After(recently) || j.troubled(node{coordinatorPart, x.Coordinator}, recently, x.Received)
	return fresh && strings.Contains(x.Failure, "has no answer yet")
}

// clockTolerance allows for the time between two readings of a clock, on a busy machine.
const clockTolerance = 250 * time.Millisecond

// middleSnapshot returns the median time of the snapshots of the branches that answered, if any did.
func middleSnapshot(x *Exchange) (_ time.Time, answered bool) {
	var times []time.Time
	for name, s := range x.Answer.Snapshots {
		if !x.lacks(name) {
			times = append(times, s.TakenAt)
		}
	}
	if len(times) == 0 {
		return time.Time{}, false
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2], true
}

// scrape checks that a standing question's series say just what its answer does.
func (j *judge) scrape(i int) {
	x := j.Exchanges[i]
	want, got := seriesOf(x.Answer), maps.Clone(x.Scraped)
	// The answer was read after the scrape, and neither before x.read.
	age, err := strconv.ParseFloat(got["treetop_standing_age_seconds{"], 64)
	younger := seconds(x.Answer.AgeSeconds - age)
	j.ofExchange(i, Scraped, err == nil && younger >= 0 && younger <= x.Received.Sub(x.read), "its age is scraped as %g, and then given as %g", age, x.Answer.AgeSeconds)
	delete(got, "treetop_standing_age_seconds{")
	delete(got, "treetop_standing_up{")
	if since := x.Answer.Since; since != nil {
		// If no branch answered, the window ended when the question was asked: at x.Sent, or as much later as the reading took.
		length, err := strconv.ParseFloat(got["treetop_standing_window_seconds{"], 64)
		late := since.Add(seconds(length)).Sub(x.Sent)
		right := err == nil && (!j.clockIsRight(x) || late > -clockTolerance && late < x.Received.Sub(x.read)+clockTolerance)
		if middle, answered := middleSnapshot(x); answered {
			right = err == nil && (seconds(length)-max(0, middle.Sub(*since))).Abs() <= 2*time.Millisecond
		}
		j.ofExchange(i, Scraped, right, "its window is scraped as %g s from %v, and it was asked at %v", length, since, x.Sent)
		delete(got, "treetop_standing_window_seconds{")
	}
	for series, value := range want {
		scraped, err := strconv.ParseFloat(got[series], 64)
		j.ofExchange(i, Scraped, err == nil && scraped == value, "%.120s} is scraped as %q, and the answer has %g", series, got[series], value)
		delete(got, series)
	}
	j.ofExchange(i, Scraped, len(got) == 0, "the answer has nothing of the series %.200s", fmt.Sprint(got))
}

var labelEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// seriesOf returns an answer's series as docs/reference/metrics.md has them, each written up to its last label, the question.
func seriesOf(a *client.Answer) map[string]float64 {
	series := map[string]float64{}
	add := func(name string, value float64, labels ...string) {
		name = "treetop_standing_" + name + "{"
		for pair := range slices.Chunk(labels, 2) {
			name += pair[0] + `="` + labelEscapes.Replace(pair[1]) + `",`
		}
		series[name] = value
	}
	flag := map[bool]float64{true: 1}
	add("exact", flag[a.Status == client.Exact])
	add("missing_branches", float64(len(a.Missing)))
	add("branches", float64(a.Branches))
	away := len(slices.DeleteFunc(slices.Clone(a.Missing), client.Missing.Answered))
	add("answered_branches", float64(a.Branches-away))
	if away > 0 && a.Answered != nil {
		add("needed_to_change", outwards(&a.Answered.NeededToChange, big.Below))
		add("others_share_estimate", a.Answered.OthersShareEstimate)
	}
	for _, m := range a.Missing[:min(20, len(a.Missing))] {
		add("missing_branch", 1, "branch", m.Branch, "cause", m.Why())
	}
	add("unverified", flag[a.Unverified != nil])
	add("gap_branches", float64(len(slices.DeleteFunc(slices.Clone(a.Missing), func(m client.Missing) bool { return !m.Gap }))))
	add("bytes_served_branches", float64(cmp.Or(a.BytesServed, new(client.BytesServed)).Branches))
	add("written_off_branches", float64(len(a.WrittenOff)))
	add("removed_branches", float64(len(a.Removed)))
	add("closed_branches", float64(len(a.Closed)))
	add("closed_but_counting_branches", float64(len(a.ClosedButCounting)))
	add("not_fed_branches", float64(len(a.NotFed)))
	add("unlisted_upper", outwards(a.UnlistedUpper, big.Above))
	add("late_start_branches", float64(cmp.Or(a.LateStart, new(client.LateStart)).Branches))
	if a.LateStart == nil || !a.LateStart.NothingCounted {
		add("traffic", a.AllTraffic)
	}
	for counter, partly := range a.PartlyCounted {
		add("partly_counted_branches", float64(partly.Branches), "counter", counter)
	}
	for _, it := range a.Items {
		add("rank", float64(it.Rank), "key", it.Key)
		add("certain", flag[it.Certain], "key", it.Key)
		add("certain_among_answered", flag[it.CertainAmongAnswered], "key", it.Key)
		if total := it.AnsweredTotal(); total != nil {
			add("answered_total", outwards(total, big.Below), "key", it.Key)
		}
		bounds := map[string]client.Bounds{a.By: {Lower: it.Lower, Upper: it.Upper}}
		maps.Copy(bounds, it.Also)
		for counter, b := range bounds {
			add("lower", outwards(&b.Lower, big.Below), "counter", counter, "key", it.Key)
			// An answer's bounds are of batches. A series has no note beside it, so it bounds nothing where some traffic is in no batch.
			if _, partly := a.PartlyCounted[counter]; partly || len(a.WrittenOff) > 0 || a.LateStart != nil && a.LateStart.NothingCounted {
				b.Upper = nil
			}
			add("upper", outwards(b.Upper, big.Above), "counter", counter, "key", it.Key)
		}
	}
	return series
}

// outwards returns the nearest float that equals a bound or lies on the given side of it.
func outwards(bound *client.Count, side big.Accuracy) float64 {
	if bound == nil {
		return math.Inf(1)
	}
	nearest, lies := new(big.Float).SetUint64(uint64(*bound)).Float64()
	if lies == -side {
		return math.Nextafter(nearest, math.Inf(int(side)))
	}
	return nearest
}
