// Package operators is the people and dashboards that ask: who asks what and when, which class
// each question falls in, and how the waits of a class are summed up.
//
// It reads no clock and does no I/O, so a fleet of real processes and a
// simulated one can be asked the same questions and judged by the same rules.
package operators

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// A Mix says how much is asked, and of what kind.
type Mix struct {
	// Operators each ask every 1 to 5 minutes, or Speed times as often.
	Operators int
	Speed     float64
	// Analysts ask as often, and about filters, groups, widened windows and histories.
	Analysts int
	// First is the share of questions that are meant to be first-time, and Large
	// the share that are large. However low First is, operators open standingViews views.
	First, Large float64
	// Incidents is the mean time, at Speed 1, from one incident to the next. 0: there are none.
	Incidents time.Duration
	// Rushes is the mean time from one rush to the next, at any Speed. 0: there are none.
	Rushes time.Duration
	// FirstRush is when the first begins. 0: that is drawn.
	FirstRush time.Duration
	// Dashboards each send so many Panels at once, every Poll, at any Speed. Where
	// Panels or Poll is 0, each dashboard has its own: 8 to 20 panels, every 10 s to 2 minutes.
	Dashboards, Panels int
	Poll               time.Duration
	// Windowed is the share of the operators' new views that have a sliding window. Its length, and those of the
	// dashboards and the analysts, are from Ranges, or if there are none from 5 minutes to an hour.
	Windowed float64
	Ranges   []time.Duration
	Overload Overload
	// Duration is how long they ask, unless Questions is above 0 and says how many they ask.
	Duration  time.Duration
	Questions int
}

// An Overload is Rate more first-time questions a second, from At to At + For.
// HeavyScript sends three in four of them, and LightScript the rest.
type Overload struct {
	Rate    float64
	At, For time.Duration
}

// An Asker is whom a coordinator counts a question against: a token, or an address.
type Asker int

// The askers. Staff are all operators and dashboards, which share one token.
const (
	Staff Asker = iota
	HeavyScript
	LightScript
	// Askers is how many there are.
	Askers
)

func (a Asker) String() string { return [Askers]string{"staff", "heavy-script", "light-script"}[a] }

// Reference is the mix for which Treetop's targets are set. Its overload is off.
var Reference = Mix{
	Operators: 40, Speed: 1, First: .2, Large: .1, Incidents: 4 * time.Minute, Rushes: 10 * time.Minute, Dashboards: 2,
	Overload: Overload{At: time.Minute, For: time.Minute}, Duration: 5 * time.Minute,
}

const (
	// An incident brings so many more questions, within incidentSpan.
	incidentQuestions = 40
	incidentSpan      = 20 * time.Second
	// A rush brings so many, within rushSpan. These shares of them are first-time and large.
	rushQuestions        = 200
	rushSpan             = 15 * time.Second
	rushFirst, rushLarge = .25, .1

	standingViews = 20
	// recall is how far back operators repeat a question: a little under FamiliarFor.
	recall = 55 * time.Minute
	// narrowest is how many of the last prefixes are taken to match few keys.
	narrowest = 17
)

var (
	counters = []string{"bytes_saved", "requests"}
	smallK   = []int{10, 20, 50, LargestSmall, LargestSmall}
	largeK   = []int{200, 500, 1000, 1000}
)

// Validate says what is wrong with the mix, if anything.
func (m Mix) Validate() error {
	switch {
	case m.Operators < 1 || !(m.Speed > 0 && m.Speed <= 1e6):
		return errors.New("operators and speed must be above 0")
	case m.Analysts < 0:
		return errors.New("analysts must be 0 or more")
	case !(0 <= m.First && m.First <= 1 && 0 <= m.Large && m.Large <= 1):
		return errors.New("first and large are shares from 0 to 1")
	case !(0 <= m.Windowed && m.Windowed <= 1):
		return errors.New("windowed is a share from 0 to 1")
	case slices.ContainsFunc(m.Ranges, func(last time.Duration) bool { return StepOf(last) == 0 }):
		return errors.New("a range is up to 1h, from 3h to 48h, or from 50h to 720h")
	case m.Incidents != 0 && m.Incidents < time.Second:
		return errors.New("incidents must be at least 1s apart, or 0s for none")
	case m.Rushes != 0 && m.Rushes < 2*rushSpan:
		return errors.New("rushes must be at least 30s apart, or 0s for none")
	case m.Dashboards < 0 || m.Dashboards > 100 || m.Panels < 0 || m.Panels > mostPanels || m.Poll != 0 && m.Poll < time.Second:
		return errors.New("there are up to 100 dashboards, of up to 20 panels, which poll at most once a second")
	case !(0 <= m.Overload.Rate && m.Overload.Rate <= 1e4):
		return errors.New("an overload has up to 10,000 questions a second")
	case m.Overload.Rate > 0 && (m.Questions > 0 || m.Overload.At+m.Overload.For >= m.Duration):
		return errors.New("an overload must end before the asking does: give a longer for, and no number of questions")
	}
	return nil
}

