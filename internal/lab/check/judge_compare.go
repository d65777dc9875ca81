package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
)

// comparison checks an answer's figures of its earlier window, and its ranking if that is by rise.
func (j *judge) comparison(i int, readings []*reading) {
	x := j.Exchanges[i]
	a, shift := x.Answer, x.Question.Compare
	end := cmp.Or(a.Until, &x.Received)
	holds := a.Before != nil && !a.Before.Since.After(a.Since.Add(-shift)) &&
		(!j.clockIsRight(x) || !a.Before.Until.Before(end.Add(-shift)) || !a.Before.Until.Before(x.oldest().Add(-shift)))
	if !j.ofExchange(i, Windows, holds, "its earlier window, %+v, does not hold its own less %v", a.Before, shift) {
		return
	}
	j.ofExchange(i, Last, !j.clockIsRight(x) || j.isNear(a.Since.Add(-shift), a.Before.Since, x.Received), "its earlier window, %+v, starts too early", a.Before)
	overrun := a.Before.Until.Sub(end.Add(-shift))
	j.ofExchange(i, Last, !j.clockIsRight(x) || overrun <= j.spacing(x.Received.Sub(a.Before.Since)), "its earlier window, %+v, ends %v too late", a.Before, overrun)
	like := a.Before.Since.Equal(a.Since.Add(-shift)) && !a.Before.Until.After(end.Add(j.step()-shift))
	j.ofExchange(i, Compared, !x.Question.ByRise || !j.clockIsRight(x) || like, "it takes rises from a longer window, %+v", a.Before)
	// Each choice is of a branch's spans in the two windows, in one order of the batches in doubt.
	choices, worlds := make([][][2]span, len(readings)), 1
	for b, r := range readings {
		starts, ends := []Progress{{}}, []Progress{{}}
		if r.Before != nil {
			starts, ends = r.life.at(r.Before.SinceSeq), r.life.at(r.Before.Seq)
		}
		j.ofExchange(i, Windows, r.Before != nil || r.missing, "%s does not name its batches in the earlier window", j.Branches[r.life.Branch])
		for _, now := range r.spans(r.starts, r.ends) {
			for _, before := range r.spans(starts, ends) {
				choices[b] = append(choices[b], [2]span{now, before})
			}
		}
		worlds = min(worlds*len(choices[b]), maxWorlds)
	}
	flaw := "it names batches of the earlier window that no branch has had"
	for world := 0; world < worlds && flaw != ""; world++ {
		spans, rest := make([][2]span, len(choices)), world
		for b, options := range choices {
			spans[b], rest = options[rest%len(options)], rest/len(options)
		}
		flaw = j.comparisonFlaw(x, spans, len(readings) == a.Branches && !slices.ContainsFunc(readings, func(r *reading) bool { return r.Before == nil }))
	}
	j.ofExchange(i, Compared, flaw == "", "%s", flaw)
}

// hasNoRises reports whether a question by rise was fairly refused: its earlier window starts before the steps that branches keep.
func (j *judge) hasNoRises(x *Exchange) bool {
	q := x.Question
	start := j.floor(cmp.Or(q.Since, x.Sent.Add(-q.Last)), j.step()).Add(-q.Compare)
	return q.ByRise && strings.Contains(x.Failure, "windows of one length") && j.floor(x.Received, j.step()).Sub(start) > stepHours*j.Hour
}

// earlierReadings returns the earlier windows of some readings, so that their edges can be checked.
func earlierReadings(readings []*reading) (earlier []*reading) {
	for _, r := range readings {
		if r.Before != nil && r.Answer.Before != nil {
			e := *r
			e.SinceSeq, e.Seq, e.since, e.until = &r.Before.SinceSeq, r.Before.Seq, r.Answer.Before.Since, r.Answer.Before.Until
			e.starts, e.ends = r.life.at(*e.SinceSeq), r.life.at(e.Seq)
			if len(e.starts) > 0 && len(e.ends) > 0 {
				earlier = append(earlier, &e)
			}
		}
	}
	return earlier
}

// comparisonFlaw says what is wrong with an answer in one world. Bounded means that both windows of every branch are named.
func (j *judge) comparisonFlaw(x *Exchange, spans [][2]span, bounded bool) string {
	q, a := x.Question, x.Answer
	count := func(keep func(name string) bool) (now, before, rises map[string]uint64) {
		var each [2][]span
		for _, both := range spans {
			if keep(j.Branches[both[0].branch]) {
				each[0], each[1] = append(each[0], both[0]), append(each[1], both[1])
			}
		}
		counter := slices.Index(counters[:], q.By)
		now, before, rises = j.items(q, each[0], counter), j.items(q, each[1], counter), map[string]uint64{}
		for key, total := range now {
			rises[key] = total - min(total, before[key])
		}
		return now, before, rises
	}
	now, before, rises := count(func(string) bool { return true })
	nowAnswered, beforeAnswered, risesAnswered := count(func(name string) bool { return !x.lacks(name) })
	fits := func(b *client.Bounds, total uint64) bool {
		if b == nil || b.Upper == nil {
			return b != nil && len(a.Missing) > 0 && uint64(b.Lower) <= total
		}
		return uint64(b.Lower) == total && *b.Upper == b.Lower
	}
	for _, it := range a.Items {
		switch {
		case !fits(it.Before, before[it.Key]) || !bounded && it.Before.Upper != nil:
			return fmt.Sprintf("%.60q had %d before, and is given %+v", it.Key, before[it.Key], it.Before)
		case q.ByRise && !fits(it.Now, now[it.Key]):
			return fmt.Sprintf("%.60q has %d now, and is given %+v", it.Key, now[it.Key], it.Now)
		case it.Answered != nil && (show(it.Answered.Before) != fmt.Sprint(beforeAnswered[it.Key]) || uint64(it.Answered.Values[q.By]) != nowAnswered[it.Key]):
			return fmt.Sprintf("%.60q has %d and had %d at the branches that answered, and is given %+v", it.Key, nowAnswered[it.Key], beforeAnswered[it.Key], it.Answered)
		}
	}
	if !q.ByRise {
		return ""
	}
	if len(x.Answer.Snapshots) < a.Branches && a.UnlistedUpper != nil {
		return "it bounds rises, though a branch has no snapshot"
	}
	flaw := rankingFlaw(a, rises, a.UnlistedUpper, a.Status == client.Exact, func(it client.Item) (client.Bounds, bool) {
		return client.Bounds{Lower: it.Lower, Upper: it.Upper}, it.Certain
	})
	if a.Answered == nil {
		return flaw
	}
	_, _, risesSound := count(func(name string) bool {
		return !slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Branch == name })
	})
	return cmp.Or(flaw,
		rankingFlaw(a, risesAnswered, &a.Answered.UnlistedUpper, a.Answered.Proven, func(it client.Item) (client.Bounds, bool) { return *it.AmongAnswered, false }),
		rankingFlaw(a, risesSound, nil, false, func(it client.Item) (client.Bounds, bool) { return client.Bounds{}, it.CertainAmongAnswered }))
}

// rankingFlaw holds an answer's claims on some branches against their true rises.
func rankingFlaw(a *client.Answer, rises map[string]uint64, unlisted *client.Count, proven bool, claim func(client.Item) (_ client.Bounds, certain bool)) string {
	var ranking, listed []string
	for key, rise := range rises {
		if rise > 0 {
			ranking = append(ranking, key)
		}
	}
	slices.SortFunc(ranking, func(a, b string) int { return cmp.Or(cmp.Compare(rises[b], rises[a]), strings.Compare(a, b)) })
	top := ranking[:min(a.K, len(ranking))]
	for _, it := range a.Items {
		b, certain := claim(it)
		if rise := client.Count(rises[it.Key]); b.Lower > rise || b.Upper != nil && *b.Upper < rise || proven && b.Lower != rise || certain && !slices.Contains(top, it.Key) {
			return fmt.Sprintf("%.60q has risen by %d, which is number %d, and is given %d to %s (certain: %t)", it.Key, rise, slices.Index(ranking, it.Key)+1, b.Lower, show(b.Upper), certain)
		}
		listed = append(listed, it.Key)
	}
	if proven && !slices.Equal(listed, top) {
		return fmt.Sprintf("it calls %.200q proven, and the highest rises are %.200q", fmt.Sprint(listed), fmt.Sprint(top))
	}
	if at := slices.IndexFunc(ranking, func(key string) bool { return !slices.Contains(listed, key) }); at >= 0 && unlisted != nil && rises[ranking[at]] > uint64(*unlisted) {
		return fmt.Sprintf("the unlisted %.60q has risen by %d, above %d", ranking[at], rises[ranking[at]], *unlisted)
	}
	return ""
}
