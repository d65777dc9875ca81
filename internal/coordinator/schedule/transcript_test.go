package schedule

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
)

// TestTranscripts plays the scenarios in testdata. Run it with -rewrite to see a change of rule as a diff.
//
//	start [upkeep] [port=PACKETS] [port-bytes=N] [memory=KiB] [planning=D]
//	add n=N rtt=D kbps=N [region=R] [keys=N]
//	set FIRST [LAST] [silent] [working] [queued] [lagging] [repeats] [delay=D] [extra-rtt=D] [rtt=D] [kbps=N] [slowed] [down] [restart]
//	    gives those branches just these faults
//	ask TAG [k=N] [prefix=P] [region=R] [wait=D] [max-age=D] [asker=A] [n=N]
//	withdraw TAG
//	stall D                the coordinator stands still
//	run D [calls]          prints what happens, with the time since the run began
func TestTranscripts(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s script
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.T, s.TestData = t, d
			s.out.Reset()
			map[string]func(){"start": s.start, "add": s.add, "set": s.set, "ask": s.ask, "withdraw": s.withdraw, "stall": s.stall, "run": s.run}[d.Cmd]()
			return s.out.String()
		})
	})
}

type script struct {
	*testing.T
	*datadriven.TestData
	w         *world
	healthy   []Branch
	questions map[string]*Question
	out       strings.Builder
}

func arg[T any](s *script, name string, value T) T {
	s.MaybeScanArgs(s.T, name, &value)
	return value
}

func (s *script) duration() time.Duration {
	d, err := time.ParseDuration(s.CmdArgs[0].Key)
	if err != nil {
		s.T.Fatal(err)
	}
	return d
}

func (s *script) start() {
	s.w, s.healthy, s.questions = newWorld(Config{NoUpkeep: !s.HasArg("upkeep"), Memory: arg(s, "memory", 0) << 10}), nil, map[string]*Question{}
	packets := arg(s, "port", 0.0)
	s.w.port, s.w.planning = Port{packets, arg(s, "port-bytes", 1500*packets)}, arg(s, "planning", time.Duration(0))
}

func (s *script) add() {
	for range arg(s, "n", 1) {
		s.w.add(arg(s, "rtt", time.Duration(0)), arg(s, "kbps", 0), arg(s, "region", "main"), arg(s, "keys", 300))
		s.healthy = append(s.healthy, s.w.sites[len(s.w.sites)-1].Branch)
	}
}

func (s *script) set() {
	first, last := s.CmdArgs[0].Key, s.CmdArgs[0].Key
	if len(s.CmdArgs) > 1 && strings.HasPrefix(s.CmdArgs[1].Key, "b") {
		last = s.CmdArgs[1].Key
	}
	for i, site := range s.w.sites {
		if site.Name < first || site.Name > last {
			continue
		}
		epoch := site.Epoch
		site.Branch, site.silent, site.working = s.healthy[i], s.HasArg("silent"), s.HasArg("working")
		site.queued, site.repeats, site.Slowed = s.HasArg("queued"), s.HasArg("repeats"), s.HasArg("slowed")
		site.lagging = s.HasArg("lagging")
		site.delay, site.extraRTT = arg(s, "delay", time.Duration(0)), arg(s, "extra-rtt", time.Duration(0))
		site.Link.RTT = arg(s, "rtt", seconds(site.Link.RTT)).Seconds()
		site.Link.Up = arg(s, "kbps", site.Link.Up/125) * 125
		site.Link.Down = site.Link.Up
		if s.HasArg("down") {
			site.Absence = &Absence{Reason: client.Unreachable}
		}
		site.Epoch = epoch
		if s.HasArg("restart") {
			site.Epoch, site.reporter = epoch+1, report.NewReporter(reporttest.Secret, testPageBytes)
		}
	}
	s.w.observe()
}

func (s *script) ask() {
	for i := range arg(s, "n", 1) {
		q := &Question{
			Tag: s.CmdArgs[0].Key, K: arg(s, "k", 10), Asker: arg(s, "asker", ""), Wait: arg(s, "wait", time.Duration(0)),
			MaxAge: arg(s, "max-age", time.Duration(0)), Cold: s.HasArg("cold"),
		}
		q.Selection.Prefix = strings.ReplaceAll(arg(s, "prefix", ""), "N", fmt.Sprint(i))
		if s.HasArg("region") {
			q.Where = map[string][]string{"region": {arg(s, "region", "")}}
		}
		s.questions[q.Tag] = q
		s.w.Ask(s.w.now, q)
	}
}

func (s *script) withdraw() { s.w.Withdraw(s.w.now, s.questions[s.CmdArgs[0].Key]) }

func (s *script) stall() { s.w.now = s.w.now.Add(s.duration()) }

func (s *script) run() {
	w, began := s.w, s.w.now
	var lines []string
	repeats := map[string]int{}
	say := func(format string, args ...any) {
		line := fmt.Sprintf("%5.2fs ", w.now.Sub(began).Seconds()) + fmt.Sprintf(format, args...)
		repeats[line]++
		if repeats[line] == 1 {
			lines = append(lines, line)
		}
	}
	describe := func(verb string) func([]*Call) {
		return func(calls []*Call) {
			kinds := map[string][]int{}
			for _, c := range calls {
				var purposes []string
				for _, p := range c.parts {
					purposes = append(purposes, p.round.describe().Purpose)
				}
				kind := []string{"urgent", "ordinary", "exempt", "background"}[c.Priority] + " " + strings.Join(purposes, "+")
				kinds[kind] = append(kinds[kind], c.Place)
			}
			for _, kind := range slices.Sorted(maps.Keys(kinds)) {
				if s.HasArg("calls") {
					say("%s %s: %s", verb, kind, w.names(kinds[kind]))
				}
			}
		}
	}
	w.sent, w.cancelled = describe("send"), describe("cancel")
	w.answered = func(a Answer) {
		if a.Err != nil {
			say("%s: %v", a.Question.Tag, a.Err)
			return
		}
		answer, missing := word(a), map[client.Reason][]int{}
		line := fmt.Sprintf("%s: %s, %s, rounds %d", a.Question.Tag, answer.Status, a.Question.Class(a.Outcome), answer.Rounds)
		for _, m := range answer.Missing {
			missing[m.Reason] = append(missing[m.Reason], slices.IndexFunc(w.sites, func(s *site) bool { return s.Name == m.Branch }))
		}
		for _, reason := range slices.Sorted(maps.Keys(missing)) {
			line += fmt.Sprintf("; %s %s", reason, w.names(missing[reason]))
		}
		if answer.UnlistedUpper == nil {
			line += "; unbounded"
		}
		say("%s", line)
	}
	w.run(s.duration())
	for _, line := range lines {
		s.out.WriteString(line)
		if repeats[line] > 1 {
			fmt.Fprintf(&s.out, " (×%d)", repeats[line])
		}
		s.out.WriteString("\n")
	}
}