func (m Mix) ranges() []time.Duration {
	if len(m.Ranges) == 0 {
		return timeRanges
	}
	return m.Ranges
}

// StepOf returns the time between the starts of a sliding window: 5 minutes, an hour or a day.
// It returns 0 for a length at which that depends on when the question is asked, or which branches do not keep.
func StepOf(last time.Duration) time.Duration {
	switch hours := last.Hours(); {
	case 0 < hours && hours <= 1:
		return 5 * time.Minute
	case 3 <= hours && hours <= 48:
		return time.Hour
	case 50 <= hours && hours <= 720:
		return 24 * time.Hour
	}
	return 0
}

// An Ask is a question on a schedule.
type Ask struct {
	// At is when it is due, from the start of the schedule, whatever has become of earlier ones.
	At       time.Duration
	Operator int
	Asker    Asker
	// With Widen, the Question's Last stands for a since and an until: that long ago, and now.
	Question client.Question
	// HistoryOf, if above 0, asks instead for the history of the key with that place in popularity.
	HistoryOf int
	// Panel means that a dashboard sends it. InRush means that it is due during a rush, whoever sends it.
	Panel, InRush bool
	// ofRush means that the rush itself brings it.
	ofRush bool
}

// A Team draws questions. It starts having asked none, and each of its schedules
// carries on from the one before. The same seed gives the same schedules.
type Team struct {
	random            *rand.Rand
	prefixes, regions []string
	// elapsed is the length of the schedules so far.
	elapsed time.Duration
	// largest holds the largest k that each view has been asked at.
	largest map[string]int
	// recent holds the questions within recall, and recentLarge the large among them.
	// Each has the k that its view was opened with, which no repeat exceeds.
	recent, recentLarge []Ask
	// filtered counts the asked questions that have a where. It is at most half of them.
	asked, filtered int

	// Dashboards draw from their own stream, so the operators ask the same with them or without.
	panelRandom *rand.Rand
	dashboards  []dashboard
	analysts    analysts
}

// NewTeam returns operators who ask about these prefixes, the widest first, and
// about these values of the label region, which may repeat.
func NewTeam(seed uint64, prefixes, regions []string) *Team {
	return &Team{
		random: rand.New(rand.NewPCG(seed, 0xd0)), panelRandom: rand.New(rand.NewPCG(seed, 0xda)), largest: map[string]int{},
		prefixes: prefixes, regions: slices.Compact(slices.Sorted(slices.Values(regions))),
		analysts: analysts{random: rand.New(rand.NewPCG(seed, 0xa0)), prefixes: prefixes},
	}
}

// Schedule draws the questions of a valid mix, in the order in which they are due.
func (t *Team) Schedule(m Mix) []Ask {
	schedule := t.times(m)
	rush := m
	rush.First, rush.Large = rushFirst, rushLarge
	for i, a := range schedule {
		switch {
		case a.ofRush:
			schedule[i].Question = t.question(rush, t.elapsed+a.At, false)
		case a.Question.By == "" && a.HistoryOf == 0:
			schedule[i].Question = t.question(m, t.elapsed+a.At, a.Asker != Staff)
		}
	}
	if m.Questions > 0 {
		m.Duration = schedule[len(schedule)-1].At
	}
	t.elapsed += m.Duration
	return schedule
}

// times draws who asks when. Only panels and analysts have their questions yet.
func (t *Team) times(m Mix) (schedule []Ask) {
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(t.random.Float64()*float64(most-least))
	}
	end := m.Duration
	if m.Questions > 0 {
		end = time.Duration(m.Questions/m.Operators+1) * m.sped(5*time.Minute)
	}
	for operator := range m.Operators {
		for _, at := range turns(t.random, m, end) {
			schedule = append(schedule, Ask{At: at, Operator: operator})
		}
	}
	if gap := m.sped(m.Incidents); gap > 0 {
		for at := between(0, gap); at < end; at += between(gap/2, gap*3/2) {
			for range incidentQuestions {
				schedule = append(schedule, Ask{At: between(at, at+incidentSpan), Operator: t.random.IntN(m.Operators)})
			}
		}
	}
	for i := range int(m.Overload.Rate * m.Overload.For.Seconds()) {
		at, asker := between(m.Overload.At, m.Overload.At+m.Overload.For), HeavyScript
		if i%4 == 3 {
			asker = LightScript
		}
		schedule = append(schedule, Ask{At: at, Operator: t.random.IntN(m.Operators), Asker: asker})
	}
	schedule = append(schedule, t.polls(m, end)...)
	schedule = append(schedule, t.analysts.schedule(m, t.elapsed, end)...)
	if gap := m.Rushes; gap > 0 {
		// The first comes early, so that a schedule which is as long as the gap has one.
		for at := cmp.Or(m.FirstRush, between(gap/4, gap/2)); at+rushSpan <= end; at += between(gap/2, gap*3/2) {
			for range rushQuestions {
				schedule = append(schedule, Ask{At: between(at, at+rushSpan), Operator: t.random.IntN(m.Operators), ofRush: true})
			}
			for i, a := range schedule {
				schedule[i].InRush = a.InRush || at <= a.At && a.At < at+rushSpan
			}
		}
	}
	schedule = slices.DeleteFunc(schedule, func(a Ask) bool { return a.At >= end })
	sortByTime(schedule)
	return schedule[:cmp.Or(m.Questions, len(schedule))]
}

