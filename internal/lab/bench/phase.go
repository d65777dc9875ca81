package bench

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A Phase is one measurement on a loaded fleet. It is written as its kind and
// then any settings, such as "load,speed=10,questions=1000,faults=0.01".
type Phase struct {
	// Name is passed on to the phase's Result.
	Name string
	text string
	kind kind
	// hour numbers the parts of a long phase from 1, and is otherwise 0.
	hour int
	Conditions

	mix                 operators.Mix
	duration, gap, stop time.Duration
	wait, maxAge, limit time.Duration
	times, k            int
	spread              bool
	window              string
	by, scopes, alphas  choices
}

// A kind of phase has its own settings, and its own way to ask.
type kind struct {
	name, summary string
	settings      func(*Phase, *pflag.FlagSet)
	ask           func(*session)
}

var kinds = []kind{
	{"load", "the operators' mix: each asks every 1 to 5 minutes, many ask together in an incident or a rush, and dashboards poll", func(p *Phase, f *pflag.FlagSet) {
		m := &p.mix
		f.IntVar(&m.Operators, "operators", m.Operators, "how many operators")
		f.IntVar(&m.Analysts, "analysts", 0, "how many more people ask about filters, groups, widened windows and histories")
		f.Float64Var(&m.Speed, "speed", m.Speed, "how many times faster than that they ask")
		f.Float64Var(&m.First, "first", m.First, "the share of questions that are first-time; with 0, only those that open 20 views")
		f.Float64Var(&m.Large, "large", m.Large, "the share of questions with a k from 200 to 1,000")
		f.DurationVar(&m.Incidents, "incidents", m.Incidents, "how often 40 more questions come within 20 s; 0s for never")
		f.DurationVar(&m.Rushes, "rushes", m.Rushes, "how often 200 more come within 15 s, a quarter of them first-time; 0s for never")
		f.DurationVar(&m.FirstRush, "rush-at", 0, "when the first of those comes (default: by chance)")
		f.IntVar(&m.Dashboards, "dashboards", m.Dashboards, "how many different dashboards are open")
		f.IntVar(&m.Panels, "panels", 0, "how many questions each sends at once (default: 8 to 20)")
		f.DurationVar(&m.Poll, "poll", 0, "how often (default: every 10 s to 2 minutes)")
		f.Float64Var(&m.Windowed, "windowed", 0, "the share of the operators' new views that have a sliding window")
		f.Var((*durations)(&m.Ranges), "ranges", "the lengths of all sliding windows, such as 15m/24h/168h, by the fleet's --hour (default 15m/5m/1h)")
		f.Float64Var(&m.Overload.Rate, "overload", 0, "so many more first-time questions a second, for a while, from two scripts with tokens of their own")
		f.DurationVar(&m.Overload.At, "overload-at", m.Overload.At, "when the overload starts")
		f.DurationVar(&m.Overload.For, "overload-for", m.Overload.For, "how long it lasts")
		f.DurationVar(&m.Duration, "for", m.Duration, "how long they ask; from 2h, each hour is checked and reported by itself")
		f.DurationVar(&p.stop, "stop", 0, "when to stop asking early; a shorter phase would draw other questions")
		f.IntVar(&m.Questions, "questions", 0, "or else how many questions they ask")
		f.DurationVar(&p.maxAge, "max-age", 0, "the max_age of familiar questions")
		// Spreading the operators loads every coordinator. It is off because real clients all ask the first, and it hid a wait: 17 s against their
		// 23.5 s (journal 240). Turn it on to stand for a load balancer.
		f.BoolVar(&p.spread, "spread", false, "whether the operators begin at different coordinators, and not all at the first")
		p.registerAsking(f, 0, 2*time.Minute)
	}, (*session).askOnSchedule},
	{"idle", "nobody asks; put it first to see the links with no view in use", func(p *Phase, f *pflag.FlagSet) {
		f.DurationVar(&p.duration, "for", 30*time.Second, "how long")
	}, (*session).askNothing},
	{"first", "first-time questions, one at a time, that use no memory of earlier ones", func(p *Phase, f *pflag.FlagSet) {
		p.registerSingly(f, 2, scopes)
		p.registerAsking(f, 0, 5*time.Minute)
	}, (*session).askSingly},
	{"familiar", "familiar questions, one at a time, after a first-time one on each view", func(p *Phase, f *pflag.FlagSet) {
		p.registerSingly(f, 3, scopes[:1])
		p.registerAsking(f, 0, 2*time.Minute)
	}, (*session).askSingly},
	{"tput", "classic TPUT, one question at a time", func(p *Phase, f *pflag.FlagSet) {
		p.registerSingly(f, 1, scopes[:1])
		p.alphas = choices{"0.5"}
		f.Var(&p.alphas, "alpha", "the values of α")
		p.registerAsking(f, 10*time.Minute, 10*time.Minute)
	}, (*session).askSingly},
	{"traffic", "each region's traffic, one question at a time; not in a simulation", func(p *Phase, f *pflag.FlagSet) {
		p.registerSingly(f, 2, scopes)
		p.registerAsking(f, 0, 2*time.Minute)
	}, (*session).askTraffic},
	{"hour", "the first question after the hour strikes, about today, the last hour and the new one in turn; shorten --hour", func(p *Phase, f *pflag.FlagSet) {
		p.window, p.limit = "today", 2*time.Minute
		f.IntVar(&p.times, "times", 3, "how many hours")
	}, (*session).askOnTheHour},
}

