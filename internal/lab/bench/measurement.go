package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/oracle"
)

const (
	// reconnectGrace is how long a branch has to connect again after a fault.
	reconnectGrace = 30 * time.Second
	// slowFamiliar is the wait above which a fleet has not recovered from a lost coordinator or an overload.
	slowFamiliar = 1.5
	// longWait is the target for the p99 of all questions, in seconds.
	longWait = 2.5
	// restartGrace is how long a coordinator that has started again is given to settle.
	restartGrace = 30 * time.Second
)

// These follow the name of a class whose questions were due at such a time.
const (
	InRush         = " (rush)"
	BeforeOverload = " (before)"
	InOverload     = " (overload)"
	AfterOverload  = " (after)"
	// InRestart runs from the killing of a coordinator until restartGrace after it starts again.
	InRestart = " (restart)"
)

// A measurement is the raw material of a Result.
type measurement struct {
	sites      []launch.Site
	leftOut    []int
	start, end time.Time
	exchanges  []*exchange
	// first and last have a reading for each host. One with no Now has no meters.
	first, last []Reading
	verdicts    map[*exchange]oracle.Verdict
	checkErr    error
	// timesLeftOut counts, for each branch, the answers that lacked it while it was healthy.
	timesLeftOut map[string]int
}

func (m *measurement) result(p *Phase) Result {
	r := Result{Name: p.Name, Phase: p.text, Hour: p.hour, Seconds: m.end.Sub(m.start).Seconds()}
	var outages []Outage
	for _, reading := range m.last {
		outages = append(outages, reading.Outages...)
	}
	for _, o := range outages {
		from, to := max(0, o.From.Sub(m.start).Seconds()), min(r.Seconds, cmp.Or(o.To, m.end).Sub(m.start).Seconds())
		r.MeanOut += max(0, to-from) / r.Seconds
		if absence := [2]float64{from, to}; o.Kind == hostLost && from < to && !slices.Contains(r.Absences, absence) {
			r.Absences = append(r.Absences, absence)
		}
	}
	if m.checkErr != nil {
		r.Problems = append(r.Problems, "the answers could not be checked: "+m.checkErr.Error())
	}

	// A dashboard's panels are due together. Sorting them by view lets two runs be compared question by question.
	slices.SortFunc(m.exchanges, func(a, b *exchange) int {
		if !a.due.Equal(b.due) {
			return a.due.Compare(b.due)
		}
		return cmp.Compare(operators.ViewName(a.question), operators.ViewName(b.question))
	})
	m.timesLeftOut = map[string]int{}
	var samples []*classSamples
	byAsker := map[operators.Asker][]operators.Outcome{}
	for _, e := range m.exchanges {
		period := m.period(p, e)
		i := slices.IndexFunc(samples, func(t *classSamples) bool { return t.name == e.class && t.period == period })
		if i < 0 {
			i, samples = len(samples), append(samples, &classSamples{name: e.class, period: period})
		}
		record := m.record(e, outages, samples[i])
		r.Questions = append(r.Questions, record)
		if outcomes := samples[i].outcomes; period.label == InOverload {
			byAsker[e.asker] = append(byAsker[e.asker], outcomes[len(outcomes)-1])
		}
		if _, checked := m.verdicts[e]; checked {
			r.Checked++
		}
		if record.Wait > longWait {
			r.LongWaits++
		}
		if record.ListedOnly {
			r.ListedOnly++
		}
		if len(record.Faults) > 0 {
			r.Wrong++
			r.Problems = append(r.Problems, fmt.Sprintf("the answer at %.1f s (%s, k = %d) is wrong: %s", record.At, record.View, record.K, record.Faults[0]))
		}
	}
	slices.SortStableFunc(samples, func(a, b *classSamples) int {
		return cmp.Or(a.from.Compare(b.from), cmp.Compare(a.label, b.label), slices.Index(operators.Classes, a.name)-slices.Index(operators.Classes, b.name))
	})
	var all []operators.Outcome
	var healthy ratio
	for _, t := range samples {
		healthy = ratio{healthy.part + t.healthy.part, healthy.whole + t.healthy.whole}
		r.Classes, all = append(r.Classes, t.class()), append(all, t.outcomes...)
	}
	r.All, r.Healthy = operators.Summarize(all, m.start, m.end), healthy.share()
	r.Incomplete, r.Breakdown = incompleteness(m.exchanges), breakDown(r.Questions)
	for _, site := range m.sites {
		if times := m.timesLeftOut[site.Name]; times > r.TimesLeftOut {
			r.MostLeftOut, r.TimesLeftOut = site.Name, times
		}
	}
	upset := p.KillCoordinator
	if o := p.mix.Overload; o.Rate > 0 {
		upset, r.Askers = max(upset, o.At+o.For), map[string]operators.Summary{}
		for asker, outcomes := range byAsker {
			r.Askers[asker.String()] = operators.Summarize(outcomes, m.start.Add(o.At), m.start.Add(o.At+o.For))
		}
	}
	if upset > 0 {
		r.Recovery = new(0.0)
		for _, q := range r.Questions {
			if strings.HasPrefix(q.Class, operators.FamiliarSmall) && !strings.HasSuffix(q.Class, InRush) && q.Wait > slowFamiliar {
				*r.Recovery = max(*r.Recovery, q.At+q.Took-upset.Seconds())
			}
		}
	}
	if p.ReviveCoordinator > 0 {
		r.FirstExact = new(m.firstExact(m.start.Add(p.KillCoordinator + p.ReviveCoordinator)))
	}
	m.readMeters(&r)
	return r
}

func (m *measurement) firstExact(since time.Time) operators.Figure {
	first := operators.Infinite
	for _, e := range m.exchanges {
		if e.err == nil && e.answer.Status == client.Exact && len(e.question.Where) == 0 && e.done.After(since) {
			first = min(first, operators.Figure(e.done.Sub(since).Seconds()))
		}
	}
	return first
}

// A period is a phase, or the parts of one that have a label such as InRush.
type period struct {
	label    string
	from, to time.Time
}

func (m *measurement) period(p *Phase, e *exchange) period {
	o := p.mix.Overload
	killed, settled := m.start.Add(p.KillCoordinator), m.start.Add(p.KillCoordinator+p.ReviveCoordinator+restartGrace)
	switch from, to := m.start.Add(o.At), m.start.Add(o.At+o.For); {
	case o.Rate > 0 && !e.due.Before(from) && e.due.Before(to):
		return period{InOverload, from, to}
	case p.ReviveCoordinator > 0 && e.done.After(killed) && e.due.Before(settled):
		return period{InRestart, killed, settled}
	case e.inRush:
		return period{InRush, m.start, m.end}
	case o.Rate == 0:
		return period{"", m.start, m.end}
	case e.due.Before(from):
		return period{BeforeOverload, m.start, from}
	default:
		return period{AfterOverload, to, m.end}
	}
}

// A classSamples gathers the questions of one class in one period.
type classSamples struct {
	name string
	period
	records  []Record
	outcomes []operators.Outcome
	gaps     []operators.Figure
	// Each ratio's parts are summed over the answers.
	healthy, healthyAtOnce ratio
}

type ratio struct{ part, whole int }

func (r *ratio) count(in bool) {
	r.whole++
	if in {
		r.part++
	}
}

func (r ratio) share() float64 { return float64(r.part) / float64(max(1, r.whole)) }

// record describes an exchange, and adds it to its class's samples.
func (m *measurement) record(e *exchange, outages []Outage, t *classSamples) (r Record) {
	outcome := operators.Outcome{Due: e.due, Done: e.done, Refused: errors.Is(e.err, errRefused)}
	defer func() {
		r.Wait = outcome.Wait()
		t.records, t.outcomes = append(t.records, r), append(t.outcomes, outcome)
	}()
	r = Record{
		Class: e.class + t.label, View: operators.ViewName(e.question), K: e.question.K, Verdict: m.verdicts[e],
		At: e.due.Sub(m.start).Seconds(), Took: e.done.Sub(e.due).Seconds(),
	}
	branches := selected(m.sites, m.leftOut, e.question)
	if e.wire != nil {
		r.FleetBytes = e.wire.All.Up + e.wire.All.Down
		var sum, links int64
		for _, b := range branches {
			if bytes, slow := e.wire.Slowest[b]; slow {
				sum, links = sum+bytes.Up+bytes.Down, links+1
			}
		}
		r.LinkBytes = sum / max(1, links)
	}
	if e.err != nil {
		r.Error = e.err.Error()
		return r
	}

	a := e.answer
	r.Status, r.Explain, r.Missing = a.Status, a.Explain, map[client.Reason]int{}
	missing := map[string]client.Missing{}
	for _, absence := range a.Missing {
		missing[absence.Branch] = absence
		r.Missing[absence.Reason]++
	}
	failing, recovering := map[int]bool{}, map[int]bool{}
	for _, o := range outages {
		if asked := e.sent.Add(-e.question.MaxAge); o.From.Before(e.done) {
			failing[o.Branch] = failing[o.Branch] || o.To.IsZero() || o.To.After(asked)
			recovering[o.Branch] = recovering[o.Branch] || o.To.Add(reconnectGrace).After(asked)
		}
	}
	allUp := true
	for _, b := range branches {
		absence, absent := missing[m.sites[b].Name]
		if !failing[b] {
			t.healthyAtOnce.count(!absent)
		}
		if failing[b] || recovering[b] {
			allUp = false
			continue
		}
		t.healthy.count(!absent)
		outcome.Healthy++
		if absent {
			outcome.LeftOut++
			m.timesLeftOut[absence.Branch]++
		}
		if absent && len(r.HealthyMissing) < 3 {
			r.HealthyMissing = append(r.HealthyMissing, absence)
		}
	}

	outcome.Answered, outcome.Exact, outcome.Wrong, outcome.Faults = true, a.Status == client.Exact, len(r.Faults) > 0, !allUp
	outcome.Rounds, outcome.Rows = a.Rounds, len(a.Items)
	for _, row := range a.Items {
		if row.Certain {
			outcome.Certain++
		}
		if row.Upper == nil || row.Lower == 0 {
			t.gaps = append(t.gaps, operators.Infinite)
		} else if a.Status != client.Exact {
			t.gaps = append(t.gaps, operators.Figure(*row.Upper-row.Lower)/operators.Figure(row.Lower))
		}
	}
	if a.Explain != nil {
		for _, round := range a.Explain.Rounds {
			r.MessageBytes += round.BytesSent + round.BytesReceived
		}
		r.MessageBytes /= int64(max(1, len(branches)))
	}
	return r
}

func (t *classSamples) class() Class {
	c := Class{
		Name: t.name + t.label, Summary: operators.Summarize(t.outcomes, t.from, t.to),
		Healthy: t.healthy.share(), HealthyAtOnce: t.healthyAtOnce.share(), Gap: operators.Quantile(t.gaps, .5),
		Slowest: slices.MaxFunc(t.records, func(a, b Record) int { return cmp.Or(cmp.Compare(a.Wait, b.Wait), cmp.Compare(a.Took, b.Took)) }),
	}
	var own, outside []float64
	var message, link, fleet []int64
	for _, r := range t.records {
		fleet = append(fleet, r.FleetBytes)
		if r.LinkBytes > 0 {
			link = append(link, r.LinkBytes)
		}
		if r.Explain != nil {
			own, message = append(own, r.Explain.OwnSeconds), append(message, r.MessageBytes)
			if r.Explain.CoordinatorSeconds > 0 {
				outside = append(outside, r.Took-r.Explain.CoordinatorSeconds)
			}
		}
	}
	c.Own, c.WorstOwn = operators.Quantile(own, .5), operators.Quantile(own, 1)
	c.Outside, c.WorstOutside = operators.Quantile(outside, .5), operators.Quantile(outside, 1)
	c.MessageBytes, c.LinkBytes, c.FleetBytes = operators.Quantile(message, .5), operators.Quantile(link, .5), operators.Quantile(fleet, .5)
	return c
}

// readMeters fills in what the hosts counted between their first and last readings.
func (m *measurement) readMeters(r *Result) {
	var lateness emulator.Lateness
	var slowest, peak Bytes
	var busiest, fullest LinkShare
	var links, linkSeconds float64
	for i, last := range m.last {
		r.Problems = append(r.Problems, last.Troubles...)
		if last.Now.IsZero() {
			continue
		}
		first := m.first[i]
		if !first.Ready.Equal(last.Ready) {
			// The host has started again, or gave no first reading. Its meters count from
			// when it became ready. Its nodes' time is left out, being mostly that of starting.
			if last.Ready.After(m.start) {
				r.Restarts++
			}
			first = Reading{Now: last.Ready, Branches: last.Branches, Lab: last.Lab}
		}
		seconds := last.Now.Sub(first.Now).Seconds()
		cores := func(from, to launch.Usage) float64 { return (to.CPU - from.CPU).Seconds() / seconds }
		for j, usage := range last.Coordinators {
			if j < len(first.Coordinators) {
				r.Coordinators = Consumption{max(r.Coordinators.Cores, cores(first.Coordinators[j], usage)), max(r.Coordinators.Bytes, usage.PeakRSS)}
			}
		}
		r.Branches = Consumption{r.Branches.Cores + cores(first.Branches, last.Branches), r.Branches.Bytes + last.Branches.Private}
		r.Lab = Consumption{r.Lab.Cores + cores(first.Lab, last.Lab), r.Lab.Bytes + last.Lab.Private}
		r.LeadersKilled += last.LeadersKilled - first.LeadersKilled
		r.UpdateRate += float64(last.Feed.Live-first.Feed.Live) / seconds / float64(len(m.sites)-len(m.leftOut))

		lateness, peak = lateness.Add(last.Lateness.Since(first.Lateness)), peak.most(last.Peak)
		r.Ports = r.Ports.Add(last.Ports.Since(first.Ports))
		busiest, fullest = busiest.most(last.PeakShare), fullest.most(last.PeakSlowUp)
		wire := last.Wire.since(first.Wire)
		r.Links.Fleet = r.Links.Fleet.plus(wire.All)
		for _, bytes := range wire.Slowest {
			slowest, links, linkSeconds = slowest.plus(bytes), links+1, linkSeconds+seconds
		}
		if last.Conditions != (Conditions{}) && !slices.Contains(r.Conditions, last.Conditions) {
			r.Conditions = append(r.Conditions, last.Conditions)
		}
		r.Simulated = last.Simulated
		if r.Simulated != nil {
			r.Coordinators.Cores = r.Simulated.processCores()
		}
	}
	r.Emulator, r.KeptTime = lateness.String(), lateness.KeptTime()

	use, site := &r.Links, m.sites[busiest.Branch]
	use.PeakAny, use.Busiest = busiest.Share, fmt.Sprintf("%s: %s; %d Kb/s in the roster", site.Name, site.Shape.Describe(), site.NominalKbps)
	if links == 0 {
		return
	}
	use.Kbps = slowestKbps(m.sites)
	if use.Kbps > 0 {
		rate := float64(use.Kbps) * 1000 / 8
		upRate := rate * float64(m.sites[0].Shape.UpRate()) / float64(m.sites[0].Shape.Kbps) // the first link is one of the slowest, and all of those have one ratio
		use.MeanUp, use.MeanDown = float64(slowest.Up)/upRate/linkSeconds, float64(slowest.Down)/rate/linkSeconds
		use.FullestUp, use.Fullest = int64(fullest.Share*rate*peakWindow.Seconds()), m.sites[fullest.Branch].Name
		use.PeakUp, use.PeakDown = float64(peak.Up)/upRate/peakWindow.Seconds(), float64(peak.Down)/rate/peakWindow.Seconds()
	}
	if asked := len(r.Questions); asked > 0 {
		use.PerQuestion = int64(float64(slowest.Up+slowest.Down) / links / float64(asked))
	}
}