// turns draws when one person asks, from 0 until end. Starting an hour back makes the rate steady from the first second.
func turns(r *rand.Rand, m Mix, end time.Duration) (times []time.Duration) {
	for at := -m.sped(time.Hour); at < end; at += m.sped(time.Minute + time.Duration(r.Float64()*float64(4*time.Minute))) {
		if at >= 0 {
			times = append(times, at)
		}
	}
	return times
}

func (m Mix) sped(d time.Duration) time.Duration { return time.Duration(float64(d) / m.Speed) }

func sortByTime(schedule []Ask) {
	slices.SortStableFunc(schedule, func(a, b Ask) int { return cmp.Compare(a.At, b.At) })
}

// recalled drops the questions that are too old to repeat.
func recalled(asks []Ask, now time.Duration) []Ask {
	for len(asks) > 0 && asks[0].At < now-recall {
		asks = asks[1:]
	}
	return asks
}

// question either opens a view or repeats a recent question, any one as likely
// as another. So views that are asked about often are asked about more, and their
// popularity comes to follow Zipf's law. Nobody returns to the views of an overload.
func (t *Team) question(m Mix, now time.Duration, overload bool) client.Question {
	t.recent, t.recentLarge = recalled(t.recent, now), recalled(t.recentLarge, now)
	large := t.random.Float64() < m.Large
	ks, recent := smallK, t.recent
	if large {
		ks, recent = largeK, t.recentLarge
	}
	if len(t.largest) < standingViews {
		m.First = max(m.First, Reference.First)
	}
	k, mayFilter := pick(t.random, ks), 2*(t.filtered+1) <= t.asked+1

	var q client.Question
	repeat := !overload && len(recent) > 0 && t.random.Float64() >= m.First
	for try := 0; repeat && (try == 0 || len(q.Where) > 0 && !mayFilter); try++ {
		q, repeat = pick(t.random, recent).Question, try < maxTries
	}
	if !repeat {
		q = t.open(m, k, mayFilter)
	}

	t.asked++
	if len(q.Where) > 0 {
		t.filtered++
	}
	if !overload {
		t.recent = append(t.recent, Ask{At: now, Question: q})
		if large {
			t.recentLarge = append(t.recentLarge, Ask{At: now, Question: q})
		}
	}
	q.K = min(q.K, k)
	return q
}

// maxTries bounds each search for a question that suits.
const maxTries = 100

// open draws a question that has not been asked at this k or a larger one, if it
// can find one. The first two views are each counter over everything.
func (t *Team) open(m Mix, k int, mayFilter bool) (q client.Question) {
	for range maxTries {
		by, scope := pick(t.random, counters), pick(t.random, scopeOdds)
		if n := len(t.largest); n < len(counters) {
			by, scope, k = counters[n], All, max(k, LargestSmall)
		}
		if !mayFilter && scope != All {
			scope = Prefix
		}
		q = t.view(by, scope, t.anyPrefix)
		if m.Windowed > 0 && len(t.largest) >= len(counters) && t.random.Float64() < m.Windowed {
			q.Last = pick(t.random, m.ranges())
		}
		if t.largest[ViewName(q)] < k {
			t.largest[ViewName(q)] = k
			break
		}
	}
	q.K = k
	return q
}

// The scopes of a view: all keys of all branches, or narrowed by a prefix, a where or both.
const (
	All    = "all"
	Prefix = "prefix"
	Where  = "where"
	Both   = "both"
)

// scopeOdds lists each scope as often as new views have it.
var scopeOdds = []string{All, Prefix, Prefix, Prefix, Prefix, Prefix, Prefix, Where, Where, Both}

// View draws a small question of a scope, with one of the five widest prefixes.
func (t *Team) View(by, scope string) client.Question {
	return t.view(by, scope, func() int { return t.random.IntN(min(5, len(t.prefixes))) })
}

// anyPrefix draws one time in ten among the narrowest prefixes, and otherwise by Zipf's law.
func (t *Team) anyPrefix() int {
	n := len(t.prefixes)
	if t.random.IntN(10) == 0 {
		return n - 1 - t.random.IntN(min(narrowest, n))
	}
	return min(int(math.Pow(float64(n+1), t.random.Float64())), n) - 1
}

func (t *Team) view(by, scope string, prefix func() int) client.Question {
	q := client.Question{By: by, K: LargestSmall}
	if (scope == Prefix || scope == Both) && len(t.prefixes) > 0 {
		q.Prefix = t.prefixes[prefix()]
	}
	if n := len(t.regions); scope == Where || scope == Both {
		// One region, an eighth of them, a quarter or a half.
		count := max(1, pick(t.random, []int{1, n / 8, n / 4, n / 2}))
		for _, i := range t.random.Perm(n)[:count] {
			q.Where = append(q.Where, "region="+t.regions[i])
		}
		slices.Sort(q.Where)
	}
	return q
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }
