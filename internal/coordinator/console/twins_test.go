package console

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// call runs a function of one of the page's modules, which is given args and then the time now.
func (b tab) call(module, function string, now time.Time, args ...any) string {
	b.Helper()
	list, err := json.Marshal(args)
	if err != nil {
		b.Fatal(err)
	}
	return b.eval(fmt.Sprintf(`await import("./static/%s").then((m) => (%s)(...%s, new Date(%d))).catch(() => "error")`, module, function, list, now.UnixMilli()))
}

func TestTheConsoleReadsTimesAsTheCommandLineDoes(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.open(startPretend(t, "").url + "?view=top")
	texts := []string{"", "now", "today", "yesterday", "Today", "NOW", "3h", "2h", "15m", "90m", "1h30m", "1.5h", "2d", "9:10", "23:59", "2027-03-27", "2027-03-28 09:10", "2027-03-28T09:10:05",
		"2027-03-28T09:10:00+05:45", "2027-03-28T09:00:00Z", "2027-02-30", "2026-12", "2026-13", "2026-10-25", "2027-03-01", "25:00", "0s", "-3h", "h", "soon"}
	for _, name := range []string{"Europe/Oslo", "Asia/Kolkata", "America/St_Johns"} {
		zone, err := time.LoadLocation(name)
		if err == nil {
			_, err = chromedp.Call(b.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: name})
		}
		if err != nil {
			t.Fatal(err)
		}
		now := time.Date(2027, 3, 29, 14, 20, 7, 0, zone) // the day after Oslo's clocks change
		fleet := client.Fleet{HourSeconds: 3600, StepSeconds: 300, Zones: map[string]client.Zones{
			"Europe/Oslo":  {Zone: name},
			"Asia/Kolkata": client.Zones{Zone: "America/Santiago"}.Changed(name, now.Unix()-40*3600, 3600),
		}[name]}
		for _, text := range texts {
			for _, ends := range [][2]string{{text, ""}, {"yesterday", text}} {
				want := "error"
				if since, until, err := window.Resolve(ends[0], ends[1], now, fleet.Calendar(3600)); err == nil {
					want = strings.ReplaceAll(since.UTC().Format(time.RFC3339)+","+until.UTC().Format(time.RFC3339), "0001-01-01T00:00:00Z", "")
				}
				if got := b.call("window.js", "(a, b, fleet, now) => Object.values(m.resolve(a, b, now, fleet))", now, ends[0], ends[1], fleet); got != want {
					t.Errorf("%q in %s: the console has %s, the command line %s", ends, name, got, want)
				}
			}
		}
	}
}

func TestNothingBoundsAPartlyCountedCounterFromAbove(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.open(startPretend(t, "").url + "?view=top")
	a := client.Answer{By: "misses", K: 1, Branches: 2, UnlistedUpper: new(client.Count(60))}
	a.PartlyCounted = map[string]client.PartialCount{"misses": {Branches: 1, Never: 1}}
	for status, upper := range map[client.Status]client.Count{client.Exact: 70, client.Incomplete: 80} {
		a.Status, a.Items = status, []client.Item{{Rank: 1, Key: "/a", Lower: 70, Upper: &upper}}
		const show = `(a) => (m.showRanking({contains: [], exclude: [], suffix: [], where: [], also: []}, a), document.querySelector("#ranking").textContent)`
		if table := b.call("ranking.js", show, time.Now(), a); !strings.Contains(table, "70") || strings.Contains(table, "80") || !strings.HasSuffix(table, "Any other keyunknown") {
			t.Errorf("%s: %s", status, table)
		}
	}
}

