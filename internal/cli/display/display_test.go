package display

import (
	"encoding/json"
	"math/big"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/cockroachdb/datadriven"
	"pgregory.net/rapid"

	"github.com/fernway/treetop/client"
)

var now = time.Date(2027, 1, 4, 14, 0, 0, 0, time.FixedZone("CET", 3600))

// TestTranscripts shows what an operator would see for each reply in testdata.
// A command without input uses the reply before it. Run with -rewrite to update.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var reply string
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Input != "" {
				reply = d.Input
			}
			var (
				answer   client.Answer
				item     client.ItemAnswer
				branches client.Branches
				history  client.History
				out      strings.Builder
			)
			subject, format, _ := strings.Cut(d.Cmd, "-")
			if err := json.Unmarshal([]byte(reply), map[string]any{"top": &answer, "item": &item, "history": &history, "branches": &branches}[subject]); err != nil {
				t.Fatal(err)
			}
			page, q, rows := Page{Now: now}, client.Question{By: "bytes_saved"}, 100
			d.MaybeScanArgs(t, "width", &page.Width)
			d.MaybeScanArgs(t, "rows", &rows)
			d.MaybeScanArgs(t, "also", &q.Also)
			page.Details = d.HasArg("details")
			switch {
			case format == "csv":
				CSV(&out, map[string][][]string{"top": TopRows(&answer, now, q.Also...), "item": ItemRows(&item), "history": HistoryRows(&history), "branches": BranchRows(&branches)}[subject])
			case format == "verdict":
				out.WriteString(Verdict(&answer, now))
			case subject == "top":
				out.WriteString(page.Top(q, &answer, rows))
			case subject == "history":
				out.WriteString(page.History(client.HistoryQuestion{}, q.By, &history))
			case subject == "item":
				out.WriteString(page.Item(q, &item, "region", rows))
			default:
				out.WriteString(page.Branches(&branches))
			}
			return out.String()
		})
	})
}

func TestPrintedBoundsStillHold(t *testing.T) {
	read := func(text string) *big.Rat {
		figure, unit, _ := strings.Cut(text, " ")
		n, _ := new(big.Rat).SetString(figure)
		for range strings.IndexByte("BkMGTPE", unit[0]) {
			n.Mul(n, big.NewRat(1000, 1))
		}
		return n
	}
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.OneOf(rapid.Uint64(), rapid.Uint64Range(999_000, 1_000_001)).Draw(t, "n")
		exact, lower, upper := new(big.Rat).SetUint64(n), read(size(n, down)), read(size(n, up))
		if lower.Cmp(exact) > 0 || upper.Cmp(exact) < 0 || upper.Cmp(lower.Mul(lower, big.NewRat(1001, 1000))) > 0 {
			t.Fatalf("%d is printed as %s to %s", n, size(n, down), size(n, up))
		}
	})
}

// FuzzHostileText puts the same text in every field that a node fills.
func FuzzHostileText(f *testing.F) {
	for _, seed := range []string{"\x1b]0;owned\a", "a\u202egpj.exe", "\u009b2J", "x\nEXACT\ty", "\U000e0041\u2028", strings.Repeat("界\u0301", 90)} {
		f.Add(seed, uint8(40))
	}
	f.Fuzz(func(t *testing.T, text string, width uint8) {
		text = strings.ToValidUTF8(text, "?")
		labels, values := map[string]string{text: text}, map[string]client.Count{text: 1}
		missing := []client.Missing{{Branch: text, Reason: client.Reason(text)}}
		answer := &client.Answer{By: text, Items: []client.Item{{Key: text}}, Missing: missing,
			Explain: &client.Explanation{Plan: text, Rounds: []client.Round{{Purpose: text, WaitedFor: text}}}}
		item := &client.ItemAnswer{Key: text, Lower: values, Holders: []client.Holder{{Branch: text, Labels: labels, Values: values}}, Missing: missing}
		branches := &client.Branches{Branches: []client.Branch{{Name: text, Labels: labels, Version: text, Warnings: []client.Warning{{Code: text, Advice: text}}}}}
		partly := client.Coverage{PartlyCounted: map[string]client.PartialCount{text: {Examples: []string{text}}}}
		answer.Coverage, answer.Sources = partly, map[string][]client.Source{text: {{Value: text}}}
		history := &client.History{Key: text, Period: client.Period(text), Points: []client.Point{{Lower: values, Missing: missing, Coverage: partly}}}
		standing := []client.StandingQuestion{{Name: text, Query: text, Status: client.Status(text), Error: text}}
		page, q := Page{Now: now, Width: int(width)}, client.Question{Prefix: text}

		var out strings.Builder
		JSON(&out, answer, true)
		var back client.Answer
		if err := json.Unmarshal([]byte(out.String()), &back); err != nil || back.Items[0].Key != text {
			t.Fatalf("JSON changed the key: %s, %v", &out, err)
		}
		out.WriteString(page.Top(q, answer, 1) + page.Item(q, item, text, 1) + page.Branches(branches) + page.Progress(client.Progress{Purpose: text}))
		out.WriteString(page.History(client.HistoryQuestion{Where: []string{text}}, text, history) + page.StandingQuestions(standing))
		for _, rows := range [][][]string{HistoryRows(history), StandingRows(standing), TopRows(answer, now), ItemRows(item), BranchRows(branches)} {
			CSV(&out, rows)
		}
		for _, r := range out.String() {
			if r != '\n' && unicode.In(r, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp) {
				t.Fatalf("%U got through in %q", r, &out)
			}
		}
	})
}

func TestNothingBoundsAPartlyCountedCounterFromAbove(t *testing.T) {
	a := &client.Answer{Status: client.Incomplete, By: "misses", K: 1, Branches: 2, Items: []client.Item{{Rank: 1, Key: "/a", Lower: 70, Upper: new(client.Count(80))}}}
	a.PartlyCounted = map[string]client.PartialCount{"misses": {Branches: 1, Never: 1}}
	if table := strings.Join(strings.Fields(Page{Now: now}.Top(client.Question{}, a, 1)), " "); !strings.Contains(table, "1 70 unknown") {
		t.Error(table)
	}
}

func TestAnEmptyListSpeaksOnlyForTheBranchesThatAnswered(t *testing.T) {
	a := &client.Answer{By: "requests", Branches: 2}
	a.LateStart = &client.LateStart{Branches: 1, Never: 1, NothingCounted: true}
	if got := WhyEmpty(client.Question{}, a); !strings.HasPrefix(got, "Nothing has been counted yet.") {
		t.Errorf("with all branches: %s", got)
	}
	a.Missing = []client.Missing{{Branch: "leeds", Reason: client.Behind}}
	if got := WhyEmpty(client.Question{}, a); !strings.HasPrefix(got, "At the branches that answered, nothing has been counted yet.") {
		t.Errorf("with one missing: %s", got)
	}
}