// scopes are the ways in which a question asked on its own can be narrowed.
var scopes = []string{operators.All, operators.Prefix, operators.Where, operators.Both}

func (p *Phase) registerAsking(f *pflag.FlagSet, wait, limit time.Duration) {
	f.StringVar(&p.window, "window", "", "'today' to ask only about the traffic since the fleet's midnight; see --today")
	f.DurationVar(&p.wait, "wait", wait, "the questions' wait parameter")
	f.DurationVar(&p.limit, "limit", limit, "when to give up on a question")
}

func (p *Phase) registerSingly(f *pflag.FlagSet, times int, scopes []string) {
	p.by, p.scopes = choices{"bytes_saved", "requests"}, scopes
	f.IntVar(&p.k, "k", 100, "how many items to ask for")
	f.Var(&p.by, "by", "the counters")
	f.Var(&p.scopes, "scope", "all keys of all branches, a prefix, a where, or both")
	f.IntVar(&p.times, "times", times, "how often to ask each")
	f.DurationVar(&p.gap, "gap", 2*time.Second, "the pause between questions")
}

// choices is a setting whose values are written with slashes between them.
type choices []string

func (c *choices) String() string { return strings.Join(*c, "/") }
func (c *choices) Type() string   { return "A/B" }
func (c *choices) Set(text string) error {
	*c = strings.Split(text, "/")
	return nil
}

// durations are choices of time.
type durations []time.Duration

func (d *durations) String() string { return "" }
func (d *durations) Type() string   { return "duration/duration" }
func (d *durations) Set(text string) error {
	for part := range strings.SplitSeq(text, "/") {
		length, err := time.ParseDuration(part)
		if err != nil {
			return err
		}
		*d = append(*d, length)
	}
	return nil
}

func newSettings() *pflag.FlagSet {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SortFlags = false
	return flags
}

func readSettings(flags *pflag.FlagSet, text string) error {
	for _, setting := range strings.Fields(strings.ReplaceAll(text, ",", " ")) {
		name, value, _ := strings.Cut(setting, "=")
		f := flags.Lookup(name)
		if f == nil {
			return fmt.Errorf("there is no setting %q", name)
		}
		if f.Value.Set(value) != nil || strings.HasPrefix(value, "-") {
			return fmt.Errorf("%s takes a %s, not %q", name, f.Value.Type(), value)
		}
	}
	return nil
}

// ParsePhase reads a phase. PhaseHelp describes what it takes.
func ParsePhase(text string) (*Phase, error) {
	name, settings, _ := strings.Cut(text, ",")
	i := slices.IndexFunc(kinds, func(k kind) bool { return k.name == name })
	if i < 0 {
		return nil, fmt.Errorf("there is no phase %q", name)
	}
	p, flags := &Phase{text: text, kind: kinds[i], mix: operators.Reference}, newSettings()
	p.kind.settings(p, flags)
	p.Conditions.register(flags)
	if err := cmp.Or(readSettings(flags, settings), p.validate()); err != nil {
		return nil, fmt.Errorf("phase %s: %w", text, err)
	}
	return p, nil
}

func (p *Phase) validate() error {
	among := func(allowed []string) func(string) bool {
		return func(s string) bool { return !slices.Contains(allowed, s) }
	}
	switch {
	case p.window != "" && p.window != "today":
		return errors.New("the only window is today")
	case slices.ContainsFunc(p.by, among(workload.CounterNames[:])):
		return fmt.Errorf("by takes %s", strings.Join(workload.CounterNames[:], " and "))
	case slices.ContainsFunc(p.scopes, among(scopes)):
		return fmt.Errorf("scope takes %s", strings.Join(scopes, ", "))
	}
	for _, text := range p.alphas {
		if alpha, err := strconv.ParseFloat(text, 64); err != nil || !(alpha > 0 && alpha <= 1) {
			return errors.New("alpha takes numbers above 0 and up to 1, such as 0.5/0.8")
		}
	}
	return cmp.Or(p.mix.Validate(), p.Conditions.validate())
}

// parts returns the phase itself, or its hours if it is a load of two or more.
// The answers of a whole day would not fit in memory until they were checked.
func (p *Phase) parts() (parts []*Phase) {
	if p.mix.Questions > 0 || p.mix.Duration < 2*time.Hour {
		return []*Phase{p}
	}
	for left := p.mix.Duration; left > 0; left -= time.Hour {
		part := *p
		part.mix.Duration, part.hour = min(left, time.Hour), len(parts)+1
		parts = append(parts, &part)
	}
	return parts
}

// PhaseHelp describes the kinds of phase and their settings.
func PhaseHelp() string {
	var help strings.Builder
	for _, k := range kinds {
		flags := newSettings()
		k.settings(&Phase{mix: operators.Reference}, flags)
		fmt.Fprintf(&help, "%s: %s\n%s", k.name, k.summary, describeSettings(flags))
	}
	flags := newSettings()
	new(Conditions).register(flags)
	return help.String() + "Any phase can have faults, which go on into the next phase if that has the same:\n" + describeSettings(flags)
}

func describeSettings(flags *pflag.FlagSet) string {
	return regexp.MustCompile(`(?m)^ +--(\S+) `).ReplaceAllString(flags.FlagUsages(), "    $1=")
}