func TestTheConsoleSaysWhatTheCommandLineSays(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.open(startPretend(t, "").url + "?view=top")
	if _, err := chromedp.Call(b.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: "UTC"}); err != nil {
		t.Fatal(err)
	}
	seed := tier.Seed(t)
	t.Logf("seed %d", seed)
	random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1_800_000_000, 0).UTC()
	keys := append([]string{"/a;-b", ` "x",y`, "＝1", "/café ❤️\u00a0\u3164\u2800\U000e0041"}, hostileKeys...)
	reasons := []client.Reason{client.Unreachable, client.Unreachable, client.Late, client.OverBudget}
	for range 100 {
		a := client.Answer{Status: client.Incomplete, By: "bytes_saved", K: 1 + random.IntN(3) + 20*random.IntN(2), Branches: 2400, Items: []client.Item{}}
		a.Of = []string{"", "", client.OfType}[random.IntN(3)]
		if random.IntN(6) > 0 {
			a.UnlistedUpper = new(client.Count(random.IntN(2)))
		}
		lower := client.Count(random.Uint64() >> (1 + random.IntN(56)))
		for i := range random.IntN(a.K + 1) {
			a.Items = append(a.Items, client.Item{Rank: i + 1, Key: keys[random.IntN(len(keys))], Lower: lower, Upper: new(lower + 1), Certain: random.IntN(8) > 0})
			lower -= min(lower, client.Count(random.IntN(4)))
		}
		a.Missing = []client.Missing{}
		for i := range random.IntN(7) {
			m := client.Missing{Branch: fmt.Sprint("b", i), Reason: reasons[random.IntN(len(reasons))], SnapshotAgeSeconds: new(1000 * random.Float64())}
			if random.IntN(4) > 0 {
				m.LastContact = new(now.Add(-time.Second << random.IntN(20)))
			}
			switch random.IntN(7) {
			case 0:
				m.Reason, m.Full, m.Detail = client.OverBudget, true, "no room"
			case 3:
				m.Reason, m.Lost = client.Behind, &client.Loss{Until: time.Date(2020, 3, 4, 9, 0, 0, 0, time.UTC)}
				if random.IntN(2) == 0 {
					m.Lost.Since = new(m.Lost.Until.Add(-time.Hour))
				}
			case 1, 2:
				m.Reason, m.Gap, m.Detail = client.Behind, true, fmt.Sprint("kind ", random.IntN(4))
				m.NotCounted = a.Of != "" && random.IntN(2) == 0
			}
			m.Silent = m.Answered() && random.IntN(4) == 0
			a.Missing = append(a.Missing, m)
		}
		if len(a.Missing) > 0 {
			a.Answered = &client.Turnout{Branches: 2390 * random.IntN(9) / 8, Proven: random.IntN(2) == 0, NeededToChange: lower * client.Count(random.IntN(2)), OthersShareEstimate: random.Float64()}
			for i := range a.Items {
				it := &a.Items[i]
				it.AmongAnswered = &client.Bounds{Lower: it.Lower / 2, Upper: new(it.Lower/2 + client.Count(random.IntN(2)))}
				it.CertainAmongAnswered, it.NeededToDisplace = random.IntN(2) == 0, new(it.Lower+client.Count(random.IntN(3)))
			}
			for range random.IntN(6) {
				a.Outsiders = append(a.Outsiders, client.Outsider{Key: "/theirs", Bounds: client.Bounds{Lower: lower}})
			}
		}
		if len(a.Missing) == 0 || random.IntN(4) == 0 {
			a.Unverified = &client.Unverified{Since: now.Add(-time.Second << random.IntN(20)), Reason: "no etcd, again"}
		}
		if random.IntN(2) == 0 {
			a.BytesServed = &client.BytesServed{Branches: 1 + random.IntN(2), Examples: []string{"b3"}}
		}
		a.PartlyCounted, a.CountedSince = map[string]client.PartialCount{}, map[string]time.Time{}
		for _, counter := range []string{"bytes_missed", "bytes_saved", "misses"}[random.IntN(4):] {
			n := 1 + random.IntN(3)
			a.PartlyCounted[counter] = client.PartialCount{Branches: n, Never: random.IntN(n + 1), Unknown: random.IntN(n + 1), Examples: []string{"b0"}}
			if random.IntN(2) == 0 {
				a.CountedSince[counter] = time.Date(2020, 3, 4, 9, 0, random.IntN(2), 0, time.UTC)
			}
		}
		if random.IntN(2) == 0 {
			a.LateStart = &client.LateStart{Branches: 2, Never: random.IntN(3), Examples: []string{"b5"}, NothingCounted: random.IntN(3) == 0}
		}
		for i := range max(0, random.IntN(9)-4) {
			lost := client.Loss{Until: time.Date(2020, 3, 4, 9, 0, 0, 0, time.UTC)}
			if random.IntN(2) == 0 {
				lost.Since = new(lost.Until.Add(-time.Hour))
			}
			a.WrittenOff = append(a.WrittenOff, client.WriteOff{Branch: fmt.Sprint("b", i), Loss: lost})
		}
		a.Removed = []client.RemovedBranch{{Branch: "hull"}, {Branch: "ripon"}, {Branch: "ryde"}, {Branch: "york"}}[random.IntN(5):]
		if a.LateStart != nil {
			a.LateStart.WrittenOff = min(2, len(a.WrittenOff))
		}
		a.Closed = []client.ClosedBranch{{Branch: "bath", Connected: true}, {Branch: "ely"}, {Branch: "rye"}, {Branch: "wells"}}[len(a.Items)%5:]
		a.ClosedButCounting = []string{"b1", "b2", "b3", "b4"}[len(a.Missing)%5:]
		a.NotFed = []string{"b7", "b8", "b9", "b10"}[random.IntN(5):]
		if random.IntN(2) == 0 {
			a.Since = &now
		}
		if random.IntN(2) == 0 {
			a.Before = &client.Earlier{Since: now.Add(-time.Hour), Until: now, LengthRatio: 1 + random.Float64()/4, WrittenOff: a.WrittenOff[random.IntN(1+len(a.WrittenOff)):]}
			a.Sort = []string{"", client.ByRise}[random.IntN(2)]
			if len(a.Missing) > 0 && a.Sort != "" && random.IntN(2) == 0 {
				a.Missing = []client.Missing{{Branch: "b0", Reason: client.OverBudget, Unproven: true}}
			}
			for i := range a.Items {
				it := &a.Items[i]
				it.Before = &client.Bounds{Lower: it.Lower * client.Count(random.IntN(3)) >> random.IntN(6)}
				it.Answered = &client.Answered{Values: map[string]client.Count{a.By: it.Lower}, Before: &it.Before.Lower}
			}
			note := display.CompareNotes(&a, now)[0]
			if got := b.call("compare.js", "m.earlierNote", now, a); got != note {
				t.Fatalf("the console says\n%s\nand the command line\n%s", got, note)
			}
			for _, it := range a.Items[:min(1, len(a.Items))] {
				if got, table := b.call("compare.js", "m.change", now, a, it), (display.Page{Now: now}).Top(client.Question{}, &a, 1); !strings.Contains(table, "  "+got+"  ") {
					t.Fatalf("the console shows the change %s, and the command line\n%s", got, table)
				}
			}
		}

		if got, want := b.call("verdict.js", `(a, of) => m.coverageNotes(a, of).join(" ")`, now, a, a.Branches), strings.Join(display.CoverageNotes(a.Coverage, a.Branches, now), " "); got != want {
			t.Fatalf("the console says\n%s\nand the command line\n%s", got, want)
		}
		prefix, suffix := []string{"", "/img/"}[random.IntN(2)], []string{".js"}[random.IntN(2):]
		if got, want := b.call("verdict.js", "m.whyEmpty", now, map[string]any{"of": a.Of, "prefix": prefix, "suffix": suffix}, a), display.WhyEmpty(client.Question{Of: a.Of, Prefix: prefix, Suffix: suffix}, &a); got != want {
			t.Fatalf("the console says\n%s\nand the command line\n%s", got, want)
		}
		if got, want := "INCOMPLETE: "+b.call("verdict.js", "m.doubts", now, a), display.Verdict(&a, now); got != want {
			t.Fatalf("the console says\n%s\nand the command line\n%s", got, want)
		}
		if got, want := b.call("turnout.js", "(a) => m.turnout(a) + m.outsiders(a)", now, a), display.Turnout(&a)+display.Outsiders(&a); got != want {
			t.Fatalf("the console says\n%s\nand the command line\n%s", got, want)
		}
		if got, want := b.call("lead.js", "m.lead", now, a), display.Lead(&a); got != want {
			t.Fatalf("the console says\n%s\nand the command line\n%s", got, want)
		}
		for i := range a.Missing[:min(1, len(a.Missing))] {
			m := &a.Missing[i]
			m.WindowShare = []*float64{nil, new(*cmp.Or(m.SnapshotAgeSeconds, new(0.0)) / 1000)}[len(a.Items)%2]
			if got, table := b.call("lead.js", "m.covers", now, m), (display.Page{Now: now, Details: true}).MissingBranches(a.Missing[:1]); !strings.Contains(table, "  "+got) {
				t.Fatalf("the console says that %s is covered, and the command line\n%s", got, table)
			}
		}
		a.AgeSeconds = float64(random.IntN(100))
		also := []string{"misses"}[random.IntN(2):]
		for i := range a.Items {
			a.Items[i].Also, a.Items[i].HitRatio = map[string]client.Bounds{"misses": {Lower: 7, Upper: a.UnlistedUpper}}, new(random.Float64()/2+0.1)
		}
		for _, it := range a.Items[:min(1, len(a.Items))] {
			const kinds = `(a, it) => [m.ofTop.ranked(a, it), m.ofTop.answered(a, it), m.ofTop.count(a, "misses", it.also.misses), m.ofTop.ratio(a, it.hit_ratio), m.ofTop.traffic(a)].map((f) => f.kind).join(" ")`
			want := fmt.Sprint(a.RankedFigure(it).Kind(), a.AnsweredFigure(it).Kind(), a.Figure("misses", it.Also["misses"]).Kind(), a.RatioFigure(it.HitRatio, nil).Kind(), a.TrafficFigure().Kind())
			if got := b.call("figure.js", kinds, now, a, it); got != want {
				t.Fatalf("the console's figures are of the kinds %s, and the client's %s", got, want)
			}
		}
		var file strings.Builder
		display.CSV(&file, display.TopRows(&a, now, also...))
		if got := b.call("csv.js", "m.csv", now, a, also); got != file.String() {
			t.Fatalf("the console exports\n%s\nand the command line\n%s", got, &file)
		}
		a.PartlyCounted, a.WrittenOff, a.LateStart, a.Answered, a.Sort = nil, nil, nil, nil, "" // or the table would have no upper bounds to compare
		table := strings.Join(strings.Fields(display.Page{Now: now}.Top(client.Question{}, &a, a.K)), " ")
		for _, item := range a.Items {
			if got := b.call("format.js", `(i) => [i.rank, m.size(i.lower, "down"), m.size(i.upper, "up")].join(" ")`, now, item); !strings.Contains(table, got) {
				t.Fatalf("the console shows %s, and the command line %s", got, table)
			}
		}
	}
}
